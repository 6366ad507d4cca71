# One floodfill could silence the alarm for stolen keys

    Findings: new
    Status: fixed
    Test: SlotsTest.aFloodfillCannotHideAThiefByPointingAtAnotherSlot
    Found by: a model reviewing changes that it had not written, on the way to 3fd9f7bd

A floodfill's word only makes an owner look itself up, once in 15 s at most. [The alarm for free slots](thief-in-a-free-slot.md) added a second claim, with a lookup of other slots, under the same limit.
So a replica that was first to make the false claim used the limit up, and the honest replicas' true one was never checked. Before that change any claim, true or false, led to the one right lookup.

It was found by reading. In virtual time, an owner who was told the false claim every 5 ms saw no thief in 120 s, in its own slot or in another. A real replica can claim only when it answers, so it must answer first.

**Fix.** Each claim has its own limit. A liar can now cause two lookups in 15 s.
