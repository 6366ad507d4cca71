# The console showed four times the line

    Findings: new
    Status: fixed
    Test: CapacityEstimatorTest

**How it showed.** After large transfers on lines of 100 Mbit/s, one console said 434,827 kbit/s "available", and ten of twelve said over 175,000. In the test, a load of 30 Mbit/s on such a line gave 240,337.

**Cause.** Until a line has been saturated, the pacer's estimate may run to eight times what was sent. That is on purpose: too low an estimate attracts no load that would correct it. `status`, the console and the metrics showed it as a fact.

**Fix.** They show what is known: the rate that a train measured, or the highest that was delivered with no queue since. The console says "at least". The pacer and admission are unchanged.
