# Readers at two routers can be shown different copies of one keyed message

    Findings: new
    Status: open
    Test: MailSearchTest.twoReadersAreShownTheSameCopyOfAKeyedMessage, which passes since [no stream waits for a label](../decisions/acks-only-when-certain.md). That wait was only the trigger
    Found by: the mail search (seed 1600886)

A message and its resend were both stored, through different routers. Two readers were connected. One was shown the message, and 27 s later the other was shown the resend, under another name. A program that tells repeats by their names would handle it twice. No host had lied, and nothing was lost up to that point.

**Cause.** Not traced. A third router had just been refused a `delete_mailbox`, which erases picks, so look there first. The seed fails in the same way at `57242e10`.
