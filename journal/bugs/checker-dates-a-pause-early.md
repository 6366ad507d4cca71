# The checker dated a pause from before the router had stopped

    Findings: new
    Status: fixed
    Test: verify/harness/run router

**How it showed.** The check of the router's promises found it: R8 broke once in `freeze`, seed 9701, at 338c7f5d. A mailbox had stored the message and confirmed it within 0.11 s, so the router was right.

**Cause.** `freeze_at_write` began its record of the pause when it set the trap. The router stops only at its next write of a message, which was 2.6 s later. The judge took mail of those seconds to have been stored after the pause.

**Fix.** The record begins once the router has stopped. No rule, limit or workload changed, and the pause excuses less time than it did. **Cost.** None.

**Attacked.** The first record bears the router out: the sender had its receipt after 0.11 s, and the router still answered 0.5 s after that. With the pause dated from that last answer, the record keeps every rule that it checks. With the send then forged to 1.1 s into the pause, R8 breaks again.
One new run of `freeze`, seed 9701, at ef1a7784 kept every rule that it checks, and its pause began 0.01 s after the router was last heard. The judge's self-test passes.
By reading, every excuse is shorter. The rule on late storing now leaves out mail that is sent before the stop or in the second after it, as it does for every other pause. The early date had covered some of that by accident.
