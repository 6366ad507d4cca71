# After a suspend, outcomes came late and messages were handed over late

    Findings: A2, K17
    Status: fixed
    Test: SuspendTest, NetworkClockTest

**How it showed.** A laptop that woke without a network failed its messages 82 s after accepting them. One that accepted a message
without the time, and slept again, had it handed over after 72 s. And a mere forward step of the wall clock was once seen to fail a healthy stream.

**Cause.** `SendBuffer` counted a suspend only by the network time, which a suspend always takes away, and only once a message was
overdue. It dated a message that was accepted without the time by the monotonic clock, which stands still in a suspend.

**Fix.** `NetworkClock` adds up the wall clock's forward jumps. They count towards a message's age when it is dated, and towards its
outcome while there is no network time. A jump may be only a step, so it counts after 2 s, and not while most peers that have answered
agree with the old time. Once the router is synchronised, the network time alone decides.

**Cost.** An outcome that fell due in a suspend comes 2 s after waking, if there is no network. A forward step still fails messages early,
and explicitly, on a router that no peer answers for 2 s, or that accepted them without the time.

**K17.** `aStepOfTheWallClockIsNotTakenForOne` guards against the obvious cure of A2, which would fail every stream at a step.

**Rerun.** `record suspend`, twice on real processes: every rule was kept. The audit's `storm` 4 was not run again.

**Attacked.** By reading only. K17 does not occur in the code before this fix, where `SendBuffer` never looked at the wall clock, so its test cannot fail there. It is this fix that lets a step fail
messages, in the two cases under *Cost*. Those failures are explicit, and the late outcomes were worse.

**The tests were seen to fail.** With a jump counted at once, K17's test fails. With jumps not counted, three cases of A2 do. Nothing failed when peers that agree with the old time were ignored, since nine of them answer within the 2 s there; `NetworkClockTest` now has one peer, and fails.
