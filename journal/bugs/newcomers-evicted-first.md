# One address could push newcomers out of a full table of links

    Findings: new
    Status: fixed
    Test: AttackTest

**How it showed.** A stranger filled a router's table, and went on opening 1,000 links a second. 18 of 40 honest links that were opened meanwhile failed, with a round trip of 100 ms.

**Cause.** A full table evicted unvalidated links first, since they may be forged. Every honest link is unvalidated for one round trip, and each of the stranger's new links looked at 32 others.
[The smaller table](sum-of-bounds.md) made a hit over twice as likely.

**Fix.** A link has 2 s to prove its address. Until then, the links of a subnet that crowds the table go before it.

**Cost.** When the table is full, forged initiations can push out some links of a crowded honest subnet. Never one that carries a tunnel.

**Rerun.** The case, in virtual time: none of 40 fails.

**Attacked.** By reading only. The cure needs a crowded subnet in the sample. Forged initiations from many subnets rank with honest newcomers, as before.
