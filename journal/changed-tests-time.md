# Changed tests: time, floodfills and reachability

Checked by a reader who did not change them.

| test | change | verdict |
| --- | --- | --- |
| `StaleMappingTest` | Nine relays and no strangers; never *reachable* behind NAT; a server is watched for 25 minutes | Stricter. It used to require a wrong provisional verdict |
| `DialBackServerTest` | Deleted | It judged who dials whom from the router's own port, which is gone |
| `ReachabilityCheckTest` | Rewritten | Its one case that is gone, "silence proves nothing in a small network", rested on that port too. The others are kept, and it has more |
| `AmplificationTest.probes` | Four probes a second on any link | The same bound, and it still requires that something is reflected |
| `StrangerAtFloodfillsTest` | Reads the new `PROBE` | As strict. It missed [the dates of relays](bug-relay-restart-unmasks.md), which is now an expected failure |
| `ClockQuorumTest.aRouterThatWasPaused…` | Became `PausedMachineTest` | Stricter: 3 s for 120 s. It runs 2 minutes before the pause and not 20, which no longer matters, as a doubt sets all old samples aside |
| `ClockQuorumTest.sixSubnets…` | Eight subnets too | Stricter |
| `UninvitedPeersTest` | The liars invented 6 relays and not 12 | The change was made so that it failed on the old code. It now runs with both |
| The audit's `send_is_answered` | Counts from waking | [Right](bug-audit-counts-frozen-time.md). Its self-test fails without it |
| `./check` after a suspend | Lists what is excused | Stricter, after [two holes](bug-void-run-hides-failures.md) were mended. A run that passed is no longer repeated, which hides no failure |
| `NetworkClockTest.twoPeersConfirm…` | Replaced by two tests | It required [a bug](bug-two-peers-confirm-a-wrong-time.md). Right, and both fail without the cure. But they no longer showed that one peer is too few, which `onePeerNeverConfirmsIt` now does |
