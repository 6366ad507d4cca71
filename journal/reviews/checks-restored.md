# Checks that had come to ask less, and what became of them

By a model that wrote none of the cures, from bcc6e46f on. The lists are an audit of `b664abbb` (L1 to L9), and the readings of the tests that changed after [ddc8b6ed](changed-tests-after-ddc8b6ed.md) and [d85ab1c3](changed-tests-after-d85ab1c3.md).

## The audit's nine

| | check | now |
| --- | --- | --- |
| L1 | `LinkageCheck` | Read: it excuses no pair |
| L2 | `AbsenceCheck`, for readers that are cut off | Read: it excuses them only beside a restarted floodfill, and counts that |
| L3 | The same, for lost renewals and after a heal | Read: both are violations |
| L4 | `FullTableTest` | Read: the old 30 s and the bound on bytes are back, in `norDoesItAskTheSameOnesAgainAndAgain` |
| L5 | `MailModel` beside a liar | **Restored.** The excuse ends when both honest hosts are heard, and a new kind of story has a liar alone. Of 150 such stories one crashed the reader's router, which was [a new bug](../bugs/liar-slips-records-into-a-listing.md). 500 more passed. Two other stories showed [two copies under one name](../bugs/liar-beside-a-silent-host.md), which the new check then allowed, after a lie beside a silent host |
| L6 | `BroadcastTest` | Read: it is back |
| L7 | `StreamServerTest` | **Restored, and expected to fail,** with a passing bound beside it: [strangers delay each other](../bugs/strangers-fill-a-drop.md) |
| L8 | `RenewalTest` | **Restored, and expected to fail:** [a short cut lapses a record](../bugs/short-cut-lapses-a-record.md). It passes while replies are late |
| L9 | The harness's chat | Read: it has a passphrase |

## The later ones

| check | now |
| --- | --- |
| `HotKeyLoadTest` | **Restored, and expected to fail** [among 50 floodfills](../bugs/few-keepers-carry-a-hot-key.md). A case with 150 passes |
| `OpenBugsTest`, the smaller side | Restored, and passes |
| `FalseDenialTest`, the smaller side | Its side of the cut had no keeper, so nobody there could have denied anything. Two new cases put all the keepers on it, and one restarts them. Both pass |
| `ManyCardsTest` | A new case leaves the line slow, and passes. The bound on dials is not back: it had never passed, and stood for a rule that has gone |
| `RepeatsTest` | It measures the first call on that thread again |
| The store's search | Sixteen cramped stories forbid arbiters, and pass |
| The mail model in Python | `unfound` needs a call that lacked its quorum. An ack beyond the end must cover what its connection was shown. What else it must spare is still left open, as on the socket's page |
| The harness's mail hosts | Two kills in three are reboots again |
| `RoomShortageTest`, `ThriftyPoolsTest`, `DeadHotKeyTest`, `SlowRoutersTest`, the small mail stories' seeds | Read: others had restored them |

**Not restored.**

| check | why |
| --- | --- |
| `StrandedRouterIT`'s 20 s | On real processes that asserts on the machine's speed. `NetworkFileSpreadTest` holds the fetch to 15 s in virtual time. Nothing bounds the daemon's wait before it, short of three minutes, and no case asks a floodfill that lags |
| `UploadTest`'s usual timeouts | Its fixture has a real clock |
| `FloodfillPromotionTest`'s limits | They follow from a third keeping records. The keepers are held to the old ones |
| `CrowdNoticeTest`'s kept tunnel | An announcement no longer keeps one, by design |
| The newsroom's `Judge`, on the order of replies | One pair still excuses that warning for its whole thread |
| `RandomStoriesTest` and `DropStoriesTest`, on `UNFOUND` | Such an ack may have taken effect, so either outcome is right until it is repeated |

One story with small hosts and a liar, `7740085 1 full`, failed a check that was not changed. 42 s after all was acknowledged the drop still said `peer_full`, and two minutes later it took mail. That was not traced.

## Tests that passed by their draws

Each seed was one run of the tests of bcc6e46f.

| test | seeds | result |
| --- | --- | --- |
| `FloodTest.openings` | 0 to 200 | All passed. The worst p99 was 1.13 times the calm one, where 2 is allowed |
| `SlowRoutersTest.norDoesAStepOfAboutTwoSeconds` | 0 to 27 | **12 failed.** It passes on seed 0 by its draws, and [its bug](../bugs/sudden-delay-times-out-messages.md) is not cured at those delays |
| `norDoesALargerStepInTheirDelayFailAny`, expected to fail | the same | 27 showed the bug. It now goes on to the smaller steps, if the larger show nothing |
| `whileMostAreFarBehind…` | the same | One failed, untraced |
| The class's five others | the same | All passed |
