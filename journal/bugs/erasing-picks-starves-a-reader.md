# One router's upkeep kept another's reader from its mail

    Status: fixed
    Test: ReadingTest.erasingManyPicksOutbidsOtherReadersOnlyOnce; MailSearchTest.storiesOfSmallHostsThatOnceFailed
    Found by: the mailbox's search with small bounds, at d85ab1c3 (seed 9002357)

**How it showed.** The only reader was shown nothing for 74 s, and was told that another router was reading too.

**Cause.** [Erasing picks](../decisions/erasing-spent-picks.md) took a ballot for each round, and rounds follow each other faster than a reader can bid and have a pick chosen. In the story a round had very few picks. It usually has 1,024, so this takes tens of thousands.

**Cure.** One ballot serves 65,536 picks, which are then erased round by round.

**What it costs.** Their positions are in memory meanwhile, about 3 MB at most.
