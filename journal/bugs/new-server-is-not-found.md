# A server that had dialled most floodfills was not found

    Status: open
    Test: ManyCardsTest (one is expected to fail)
    Found by: a model testing b664abbb

On real processes, a network had 66 floodfills, and new servers' lists had all their cards. Up to 10 of 24 addresses were `not_found` after `open` had answered, for up to 56 s, and one restart with an empty disk took 69 s. With up to 40 cards none failed.

**The cause.** A server dialled most of its cards, and [gives no record to a floodfill that has its address](../decisions/address-or-key.md). So it stored ever further from the key, and those acknowledgements made it ready. Readers asked the nearest eight.

**What is cured.** A server now dials at most twenty of its cards, so fewer see its start, too. Messages [wait for a record](../decisions/silence-proves-nothing.md), and repeated lookups also ask the next eight floodfills.

**What is left.** A restart on a line with round trips of 3 s or more takes its guards for dead, and goes through its saved peers. In virtual time, at 4.2 s, it dials all 66. On real processes, before these changes, 98 of 240 lookups then failed, and one address took 60 s.
The mistake itself is that writers and readers choose replicas by different rules. [Letting each floodfill keep records or addresses](../decisions/records-or-addresses.md) would end it.
