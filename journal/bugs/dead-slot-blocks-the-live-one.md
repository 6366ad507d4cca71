# A dead slot that owed only receipts kept a sender from the live one

    Findings: dead-slot-blocks-the-live-one
    Status: fixed
    Test: SlotsTest.norDoThoseThatItOwesOnlyReceipts
    Found by: a model testing the core, at bac96f4a

**How it showed.** Six messages of 1 MiB had reached a slot whose router was then killed. They filled the sender's memory for that address until their 52 s were up, so short messages to the healthy slot took 45 s.

**Cause.** Only messages in transit could be overdue. A slot that owed nothing but receipts was never in doubt.

**Fix.** After two probes for a receipt have timed out, the slot is overdue from 7 s after it was last heard. One lost probe does not count, since a slow application is no fault.

**A first version had no such grace, and was a regression** (`slow-app-on-slots-fails-early`, found by a model reading it). A pause of 4 s at a slot whose application held large files ended its streams, five times of five. `butThoseOutliveAShortOutageOfTheirSlot` covers that.

**What lost.** Charging memory to each slot would let one hostile address with eight slots take the room that is kept for light peers. It was not built.

**Cost.** Messages that wait for a slow application now fail after about 10 s of their slot's silence if memory is short. They used to wait for 52.
