# A router that found no majority for the time waited an hour

    Findings: new
    Status: fixed
    Test: WrongClocksTest, NetworkClockTest

**How it showed.** Among five routers, two were a minute wrong for the first 10 s after a third restarted. That one had the time after 3,590 s, which broke promise 4.
Nobody need lie: machines that start together after a power cut may not have set their clocks yet.

**Cause.** While it had under nine samples and lacked the time, `TimeSampler.askSome` left out every subnet that had given one.
Once all had, it asked nobody until the samples expired. `557cbaf4` had the same rule.

**Fix.** A router that lacks the time leaves a subnet out for 5 s after its answer, however many samples it has. Asking such subnets last, and at every round, would not do:
two answers confirm a time in doubt only when they are 2 s old, and they would never have been.

**A sibling.** The fault search then found a tie that lasts, in the first redrawn plan of seed 92310051, with and without this cure. Five clocks of eleven relays were wrong for good.
Each of the other six saw five against five, and was never reached after a restart. So a router's own wall clock now breaks a tie, once nobody is awaited. That is a vote like any other: it can also restore a time that was in doubt, if half of the peers were paused with the router.
A wrong clock can win such a tie only if most of the voters, the router included, share its error, and then the others take that time anyway. For a router whose wall clock an attacker sets, seven liars of fourteen are enough where it took eight.
Where no time has even half of the votes, the router goes without: to guess would put promises 1 and 3 at risk.

**Cost.** In a network of under ten subnets, a router that lacks the time pings each peer every 5 s. In a slightly larger one it did so every 0.7 s, and now sends less.

**Rerun.** The tests and that seed, in virtual time, and [the runs for the other two](quick-liars-set-the-clock.md). The case was not played on real processes.

**Attacked.** A second reader saw the test of the first cure fail without it. This file said that the own clock never confirms a time in doubt, which was false: a quorum ends the doubt, and the tie is then broken as any other.
To forbid that would let liars who cause one doubt bring the lasting tie back, so the sentence was corrected. They found no way to win a tie with fewer than most of the voters.
