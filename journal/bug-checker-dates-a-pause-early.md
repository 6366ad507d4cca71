# The checker dated a pause from before the router had stopped

    Findings: new
    Status: fixed
    Test: verify/promises/router/record

**How it showed.** The check of the router's promises found it: R8 broke once in `freeze`, seed 9701, at 338c7f5d. A mailbox had stored the message and confirmed it within 0.11 s, so the router was right.

**Cause.** `freeze_at_write` began its record of the pause when it set the trap. The router stops only at its next write of a message, which was 2.6 s later. The judge took mail of those seconds to have been stored after the pause.

**Fix.** The record begins once the router has stopped. No rule, limit or workload changed, and the pause excuses less time than it did. **Cost.** None.
