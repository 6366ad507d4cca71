# A stream that began in the second of its sender's last receipt could be shown first

    Status: fixed
    Test: OrderOfStreamsTest.alsoWithinASecondWhileOneHostLacksEveryOtherLetter
    Found by: a model that tried to break [the cure for outages](pushed-letter-passes-missed-ones.md), on real processes

**How it showed.** A sender on the bare socket began a new stream to a drop at once after a receipt. One confirmed message of 1,279 came after later ones, while a host stalled for a second.

**Cause.** A pushed letter waited for one that only one host had pushed, but only if that was of an earlier second. That was meant to spare busy drops some readings of the logs.

**Cure.** It compares whole positions, which rise for one sender also within a second.

**What it costs.** While many senders write at once, more pushes wait for a reading of the logs.
