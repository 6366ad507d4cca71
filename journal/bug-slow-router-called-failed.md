# A source or desk that is short of CPU gives up, with a false reason

    Findings: new
    Status: open
    Test: SlowClientRouterTest

On a very busy computer, `tip` or `desk` can stop with "The connection to the network has failed inside this program" or "The network cannot be reached", although its router is only slow. Nothing is lost, and the command can be run again.

**How it showed.** Against T16, in 2 of about 1,200 commands of [the newsroom's check](promise-checks.md) on seed 8102. No fault had been injected, and other commands worked meanwhile. A `tip send` said the first,
and a first `desk list` the second, each 15.1 s after it began. The commands were starved: they shared one scheduling group with the hundred routers of the other checker, and one `status` took 51 s.
On seed 8104, without that sharing, one `tip send` in `load3` said the second after 25 s, although it had joined and no line was cut.

**Cause,** by reading, since a client keeps no log. `ClientRouter.onLoop` waits 10 s for the router's thread, and reports a timeout as `router_stopped`. `StreamNetwork.now` waits as long, and `HostGroup` reports
that as `no_network`. The first two fit 5 s of start-up and one such wait. The test holds the thread up for 12 s, and gets the first sentence.

Two other causes cannot be ruled out. An exception that ends a client's loop is never shown. And `StreamNetwork.now` fails at once, also as `no_network`, during the moments in which the router doubts its clock.

**To try.** `RouterLoop.submit` already fails when the loop ends, so these waits need no limit of their own. Let `now` wait for the time for as long as joining may take. Name the class of the exception that ended a loop.
