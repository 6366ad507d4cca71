# A whole network that is suspended

2027-01-05

**The problem.** One run of `./check` at `7d5b5f7` failed three tests on real processes and the audit's small network, all with `timeout`. The same commit had passed an hour before.

**What had happened.** My first guess was too little CPU. The audit had kept its record, which shows something else: no event for 6 s at 98.7 s, and 6 s later every router's wall clock
stepped forward by 43 s. The kernel's log shows that the virtual machine was stopped for a snapshot at that moment. So every message in flight had really waited for over 52 s.
Each got `timeout` within 8 s of waking, none was doubled, and nothing failed after that. This is what [promise 1](../../docs/promises.md) requires. The tests' premise, that both ends stay up, was false.

**A bug behind it.** No test suspended a whole network, so I wrote `SuspendTest`. After 15 minutes or 8 hours it failed: no message got through for over two minutes, while `status` said "ready".
Tunnels expire by network time, but were replaced by timers on the monotonic clock, which stands still in a suspend. A router that sleeps alone never showed this, since its links and tunnels are dead when it wakes.
A test network on a laptop would. A pool now sets its timers again whenever the clock is synchronised.

I also considered advancing all timers by the time that the network confirms, as `CLOCK_BOOTTIME` does. Links that had just been heard from would then look silent for that long, so it was not built.

**What `./check` did then** ([it is stricter now](../bugs/void-run-hides-failures.md)). It compares the wall clock with the monotonic clock before and after the tests on real processes. If the machine was suspended for 30 s or more, that run is void, whether it passed or failed,
and the tests run once more. A second reader found that this could hide a real fault, such as a duplicate, which no suspend excuses. So the audit now has an exit status of its own for wrong answers,
which fails the check even then. **The JUnit tests make no such distinction**: their reports from a void run are kept, and the check's last line says if it had failures. No limit in any test changed. A shorter suspend must still fail nothing, and `SuspendTest` shows that for 1, 10 and 30 s.

| option | why not |
| --- | --- |
| Deliver the messages late, and fail nothing | "Nothing is handed over after its 60 s" would no longer hold |
| Have each test excuse a timeout that spans a suspend | 19 classes would need it, and a stream that has ended spoils the rest of a test |
| Run a failed test again | It would hide failures that come and go |
