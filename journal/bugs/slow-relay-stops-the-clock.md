# One slow relay kept a small network from the time

    Findings: F2
    Status: fixed
    Test: ClockQuorumTest

**How it showed.** In a network of up to nine subnets, one relay answered each `PING` truthfully but 2.1 s late. No router that
started became ready, and running ones lost the time within 40 minutes.

**Cause.** The quorum fell from nine to three only when every listed subnet had given a sample or was silent. A late answer
gave no sample, and did not count as silence.

**Fix.** `TimeSampler` waits for the remaining subnets for at most 5 s after its third sample, whatever they do, and not at all
while it has the time. Counting a late answer as silence would not do: silence is remembered for 4 s, so three peers could take turns.

**Cost.** Such a relay still delays a start in a small network by 5 s.

**Rerun.** The two `oneSlowRelay…` tests, in virtual time. It was not run on real processes.

**Attacked.** In virtual time, with three relays that took turns at being slow, with 10 and 15 slow ones beside 5 and 8 honest routers, with 60
invented relays or floodfills, and with half of the network down. A restarted router always had the time within 6 s, so this cure held.
Peers that are also wrong found three other bugs: they can [answer first](quick-liars-set-the-clock.md), [answer last](late-liars-renew-the-doubt.md), or [leave no majority](no-majority-for-an-hour.md).
