# Wrong verdicts on NAT after a wipe, and an invented guard

    Findings: K13
    Status: fixed
    Test: StaleMappingTest, ReachabilityCheckTest, InventedRelaysTest

**How it showed.** In a small network, a wiped router behind NAT stayed a listed relay that nobody could dial. A wiped server was sometimes
judged to be behind NAT. A router that moved behind NAT was never tested again. A former neighbour could forge a dial-back (S29).

**Cause.** A dial-back came from the dialler's own port, so it proved something only if the router had not sent there. A wiped router does
not know where it has sent, and in a small network it has sent everywhere. A provisional verdict, and six rules about it, guessed.

**Fix.** A dial-back is one packet from a new port, which no mapping admits. It bears the call id of the request, which only the asked
peer and its diallers know. The provisional verdict, the flag in `DIAL_BACK`, the dialler's delay, the floodfill's waiting list, the
presumption for `--floodfill` and the pause in the initial sync are all gone. Every verdict is tested again after 17.5 minutes, and only
requests that were answered count against a router.

The peer that is asked could be the only dialler. But some NATs admit any port of an address that the router has sent to, so third parties
are still used. Such a NAT passes for open only while the router has sent to half of all subnets, most of which can then indeed reach it.

**Tests that changed.** `StaleMappingTest` has nine relays and no strangers again. It no longer waits for the wrong provisional result, but
requires that there never is one. `DialBackServerTest` and the old `ReachabilityCheckTest` tested rules that are gone.

**The invented guard.** It went with the cure of V1, by which a router draws only relays that two lists name. `InventedRelaysTest` now passes on
seeds 1 to 30, of which 7, 28 and 29 failed.

**Cost.** A changed protocol. A driver must send one kind of packet from a new port, and a firewall must allow that.

**Rerun.** The tests, in virtual time, and 200 seeds of the fault search. On real processes: `record nat half`, `SmallestNetworkIT` and `BenchIT`.

**Attacked.** By reading. A dial-back cannot be forged without the call id, and a `PROBE` amplifies nothing. One case got worse: a NAT that admits every port of a known address now passes for open in a small network
even without a wipe, and at every retest. Newcomers then lose builds through that relay. No test can tell it from an open server once it has sent to everyone, so I left it. `StaleMappingTest` now has five such relays among 18, and five newcomers that are each reached within 45 s.
