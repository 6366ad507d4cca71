# On Linux, a router took its line for nearly four times as wide

    Findings: new
    Status: fixed
    Test: UdpSocketTest

**How it showed.** Found by a tester of the promises, on real processes behind emulated lines. Relays on 1 Mbit/s estimated 2 to 15 Mbit/s and reserved accordingly, their modems overflowed, and 42 of 352 messages between healthy ends timed out.
That breaks what promise 5 assumes, and R13.

**Cause.** A line is measured by a train of packets between two pings to each of four reflectors. [Segmentation offload](../measurements/busy-machine.md#later-segmentation-offload) gathers the packets for one address into a run, which may end with a shorter one.
So the first reflector's second ping left behind its own quarter of the train, and ahead of the rest. The least spread counts. A reflector that got none of the train had both pings together, and no spread at all.
The simulator and the tests of links send packets in order, and loopback has no line to measure, so nothing had shown it.

**Fix.** No packet changes places with one that is short enough to be a ping. `PacketSink` says that every driver must keep to that.

**Rerun.** Twelve real routers, eight of them relays on 1 Mbit/s with 300 ms of buffer, 20 ms on each link, no faults, `--load 0.6`. One run each:

| | estimates under load, kbit/s | confirmed | failed or refused | R13 |
| --- | --- | --- | --- | --- |
| before | mostly 3,000 to 4,000 | 1,647 | 24 timeouts, 30 refusals | broken |
| after | mostly 1,000 to 1,300 | 2,538 | 2 timeouts, 1 refusal | kept |

The load is more than these lines carry. After the fix 2 of 55 visits through SAM were reset, which the check counts against R53; before it, none of 36. That was [an older bug](shorter-frame-resets-visit.md).

**Cost.** A run now ends at any ack between its packets. What that takes from a busy relay was not measured.

**Attacked.** The second reader ran narrow lines twice more on real processes, with more visitors, and traced the resets. The batching was only read, and nothing was found in it. The estimates were not measured again.
