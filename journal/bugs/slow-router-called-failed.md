# A source or desk that is short of CPU gives up, with a false reason

    Findings: new
    Status: fixed
    Test: SlowClientRouterTest

On a very busy computer, `tip` or `desk` could stop with "The connection to the network has failed inside this program" or "The network cannot be reached", although its router was only slow. Nothing was lost, and the command could be run again.

**How it showed.** Against T16, in 2 of about 1,200 commands of [the newsroom's check](../reviews/promise-checks.md) on seed 8102. No fault had been injected, and other commands worked meanwhile. A `tip send` said the first,
and a first `desk list` the second, each 15.1 s after it began. The commands were starved: they shared one scheduling group with the hundred routers of the other checker, and one `status` took 51 s.
On seed 8104, without that sharing, one `tip send` in `load3` said the second after 25 s, although it had joined and no line was cut.

**Cause,** by reading, since a client keeps no log. `ClientRouter.onLoop` waited 10 s for the router's thread, and reported a timeout as `router_stopped`. `StreamNetwork.now` waited as long, and `HostGroup` reported
that as `no_network`. The first two fit 5 s of start-up and one such wait. The test held the thread up for 12 s, and got the first sentence.

Two other causes cannot be ruled out. An exception that ends a client's loop is never shown. And `StreamNetwork.now` failed at once, also as `no_network`, during the moments in which the router doubted its clock.

**Fix.** `RouterLoop.submit` fails when the loop ends, so these waits have no limit of their own now. Nor have two more of the kind: `bytesAcknowledged`, which failed the request, and `isOffline`, which guessed.
A client whose router doubts the time waits for it for up to 45 s, as it does to join. A host still refuses at once, since its caller can ask another.

**Cost.** A router thread that hung for ever would hang the command. A client that has lost both the time and the network says so 45 s later.

**Rerun.** The tests of `rpc`. Not the newsroom's check on starved cores, so a loop that ended by an exception is still not ruled out as what was seen.
