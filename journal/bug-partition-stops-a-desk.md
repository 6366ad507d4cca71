# After a short partition of a small network, a desk calls nobody for ten minutes

    Findings: new
    Status: open
    Test: SafeRouteTest

A desk that is running while a small network is cut in two may say that there is no safe way for ten minutes or a little more after the cut has healed. Opening it again does not help. It loses no mail, and the refusal ends by itself.
That breaks [T17](../verify/promises/promises-newsroom.md): when faults end, commands succeed.

**How it showed.** Found by the check of every promise, in the part `load2` of the newsroom's record, on seed 11202 at 6c279b24. A desk sent a reply through a partition of 45 s, which hid half of the 14 relays. After all faults had ended, its six `desk list` were all refused.
The checker repeated it on real processes, in two networks, with that partition and no other fault: five of eight desks were refused at every start. None of eight was without the partition, and none of eight desks of 1e7b7c09, which keep no witnesses.

**Cause.** The desk's guards seem dead, so `RelayRoles` moves its bounds up among the relays that still answer, and the desk dials relays that would otherwise count as possible far ends. When the others are back, so are the bounds.
One of its witnesses may now be anybody's far end, so it calls nobody until it has sent that relay nothing for ten minutes. A new start used to forget this. Since dd984359 [a desk keeps its witnesses](bug-earlier-visit-dates-a-call.md).

**Why that cure stays.** The refusal is right: the relay has seen the desk's address, and could see its call. The old bug could unmask the desk, and this one only delays it.

**Test.** `andADeskThatIsOpenedAgainTwoMinutesAfterAShortPartition`, in virtual time, cuts off the lowest four of twelve relays for 45 s, and starts eight desks again two minutes later. All eight are refused, on each of four seeds. None is without the cut, or without the hand-over of witnesses.
It matters which relays are hidden. With one desk that stayed open, two of six chosen cuts left it refused, for 11 to 13 minutes.

**No cure was tried.** One must keep the desk from dialling such a relay, and must not forget that it did. A desk could wait for some minutes before it draws a guard above the former midpoint. That would delay it when those relays have died for good.
