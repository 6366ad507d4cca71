# The audit blamed a router for the time in which it was frozen

    Findings: K21
    Status: fixed
    Test: verify/harness/run self-test

**How it showed.** One run in eleven of `verify/audit/run short` failed `send_is_answered`, and with it `./check`.

**Cause.** The rule counted 60 s from the application's write. The request was written to a router that was frozen for 63 s. A router's 55 s begin when it reads a request, and it cannot know how long that lay in the socket.
Promise 1 begins at acceptance, so the test was wrong, and not the system.

**Fix.** For a request that is written during a freeze, the 60 s count from waking. [The socket's document](../../docs/application-socket.md#back-pressure) says so.
A run now goes on for 64 s after its last freeze, so that such a request is judged, and not merely cut off. The self-test has an answer 11 s after waking, which the old rule refused, and one 61 s after, which the new rule refuses.

**Cost.** `short` takes about a minute longer. Its faults, workload and seed are the same.

**Attacked.** A second reader agrees that the rule was wrong. The new one also restarts the count for a request written up to 1 s before a freeze, which the router may not have read.
A freeze that begins later extends nothing but a deadline that falls inside it. A request that is never answered is still caught, since the run's 64 s exceed the 61 s allowed.
