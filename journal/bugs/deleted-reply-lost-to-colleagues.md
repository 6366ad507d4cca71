# A source who deletes a reply erases it for colleagues who have not fetched it

    Findings: K5
    Status: not a bug
    Test: ConversationTest

**How it shows.** Found by a tester of the clients, on real processes. The source's guide advises deleting each reply once it is read. A colleague who fetches after that is [told that a reply is missing](deleted-reply-leaves-no-gap.md), and only the desks that had it can say what it was.

**The conflict.** A confirmed reply reaches the colleagues (T3), and what the hosts have confirmed as erased is never fetched again (T25). For a colleague who first asks after the erasure, both cannot hold.

**Why the erasure wins.** Decided by a second reader, who wrote none of this code.

- Every cure gives that colleague the reply afterwards, or refuses the erasure. A second item for the colleagues, or erasing only the source's slot, leaves the text on the hosts for a month, open to any stolen desk or backup. Having the author's desk send it again is fetching it again. Waiting until every desk has it lets one absent journalist keep a source from deleting.
- The list was written with this reading. Its checker owes a letter to nobody once its deletion has begun, and reports T25 if a desk first gets a reply that its source has deleted. T1 says "until it expires or is deleted". T3 left those words out, but cannot outlast expiry either, and now has them.
- Nothing is lost by a fault, or unnoticed. A person asked for the erasure, the author keeps a copy, and the colleague is told. A journalist's deletion does the same to tips.
- It is the source whose safety is at stake.

The fault was that nobody was told. Both guides and the threat model now say it, and `aReplyThatTheSourceHasDeletedIsErasedForColleaguesToo` replaces the test that was expected to fail.

**Cost.** If the author's desk is lost before a colleague has fetched the reply or a backup has it, nobody has it.

**Third reader.** I agree. T25 forbids what the old test asked for, and the new one asserts the opposite, with the author's copy kept. On real processes, a colleague who came after the erasure got the note and not the reply, and one who came before kept the reply. There is no note if the author's program is [older than the note's token](forged-missing-reply.md).
