# A hostile host beside a full one hides a drop's confirmed letter

    Findings: new
    Status: fixed
    Test: DropStoriesTest.aLiarBesideAFullHostCannotHideAConfirmedLetter, notEvenFromOneReader
    Found by: a model reading the fixes to mail, at 1789d1f4

**How it shows.** In the simulator, an honest host and a liar sign for a letter, and the third host's disk is full. The sender is told `stored`. The liar then denies the letter, and refuses it.
None of ten readers was shown it, or told that a letter was lacking. With the mail code of f14d457b, three of ten were shown it. Nothing is erased, but the letter can expire meanwhile.

**Cause.** [A cure for a repeat](lone-letter-escapes-its-ack.md) took a letter that both other hosts lack to have had no receipt, which trusted both. And a scan hears only the two quickest hosts, which is older.

**That cure is undone,** since the repeat is the lesser harm. Some readers are shown the letter again, but not all.

**Left to try.** A scan must also wait for the third host while one is full.

**Fixed** by [mail as facts](../decisions/mail-as-facts.md). A reader follows all three hosts' logs, and shows a letter that only one has.
