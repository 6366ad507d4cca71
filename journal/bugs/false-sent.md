# A page said "Sent" for a message that was not sent, and lost a reply's text

    Findings: B4, G10
    Status: fixed
    Test: ComposerTest, DeskSafetyTest

There were three parts. If the request `send` failed, the page asked how the sending had gone, and was told of the previous message. On a
full disk, the desk answered `send` with the inbox's page, and the text was gone. It answered `draft` likewise, which the script took for
success.

Each press of Send now has an id, and `step` reports only on that one. An id that the program has not heard of fails for good, so a request
that was merely late cannot send what the page has called unsent. An outcome is kept, so it can be asked for again. The earlier receipt
leaves the page when Send is pressed.

A script's request is answered with JSON also when it fails. The page says that a draft has not been saved, and asks before it is left. The
desk keeps such a draft in memory, so that it also comes back without scripts. It cost nothing.

The review's stories of a failed request and of a full disk were run again in Chromium, and passed.

**Attacked.** The review's case was run again in Chromium, without its attachment, which is now held back: the third message gives an error and no receipt,
and the desk has two. [A draft could still be lost](draft-lost-on-leaving.md), when a link was followed or its request failed.
