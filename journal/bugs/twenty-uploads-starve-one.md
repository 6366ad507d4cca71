# Of twenty uploads to one address, some get almost nothing and time out

    Findings: new
    Status: open
    Test: BurstsTest.twentySteadyUploadsShareOneDownlink, BurstsTest.alsoOneThatJustCountsAsBroadband. The expected failure of many-senders-overfill-a-narrow-line shows what is left
    Found by: a model testing bcc6e46f

**How it showed.** With no fault, twenty real senders each uploaded 1.2 MB, in messages of 16 kB, to an address on 3.2 Mbit/s. In three of three runs, one to three uploads failed, as 8 to 32 accepted messages timed out.

**Causes,** traced in the simulator. The line was full throughout, and its tunnels had queues of 3 to 8 s.

1. Windows that a long queue has cut stay small. The losers had 12 kB in flight for a round trip of 5 to 10 s, and sent 4 kB a second where their share was 16.
2. The winners went on accepting, for 10 s of their own higher rate, and always for the first allowance of 256 KiB.
3. A stream whose session init met a busy gateway sent it again with 128 datagrams, four times, and then failed all that it had accepted with `peer_full`.

**Cured in part.** [The protocol](../../docs/protocol/streams.md#congestion-and-overload) has the numbers. While a peer's gateways report queues:

1. A transfer that is 5 s old may go as fast as it needs to be in time.
2. No sender whose message is that old accepts more than 2 s ahead.
3. A transfer sends four datagrams until its session init is answered.

| simulated: accepted messages that failed, of about 1,050 | before | after |
| --- | --- | --- |
| 2.9 Mbit/s, seeds 1 to 6. About 6 MB are accepted at first | 60; 82; 17; 109; 36; 109 | 0; 0; 0; 23; 0; 0 |
| 3.2 Mbit/s, seeds 1 to 3. 10 MB are, since its leases are broadband | 172; 108; 191 | **106; 177; 178** |

Seeds 1 to 5 had been used to choose the rules. On real processes, all twenty uploads then arrived, in one run.

**What lost,** in one or two runs each.

| | failed | |
| --- | --- | --- |
| 3 alone | 108 in place of 60 | The stream's messages then timed out with the others |
| 1, for the leases' windows but not the peer's | 80 | The peer's window was what held the losers |
| a window that reopens when its round trip has become short | 98 | |
| 1 and 3 without 2 | 32; 0 | |
| 2 and 3 without 1 | 28; 14 | |
| 1, and in place of 2 only no first allowance | 15; 0, and 325 on the broadband line | The winners still added 10 s each, and then claimed what they needed |

**What it costs.** When more has been accepted than fits, late transfers keep the queues long, and more is sent twice. On the broadband line 680 to 871 messages had arrived after 55 s, where 809 to 964 had.

**The broadband line passes too,** on the test's seed, since [its larger first allowance is gone](download-to-a-throttled-line.md).

**What is left.** Each sender's first allowance is its own, so enough of them [overfill any line](many-senders-overfill-a-narrow-line.md). Only the receiver could say how much each may begin with.
