# A popular destination behind narrow relays collapsed with no fault

    Findings: K2, Q1, Q2
    Status: fixed
    Test: OutgrownTunnelTest, GuardSetTest, CheckerTest

**How it showed.** In calm seed 49 (`--max-routers 300`), 3,008 of 7,711 messages timed out and none was refused. With 94% of lines at 400 kbit/s, 4,057 of 7,675 did. The checker saw no violation.

**Causes.** Demand was the cells that arrive, and a narrow relay passes too few to reach the next class, so no larger tunnel was asked for. Where one was, and was refused, the pool fell back to a small one and
retired a good tunnel for it. The destination's sample, which by chance had no wide far end, was not renewed for two minutes.

**Fix,** the review's. A queue in an inbound tunnel, at 10 cells a second or more, counts as 100. A working tunnel is exchanged for size only if the new one is larger. A large tunnel that has no path or is refused hurries the sample.

**The checker** has a new rule, `CollapseCheck`: with no fault within 60 s, at most 5% of the messages accepted for one destination in 30 s may time out. Unlike the review's wording, it leaves out streams
whose receiving application withholds an acknowledgement, as the fault search's do on purpose, messages from a sender that has never been ready, and those between routers that joined different networks (seeds 78000210 and 9300109, where no floodfill of the plan was left for newcomers).

**Cost,** as the review measured it: 7 to 80% more builds for busy destinations, and at most 1.2% more bytes. A peer can make a destination enlarge its tunnels with 10 cells a second, where it took 60.

**Rerun,** simulated: both cases have no failure, with a p99 of 1.7 and 3.6 s. Not run on real processes. Where no relay at all is wide enough, senders must be refused instead; that is Q3, and the new rule flags it.

**Attacked.** Those runs allowed 20 guards. With the default of four, calm seed 49 still passed, but with 94% of lines at 400 kbit/s one seed of two collapsed again: 1,797 of 7,675 messages timed out. All four guards were narrow, so no large tunnel could be asked for.
A reserve guard now carries busy tunnels if none of the four can (`GuardSetTest`). That seed and two new ones then have no failure. The cost is that a flood can bring in the two reserves of a router whose guards are all that narrow, though never at a source or a desk.
A destination that needs more than its guards' lines still needs `--max-guards`.
