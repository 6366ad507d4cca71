# A source who deletes a reply erases it for colleagues who have not fetched it

    Findings: new
    Status: open
    Test: ConversationTest

**How it shows.** Found by a tester of the clients, on real processes. The source's guide advises deleting each reply once it is read. A colleague who fetches after that is [told that a reply is missing](bug-deleted-reply-leaves-no-gap.md), and only the desks that had it can say what it was. `aColleagueCanReadAReplyThatTheSourceHasDeleted` is expected to fail.

**Cause.** One item serves the source and the colleagues. So two promises conflict: that a confirmed reply reaches the colleagues (T3), and that what the hosts have confirmed as erased is never fetched again (T25). The program keeps the second, and the simulator and the check on real processes both demand that of a deleted reply.

**A cure that has not been built.** The author could seal the same letter again without the source's slot, and desks could take the second as a repeat. Its files would need a second upload. Then a reply that a source has deleted would stay on the hosts until it expires, open to any stolen desk, and both checkers would have to allow that. A reply could also reach the colleagues and not the source.
