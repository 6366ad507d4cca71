# A library's later messages can be shown before one that has failed as `unknown`

    Status: open
    Test: SendsAndRequestsIT.aMailboxIsToldThatAMessageFollowsOneOfUnknownFate, which is expected to fail
    Found by: a model testing 87b0fe6a9

In one run with faults, 26 messages to a drop failed as `unknown`, and were shown after the sender's later ones. The guide was given an exception for it.

**The cause.** One host had them in time. The later ones took a new stream, and a mailbox keeps no order between streams, except behind a keyed resend. So a program that sends the message again with its key, before the later ones, keeps the order.

**What was tried.** The libraries made that resend by themselves, for six days; ddc8b6ed has the code. It [showed messages twice](library-resend-is-shown-twice.md), and [blocked a mailbox](failed-keyed-message-blocks-its-drop.md) behind one that could not pass. Both are worse, so it is undone.
Giving every message a key was rejected too. Keys have a quota, which a busy mailbox would use up.

**What is left to try.** A new stream could name the message or stream that it follows, with no content, so that nothing can be shown twice or be too long. The mailbox must then hear all three hosts before it goes on, or void what it has not heard of. An empty resend under the same key will not do: it would hide the program's own resend.
