# A long turn makes a link see a queue that is not there

    Findings: new
    Status: fixed
    Test: RouterLoopTest
    Found by: a model tracing why a real hot address stays behind, where a simulated one does not

**How it showed.** For up to a minute after a router had been short of CPU, one of its inbound tunnels at a time had a queue of 2 to 6 s, and was replaced or lost. Each time the address sent new leases to 5,000 streams.
The guard's link showed the cause: its round trip was 231 ms, as on an empty path, but it measured a one-way queue of 101 ms, and had shrunk its window to four packets.

**The cause.** The loop read the clock once in a turn. A packet that arrived while the process was stopped in mid-turn was read by that old clock, and so seemed to have come 100 ms faster than any can.
`OneWayDelay` keeps the least transit for one to two minutes, and takes all beyond it for a queue. A simulated turn reads only packets that arrived before it began, so the simulator cannot show this.

**The cure.** The loop reads the clock before each packet, and advances the router's if that is 5 ms behind.

**Its own gain.** In three real runs of the squeeze without it, 0, 56 and 87 messages timed out. In four with it, 0, 0, 0 and 3 did, and no link of a hot tunnel was seen with a long queue and under ten packets of window.

**What it costs.** One more reading of the monotonic clock for each packet. That was not measured.
