# A restart among overloaded relays can take over 45 s

    Findings: K1
    Status: open
    Test: OverloadedRestartTest

Promise 4 can be missed when the only relays left are narrow and overloaded. A restarted destination was then reached after up to 65 s in simulation, and after 110 s or more with 400 kbit/s lines.

**How it shows.** `sim --explore --seed 7001679`, with `warmup_s` from 50 to 58: 3 of 9 runs missed at first. The test uses the same plan with narrower lines and a longer surge, where all nine miss.
The plan as it was drawn is not among the regressions, since it would fail them by chance.

**Cause.** The router joins and builds in 10 s. Every middle hop is narrow, and gives each of its 40 tunnels about a cell a second. Traces show where the rest goes:

- **The sender is overloaded itself.** It admits 2.5 streams a second, and can send one session init a second or less. The restarted peer is one of 15 with a backlog, so it gets a try every 20 to 30 s. Admission did not see that when this was traced. It has since got [a window](bug-lasting-overload.md).
- **A new tunnel sends its first 40 cells at once**, which is 40 s of queue. The owner closes it after 6 s, and its replacement does the same. `SlowStart` should prevent that, but its rate grows with time even while the tunnel is idle.
- **Lookups are not paced.** Each router sends about seven requests a second, mostly retries, and they fill the lines while stream data is paused.
- A third of a narrow line goes to acks, credit, notices and builds.

**What was tried.** [Larger tunnels](bug-collapse-on-narrow-gateways.md), [fewer guards](bug-herding-to-new-guards.md), [a second pool](bug-watching-endpoint.md) and
[the cure for surges](bug-surge-stalls-conversations.md), with its fair queuing, made no clear difference. These were sketches, each on four to nine draws that vary by 25 s or so. None was kept, since none got all draws under 45 s.

| | usual time, s |
| --- | --- |
| as it is | 100 |
| only one lookup a second while queues are reported | 60 to 100 |
| and publications exempt from that, a slow start that grows with use, credit for one cell every 2 s, and no tunnel replaced for its queue | 75 |
| and no new stream while the scheduler's round takes over 1 s | 40 to 60 |
| and stricter admission, slower pacing, or priority for peers that are asked for again and again | 55 to 100 |
| the fourth row, but tunnels closed at 3 s of queue | 95 |

Bounding credit by the line would not be enough: the least window, three cells, is already three seconds here.

**What to try next.** The fourth row is the place to start. In its slow draws, the restarted destination's only published tunnel was jammed, or a tunnel still held the cells of its first flight.
A smaller first credit for narrow relays, named in the build's answer, would remove the second. Even the least that all destinations send then about fills these lines, so cheaper retries are needed too: one that repeats a session init costs two cells.
