# Does each rule of congestion control have a test?

*2027-01-05.*

**The method.** 52 rules of the capacity estimator, the link window, the uplink and the tunnels were listed. Each was switched off alone, in a working copy, and the unit tests of its layer were run on their default seed.
Where none failed, the case that the rule is meant for was written as a test, and run with and without it. The stream layer's rules and the regression scenarios were not included.

**Links.** Of 32 rules, 14 had a test that failed without them. Twelve more have one now, in `CapacityEstimatorTest` and `LinkWindowTest`. One was deleted: ignoring votes for 700 ms after a train,
which changed the share of a full line that was used by 0.2%.

**Tunnels.** Of 20 rules, 16 were seen to fail a test, 12 of them in the new `QueueReportsTest`, `CreditWindowTest` and `ProvisionalPathsTest`.

**A wrong guess.** Letting a check raise the estimate to a measured rate survived its first new test too, and was nearly deleted. That test's line happened to have the rate that a train with no spread also gives.

**Left without a test** at the time. These, and those that were not checked, [now have one](../bugs/fixes-without-tests.md).

| rule | meant for |
| --- | --- |
| Only a check that met no queue may raise the estimate | [Changing seed 1044](../decisions/changing-lines.md#the-estimate) |
| A train is sized by the delivered rate, not the sent rate | Short modem buffers |
| A train is longer by the jitter | Jittery lines |
| The gap between trains is reset after a quiet time | A second narrowing |
| No frames ride on acks while the uplink has a queue | A neighbour that elicits acks to jump the queue |

**Not checked:** the backoff of echo timeouts, hedged builds, not counting missed echoes while our uplink is backlogged, and reporting a tunnel's local queue.
