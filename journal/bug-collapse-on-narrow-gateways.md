# A popular destination behind narrow relays collapsed with no fault

    Findings: K2, Q1, Q2
    Status: fixed
    Test: OutgrownTunnelTest, CheckerTest

**How it showed.** In calm seed 49 (`--max-routers 300`), 3,008 of 7,711 messages timed out and none was refused. With 94% of lines at 400 kbit/s, 4,057 of 7,675 did. The checker saw no violation.

**Causes.** Demand was the cells that arrive, and a narrow relay passes too few to reach the next class, so no larger tunnel was asked for. Where one was, and was refused, the pool fell back to a small one and
retired a good tunnel for it. The destination's sample, which by chance had no wide far end, was not renewed for two minutes.

**Fix,** the review's. A queue in an inbound tunnel, at 10 cells a second or more, counts as 100. A working tunnel is exchanged for size only if the new one is larger. A large tunnel that has no path or is refused hurries the sample.

**The checker** has a new rule, `CollapseCheck`: with no fault within 60 s, at most 5% of the messages accepted for one destination in 30 s may time out. Unlike the review's wording, it leaves out streams
whose receiving application withholds an acknowledgement, as the fault search's do on purpose, and messages with an end that has never been ready (seed 78000210, where newcomers have only dead bootstrap peers).

**Cost,** as the review measured it: 7 to 80% more builds for busy destinations, and at most 1.2% more bytes. A peer can make a destination enlarge its tunnels with 10 cells a second, where it took 60.

**Rerun,** simulated: both cases have no failure, with a p99 of 1.7 and 3.6 s. Not run on real processes. Where no relay at all is wide enough, senders must be refused instead; that is Q3, and the new rule flags it.
