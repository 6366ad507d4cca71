# A long list of files never crossed a slow line

    Status: fixed
    Test: ShareTest.theLongestListCrossesInShortMessages
    Found by: a model testing b664abbb

**How it showed.** At 128 kbit/s, with 1,000 long paths, `get` said that the sender was not running.

**Cause.** The manifest was one message of up to 940 kB, with one deadline.

**Fix.** It goes in pieces of 16 entries.

**Cost.** An older `get` cannot fetch more than 16 files.
