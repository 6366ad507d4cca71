# A card of one visit can see the call of the next

    Findings: new
    Status: open
    Test: SecondRoleTest

If a source's program is started again within minutes, a router that saw the first start may see the second visit's call, as a floodfill or as a far end of the host. After "there is no safe way", or any other failure, wait for an hour or more.

**How it showed.** Found by the author of [the cure for cards with a second role](bug-card-cannot-be-spared.md), on attacking it, in virtual time.

**Cause.** Witnesses are kept in memory, and each start draws its cards anew. A source writes nothing to disk, on purpose. A desk that was refused starts a new router at its next check, two to four minutes later. That is how a desk goes on [after one of its guards has become a far end](bug-needless-refusals.md).
The match is weaker than within a visit: the machine sees a start without a call, and later a call without a start.

**To try next.** A desk could save its witnesses with its guards, and the source's pages could hand them from one router to the next. Neither helps `tip send`, which would have to leave a trace on disk.
