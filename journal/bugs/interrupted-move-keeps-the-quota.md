# The upload of a move that is never repeated keeps its token's quota

    Findings: new
    Status: open
    Test: RoomStoriesTest.theUploadOfAMoveThatIsNeverRepeatedGoes (expected to fail)
    Found by: a model testing b664abbb

**How it shows.** A router is killed while its one-copy mailbox moves, and comes back with one copy. If that mailbox never moves again, its upload stays at the hosts, and counts against the token's other mailboxes.

**Cause.** Only the same file's next move erases it, or a floor of the same mailbox at those hosts.

**Cures, none built.** Hosts could drop a move's records once it is too old for its mark, but a host that lacks the mark would drop confirmed mail. The router could save the token before it uploads, and erase the upload at its next start.
Opening that name with the token, and deleting it two days later, should free the room. That was not run.
