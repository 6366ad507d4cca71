# A first message was delivered twice if the receiver's time went back and the sender's did not

    Findings: new
    Status: fixed
    Test: OutcomesTest

**How it showed.** Found on real processes by a tester of [the cure for versions that are ahead of the clock](versions-ahead-of-the-clock.md). A receiver was handed a first message, and was killed before its answer got out.
Every clock but the sender's went back by 15 or 20 s, and the receiver restarted. It was handed the message again, in both tries, and the sender heard `delivered`. With no step, or if the sender's clock went back too, it failed with `peer_restarted`.

That is outside the assumption about clocks. But nothing else in "once" needs a clock.

**Cause.** A stream that had had no answer started again at a new incarnation if it had first sent over 6 s after that began. One time was the sender's and the other the receiver's. The model `exactly-once.pml` never had this rule.

**Fix.** The rule is gone. A stream moves to a new incarnation only if it has sent nothing. That also holds if two routers use one key.

**Rejected.** Comparing durations, each on its own clock. A lease set's `age` is counted from its version, which can be ahead of the clock, and a suspend stops the sender's monotonic clock.

**Cost.** A first message that is sent by an old lease set, from 6 to about 30 s after a restart, now fails as `unknown` with `peer_restarted`, as those of the first 6 s did. The application must send it again.
Lease sets still state their `age`, so that the format is the same, though no sender uses it now.

**Rerun.** The same five tries on real processes. Each message was handed over once, and failed as `unknown`.

**Tests.** Two tests of `OutcomesTest` were of the rule itself. One now requires the failure, and the other, about NACKs for fragments that had been sent again, went with it.

**Attacked,** on real processes. A receiver was killed and restarted, twice. Plain senders, SOCKS clients and SAM sessions that held its old lease set called it from 0, 4, 8, 12, 16, 22 and 28 s later, and tried again on failure.
All 42 got through, within 6.3 s of the restart or 1.3 s of their first try, and none needed a third. The 37 plain messages had true outcomes, and nothing arrived twice.
The cost is as stated, and SOCKS and SAM pass it on: a first try at 8 or 12 s, and in one round at 16, got `peer_restarted` or SOCKS reply 4. With the change taken out, those succeeded.
So promise 4 is kept for a sender that tries again, as it always had to in the first 6 s. `tip` does that itself: eight tips that began 0 to 15 s after both hosts were killed each got two receipts, and were shown once.
Those sources were new, so only a floodfill could have given them an old lease set. The clocks were not stepped again.
