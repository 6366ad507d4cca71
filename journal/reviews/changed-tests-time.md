# Changed tests: time, floodfills and reachability

Checked by a reader who did not change them.

| test | change | verdict |
| --- | --- | --- |
| `StaleMappingTest` | Nine relays and no strangers; never *reachable* behind NAT; a server is watched for 25 minutes | Stricter. It used to require a wrong provisional verdict |
| `DialBackServerTest` | Deleted | It judged who dials whom from the router's own port, which is gone |
| `ReachabilityCheckTest` | Rewritten | Its one case that is gone, "silence proves nothing in a small network", rested on that port too. The others are kept, and it has more |
| `AmplificationTest.probes` | Four probes a second on any link | The same bound, and it still requires that something is reflected |
| `StrangerAtFloodfillsTest` | Reads the new `PROBE` | As strict. It missed [the dates of relays](../bugs/relay-restart-unmasks.md), which is now an expected failure |
| `ClockQuorumTest.aRouterThatWasPaused…` | Became `PausedMachineTest` | Stricter: 3 s for 120 s. It runs 2 minutes before the pause and not 20, which no longer matters, as a doubt sets all old samples aside |
| `ClockQuorumTest.sixSubnets…` | Eight subnets too | Stricter |
| `UninvitedPeersTest` | The liars invented 6 relays and not 12 | The change was made so that it failed on the old code. It now runs with both |
| The audit's `send_is_answered` | Counts from waking | [Right](../bugs/audit-counts-frozen-time.md). Its self-test fails without it |
| `./check` after a suspend | Lists what is excused | Stricter, after [two holes](../bugs/void-run-hides-failures.md) were mended. A run that passed is no longer repeated, which hides no failure |
| `NetworkClockTest.twoPeersConfirm…` | Replaced by two tests | It required [a bug](../bugs/two-peers-confirm-a-wrong-time.md). Right, and both fail without the cure. But they no longer showed that one peer is too few, which `onePeerNeverConfirmsIt` now does |
| `NetworkClockTest.aMajorityOfTheQuickest…` | Replaced | Stricter. It required that the liars set the clock for a moment; it now forbids that, and still requires the true time at the end |
| `RestartTest.aDestinationWhoseRelaysTurnOutDead…` | Looked in the list, and no longer at paths | Weaker: a list that came in its usual turn passed it, and nothing showed that the list was used. The relays now die just after a list has come, and paths are judged again. It passes on 12 seeds, and fails on all 12 if dead relays hurry nothing. A further reader agrees, and saw it fail so: the list is still due in 25 s, and only the path is judged later, once the pool has a reason to build |
| `CollapseCheck`, and `HandmadeRun` | Not judged while the plan has under three relays up; the handmade run has five relays, where it had none | Too loose, by a further reader: with two relays up, a sender that is neither has [a route that keeps promise 2](../bugs/three-relays.md). Restored for those. A message is now left out only while under two relays are up besides its sender's router, where [no design has a route](../bugs/no-route-at-all.md). `CheckerTest` has all three cases. Five relays loosen nothing: only the rule of formation also reads them, and it needs six |
