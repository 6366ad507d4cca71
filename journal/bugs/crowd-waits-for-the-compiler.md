# A crowd that comes all at once waits longer than it did at b664abbb, for its first 10 to 20 s

    Status: open
    Test: none, since it depends on the machine's speed. `scripts/busy-thread` shows it
    Found by: a model that made [the busy thread](../decisions/the-busy-thread.md) faster

**How it showed.** In three pairs of real runs the first ten seconds had a p99 of 10.0, 8.7 and 24.6 s, against 2.4, 2.0 and 6.0. On starved cores, an earlier form also failed more messages than b664abbb in three pairs, and that was not run again.

**Cause.** The router turns the optimising compiler on just then, and its code is compiled anew. That is probably only part of it.

**Next.** Trace those seconds, and run the starved case again.

**It can last.** In [four later runs on quiet cores](../measurements/cost-after-b664abbb.md#small-cases), the first ten seconds had 5.4, 1.7, 13.7 and 6.3 s, where b664abbb's three had 4.9, 1.5 and 1.9.
The run with 13.7 never caught up. It confirmed three quarters of its load for the whole minute, with its thread a quarter busy, and 1,057 of 106,276 messages got no receipt. No promise broke. The same seed kept up when it was run again, and the cause is not known.
