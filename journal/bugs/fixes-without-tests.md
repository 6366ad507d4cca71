# Some earlier fixes had no test

    Findings: K20
    Status: fixed
    Test: TrainRulesTest, ElicitedAcksTest, LateAnswersTest, QueueReportsTest, DeadChoiceTest, GuardsAreNoReflectorsTest, CongestedRequestsTest, RestingLeasesTest, AccompliceTest, UploadTest, SendingAgainTest, ConversationTest

Eight older fixes and nine rules of congestion control had no test that failed without them. Each now has one. Each cure was taken out alone, and its test was seen to fail.

| fix or rule | test | what was taken out |
| --- | --- | --- |
| The last chunk of a slow upload (`787da4f0`) | `UploadTest` | The wait from the first receipt |
| [The doubled tip](../decisions/newsroom-fault-search.md) | `SendingAgainTest` | Keeping the files' key after a doubt |
| The colleague's reply, in the same file | `ConversationTest` | Fetching again in `HostSync` when the week has changed |
| [Finding 8](../reviews/internal-reviews.md): a useless key does not count against the guard | `DeadChoiceTest` | All hops were blamed again |
| Finding 33: guards are never reflectors | `GuardsAreNoReflectorsTest` | Guards were dialled as floodfills are |
| [Bug 17](../measurements/sim-fault-search.md): a quorum of suspected replicas is sent the whole record | `CongestedRequestsTest` | That sending |
| Bug 18: a stuck message looks its peer up every 5 s | `RestingLeasesTest` | That lookup. **The cure itself [hardly worked](stuck-message-no-lookup.md)** |
| [An accomplice that confirms invented floodfills](../decisions/netdb-hostile-lists-and-nat.md) | `AccompliceTest` | The lead of three; the votes against |
| Only a check that met no queue may raise the estimate | `TrainRulesTest` | Each of the two conditions |
| A train is sized by the delivered rate | `TrainRulesTest` | It was sized by the sent rate |
| A train is longer by the jitter | `TrainRulesTest` | The jitter |
| The gap between trains is reset after a quiet time | `TrainRulesTest` | The reset |
| No frames ride on acks while the uplink has a queue | `ElicitedAcksTest` | That condition. A neighbour that pinged then got 511 frames, and another 66 |
| Echo timeouts back off | `LateAnswersTest` | The backoff |
| Late builds are hedged | `LateAnswersTest` | The second build |
| Echoes that are missed behind our own queue do not count | `LateAnswersTest` | The exception |
| A tunnel's local queue is reported | `QueueReportsTest` | The report |

`TrainRulesTest` makes up its measurements, so it shows that the rules act, and not that real lines need them. `AccompliceTest` counts votes, with no whole router.

The finding also names long searches that had not been repeated. [The fuzzers](../decisions/fuzzing.md) and [power cuts](../reviews/promise-checks.md#power-cuts) have their own records; this file does not account for the rest.
