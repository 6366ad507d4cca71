# Two confirmed tips are shown in the wrong order

    Findings: new
    Status: open
    Test: verify/harness/run newsroom rounds3 --seconds 100 --seed 71002, which was run once

`T7 out-of-order` broke once. A source's first tip was confirmed at 61 s. Then one host was cut off, one restarted and one lost its disk. The source began a second tip at 84 s, and it was confirmed at 104 s.
A desk that first fetched at 240 s showed the second tip, a reply, and then the first.

Nothing was lost, and both tips were marked `order_unknown`. But T7 says that letters are shown in order, and its rule has never excused that mark. It did not judge this plan until [the checkers were merged](../reviews/one-harness.md).

**The cause was not traced.** The second command probably numbered its tip by a listing that lacked the first, from hosts that had not caught up.
