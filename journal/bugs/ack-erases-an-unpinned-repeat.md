# An ack erased a repeat whose original had not been pinned

    Findings: K3
    Status: fixed
    Test: DropStoriesTest.norByAnAckOfALaterMessageOnTheRepeatsStream
    Found by: a model reviewing changes that it had not written, on the way to 3fd9f7bd

[A repeat stays if the hosts refuse its original's pin](refused-pin-loses-a-message.md). But an ack of a later message on its stream covered it, and erased it or noted it as read. With such an ack in each of two runs, both copies would go.
The test shows one run's half, with the refusal injected. The whole loss is by reading.

**The first fix,** in 3fd9f7bd. The index keeps a parcel's refused pins, and an ack that reaches the parcel writes them first. If they are refused again the ack fails, as that of any keyed message then does. Acks on other streams still make room.

**A wrong idea** was to keep the parcel, and only note the ack. A later run that met that copy first would take it for the original, and for read, and would erase both by itself.

**That fix has been replaced** by [the rule for erasing](../decisions/erasing-only-by-acks.md): no repeat is erased until a copy is acknowledged, and a note names the repeats that its ack has spared.
