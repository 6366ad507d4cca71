# Three cards leave a source no safe way more often than they did

    Findings: K80
    Status: open
    Test: SourceAddressTest.norOneOfThreeOtherCards (expected to fail)
    Found by: a model reading the changed tests, at 0bc6f9fe

**How it shows.** A source with the three cards that this test had at 179b17f6 finds no safe route, and makes no lookup. In 48456881 the test was given other cards. Nothing leaks, and the source is told.

**Cause.** That commit gave far ends a third of the positions, where they had a quarter. Three random cards are all far ends one time in 27, where it was 64, and a source [calls nobody while a far end may have seen it start](card-cannot-be-spared.md).

**Not tried.** Going back to a quarter fills the far ends before the other relays. A longer list of cards avoids it: the test's eight pass.
