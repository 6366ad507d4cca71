# The tests that changed after `1e7b7c09`

Read by someone who wrote none of them, and none of the fixes. Tests that were only added are not listed, unless they changed again.

| test or rule | change | verdict |
| --- | --- | --- |
| `LossWarningTest`, the three tests of [a loss beside a removed host](../bugs/loss-beside-a-removed-host.md) | Host 2 forgets the removal with an old disk, not an empty one. It is restarted once to copy that disk | As strict. The assertions are the same, and an empty disk no longer gives the two receipts that they need. That case has its own test, which asks for one. Both marked tests were seen to fail at the missing warning, and not in the helpers. One of them first shows that the added restart raises no warning, so the unmarked test does not pass because of it |
| `CleanedCopyTest`, a malformed dictionary | The mark is removed, and there are more kinds, each in an object of its own | **The first case was dropped:** a dictionary that is written inside the page. It passes, and is back as `evenIfThatIsWrittenInsideThePage` |
| `OverloadedRestartTest`, the expected failure | 60 warm-ups, not 9, among them the old ones. The same limit | Stricter, since a cure must pass them all. It cannot tell one miss in four from many more, so it does not guard what pacing has gained |
| the newsroom's `Judge` and `World` | A removed host's receipt is discounted only if that host holds the letter | Stricter: the number of receipts that must be true can only rise |
| `DeskSafetyTest.aLongThread…` | Waits for a page's letters to be marked, which happens after the answer has left | As strict: exactly one must be unread, and then none |
| `LoadTest`, the queue that a rush has left | The mark is removed, and the load is in a helper | As strict: the same line, 60 streams and 3 a second |
| `HiddenServerTest`, `AdministrationTest`, `SpareFolderTest` | Marks removed, and the bodies untouched | Stricter |
| `MailStoreTest`, `RollbackTest` | Acknowledged mail is deleted in steps until none is left. The full disk is in `FullDisk`, with the same trigger | As strict. An empty removal still makes the transaction that one test needs |
| `DuplicatedHostTest`, the expected failure | Its steps are in a helper, and its mark gives a narrower reason | As strict: the same steps and assertion. Only read |
| `CommandsIT`, the script for the pages | Steps were added | Stricter |
| `SlowStartTest`, `AbandonedStreamTest`, `SecondRoleTest`, `Machine`, `VirtualNetwork`, `FakeDestination`, `FakeNewsroom` | Helpers were drawn out or added, an option has the old default, and a comment changed | As strict |
| `RepeatsTest`, `LetterCostTarget` | New signatures | As strict |

Nothing else changed in `verify`, and nothing in `check`, `scripts` or `scenarios`. The reading ends at `6c279b24c`.
