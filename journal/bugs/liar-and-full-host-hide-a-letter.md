# A hostile host beside a full one hides a drop's confirmed letter

    Findings: new
    Status: open
    Test: DropStoriesTest.aLiarBesideAFullHostCannotHideAConfirmedLetter (expected to fail)
    Found by: a model reading the fixes to mail, at 1789d1f4

**How it shows.** In the simulator, an honest host and a liar sign for a letter, and the third host's disk is full. The sender is told `stored`. The liar then denies the letter, and refuses it.
None of ten readers is shown it, or told that a letter is lacking. With the mail code of f14d457b, three of ten were shown it. Nothing is erased, but the letter can expire meanwhile.

**Cause.** [A cure for a repeat](lone-letter-escapes-its-ack.md) takes a letter that both other hosts lack to have had no receipt, which trusts both. And a scan hears only the two quickest hosts, which is older.

**Left to try.** Show such a letter again, and accept the repeat, which is the lesser harm. With that wait taken out of `DropWalk.writeBack`, this test passes, and the cure's own fails. For every reader to see it, a scan must also wait for the third host while one is full.
