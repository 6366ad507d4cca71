# With a third of the CPU that they need, routers accept messages and let them time out

    Findings: K54, K32
    Status: fixed
    Test: RebuildStormTest.withAThirdOfTheCpuThatTheyNeedTheyRefuseMoreThanTheyLetTimeOut, SlowRoutersTest, OverloadedRoutersTest
    Found by: a model mending the collapse, at bac96f4a with that cure

**How it showed.** `starved/busy-cores` with no kills, and `cores_left` 0.14 for 120 s, simulated on two seeds: 3,458 and 2,210 messages timed out, and only 42 and 5 were refused.
No reserved cell was dropped and no build went unanswered. Messages that were sent a minute after the cores came back all arrived.

**Cause, from reading.** `Admission` refuses by the rate of congestion windows, and only a relay's report shrinks those. Nobody reports the queue for a processor. Lateness lengthens timeouts and holds back some new streams, but open ones go on being accepted.

A log of each acceptance confirmed that. Of 5,161 messages, all 4,256 that were accepted while links were 0.5 s late or more timed out, and 83 of the 905 others.

**Fix.** `OverloadBreaker` holds messages back while the links' delay is 1 s or more. So the load falls until the queues drain, and rises again. These are 30 simulated routers, tipped over and then left with 0.32 of a core, where they need about 0.4:

| seeds 1 and 2, of 3,707 and 4,256 messages | delivered | failed with `timeout` |
| --- | --- | --- |
| as it was | 1,013, 892 | 2,628, 3,215 |
| a stream that has heard nothing for 2 s accepts no more | 623, 904 | 3,044, 3,283 |
| and each destination has one message under way | 1,802, 1,431 | 568, 1,223 |
| nothing is accepted while links are 1 s late | 2,651, 2,496 | 75, 200 |
| **that, with the two exceptions below** | 2,846, 1,644 | 66, 750 |

The last column includes sends that were refused because their stream had timed out. In the last row, 45 and 359 had been accepted.
Rules for one stream or destination shed too little, since each starts a conversation only every 45 s, and its lookups are the load.

The plain rule would silence a router whose own line is slow, for good. That delays all neighbours alike, so the breaker needs uneven delays, or a router that is itself short of CPU. And two slow guards of three look like overload,
so one message a minute goes as a trial, and a prompt answer opens the breaker. Subtracting the promptest neighbour's delay was tried first. It left the breaker open when all were very late: 913 and 1,082 accepted messages timed out with 0.14 of a core.

With 0.14, less than the upkeep of an idle network takes, 164 and 229 accepted messages now time out, and 2,065 and 1,951 are refused. Before, 4,339 timed out in the two runs together.
On [real processes with about a fifth of their CPU](outcomes-late-on-full-cores.md#where-the-late-seconds-go), timeouts fell from 2,132 to 192, refusals rose from 50 to 1,772, and deliveries from 905 to 1,103, in one run each.

**What still times out** is what was accepted before the delays showed, the trials, and messages for a router that is itself a minute behind while the others have recovered.

**Cost.** A message that would have arrived slowly may wait, or be refused. The breaker never closed in `real-lines` or `unsteady`, with 100 routers for 120 s.
A destination that only guards delay waits 25 s for its first message, and if that is to a dead peer, its others are refused for a minute.

[Overloaded lines](accepted-messages-starve-in-queues.md) had other causes.
