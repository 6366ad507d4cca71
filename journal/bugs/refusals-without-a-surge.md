# Routers that are short of CPU refuse ordinary messages, with no surge or fault

    Findings: new
    Status: fixed
    Test: PacingTest, TransferPacingTest, StreamAdmissionTest

R13 broke at ccc01354, with seed 52201. Of 3,183 messages between untouched routers, away from the surge, 235 got `no_capacity` and 12 timed out. One in 100 may fail. Every failure was explicit.

The first was sent 2 s into the load, 56 s before the surge. Streams to plain destinations and to mailboxes waited 30 s and were refused, even for an empty message, at five or more of the seven ends. All worked again by the end (R46).
The lines had 2 Mbit/s, and seven plans were starting on the same six cores, at a machine load of up to 195.

**The first guess.** The 30 s are those after which `Admission` refuses a new stream. The same plan kept R13 at cf72fa38, before [admission](../decisions/one-controller.md) became stricter, with another seed and a less busy machine.
So the first thing to try is whether a shortage of CPU is taken for queues, which then leaves no room to start a conversation.

`bridges` broke R13 with the same seed: 46 of 890 messages failed, 34 with `no_capacity` and 12 by timeout. They were on three streams, were all sent in the load's first 10 s, before any fault, and waited for nearly a minute. That is also like [an older bug](bridged-messages-time-out.md).

**The causes** were three, and [each is mended](../decisions/conversations-before-transfers.md). A router whose turns came 20 to 200 ms late sent about a quarter of its line. A mailbox's long writes waited for a window that its short ones kept shut. And at the least rate, one open conversation kept out all others.

On real processes, the plan's load with no fault, with all twenty routers on one core, failed 253 of 4,837 messages before (seed 61002). With a draft of the cures R13 was kept, and no chat message failed (seed 61010). That is one run each.
A machine that is starved much further will still fail messages: with five busy loops beside it on that core, the old code's run did not finish in seven minutes, and it was not repeated. `bridges` was not run again.
