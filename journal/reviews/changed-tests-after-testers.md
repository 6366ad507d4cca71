# The tests that changed with the testers' later fixes

These were read by someone who wrote none of them, and none of those fixes. The list is of every Java test that has lost a number, or is gone, since 7894c4fb, and one that was marked as expected to fail.

| test | change | verdict |
| --- | --- | --- |
| `OutcomesTest`, a first contact after a restart | One that left 6 s after it must now fail, where it had to be delivered | **Right,** since [the rule is gone](../bugs/first-message-twice.md). But nothing then showed that such a sender gets through at all. **Restored:** its next try must be delivered within 5 s |
| `OutcomesTest`, the clocks go back | A second case, in which the sender's does not | Stricter |
| `OutcomesTest`, NACKs for the old incarnation | Deleted | Nothing is lost. A stream now moves only if it has sent nothing, so there is no fragment to send again. `aRestartBeforeAnythingLeftCostsNothing` covers the move |
| `StarvedRestartTest` | 30 draws, not 5 | **Stricter:** the same five come first, and the limit is the same. Run at 5926206d, it fails on that limit and not by an error. While it is expected to fail, it cannot show that restarts have become slower |
| `SendingAgainTest.alsoIfTheSourceWroteSomethingElseInBetween` | Expected to fail | **Weaker.** The doubled tip is [an open bug](../bugs/repeat-cannot-be-told.md), and better than a hidden last word. But the mark also silenced the checks that no tip is lost, no gap is shown and nothing stays unread. **Restored** in `butThenNothingIsLostOrCalledMissing`, which passes, so the marked test fails only for the double |
| `HiddenServerTest.butReplacesThoseThatDie` | Ten holders, not six | Stricter: its first limit is back |
| `RestartAfterClockStepTest` | Rewritten | [Already judged](../bugs/versions-ahead-of-the-clock.md) stricter, and not read again |
| `FewRelaysTest`, `ConnectivityTest` | The tests of [short tunnels](../bugs/three-relays.md) went with them | No line that they had at 7894c4fb is changed or gone |
