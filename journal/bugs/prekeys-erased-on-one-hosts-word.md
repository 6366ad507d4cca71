# One host could make a desk erase prekeys that tips still needed

    Findings: G13
    Status: fixed
    Test: HiddenTipsTest

The retention was lengthened while a journalist was away. In one check the honest host was silent, and the other served the old roster, so
the desk erased keys by the old retention.

Keys are now erased only under a roster that is cross-checked. The cost is to forward secrecy: while a desk hears only one host, its old
keys stay, for at most the longest retention, which is 90 days.

It was not run on a real network, and nor was the review's case.

**Attacked.** By reading: every path that erases a key, with one host old and the other new, silent or stale. None erases by a shorter retention than an honest host's.
