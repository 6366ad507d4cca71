# One keyed message that could not pass failed every later one to its mailbox

    Status: fixed
    Test: SendsAndRequestsIT.aMessageOfUnknownFateIsNotSentAgainUnasked
    Found by: a model testing ddc8b6ed

At 256 kbit/s, a keyed message of 1 MiB to a drop failed as `unknown`, and the program gave it up. Every later short text failed after 50 s. Another tester found the same with a mailbox that had no room for the long one, as `refused-message-blocks-all-later-ones`.

**The cause.** For six days the libraries put a copy of it ahead of each new stream, and a failure ends a stream.

**The cure.** They send nothing again by themselves, since that [could also show a message twice](library-resend-is-shown-twice.md). That entry has the cost.
