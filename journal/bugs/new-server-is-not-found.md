# A server that had dialled most floodfills was not found

    Status: fixed
    Test: ManyCardsTest
    Found by: a model testing b664abbb

On real processes, a network had 66 floodfills, and new servers' lists had all their cards. Up to 10 of 24 addresses were `not_found` after `open` had answered, for up to 56 s, and one restart with an empty disk took 69 s. With up to 40 cards none failed.
A restart on a line with round trips of 3 s or more did the same, since it goes through all saved peers: 98 of 240 lookups then failed.

**The cause.** A server [gave no record to a floodfill that had its address](../decisions/address-or-key.md). So it stored ever further from the key, and those acknowledgements made it ready. Readers asked the nearest eight.

**The cure.** Owners and readers take replicas from one rule, and [each floodfill keeps records or addresses](../decisions/records-or-addresses.md). A server also dials at most twenty of its cards, so that fewer see its start.

**What is left.** A restart on so slow a line still shows itself to most of its saved peers. That no longer moves its records.
