# The tests that changed after `6d35a584`

The second readers changed some tests themselves. These were read by someone who wrote none of them, and none of the fixes. Tests that were only added are not listed.

| test or rule | change | verdict |
| --- | --- | --- |
| `OverloadTest`, the expected failure | Three networks, not one. The same load and limit | Stricter, since a cure must pass thrice. Run apart, they confirmed 114, 77 and 125 messages, where over 113 are needed. **Only one of the three shows the bug**, so a new draw can make it pass by chance again |
| `CollapseCheck` | It skips ends that joined different networks, and no longer a target that was never ready | Stricter for newcomers that fail to join. **Looser in one corner:** if all earlier floodfills are down at some time in a newcomer's first 10 s, it is excused for the whole run, even if it did join |
| the newsroom's `Judge` | A lost removal excuses three sentences about waiting for a host, and is counted. It excused every failure | Stricter |
| the newsroom's `Truth` | Deleting files that no letter links to is no longer excused | Stricter |
| `PlantedFaultsTest`, any proof is fresh | All floodfills are stale, not half, in a scenario of its own | The same assertion, on an **easier** case. The scenario has no control in the suite. Run once with no planted fault, it broke nothing in 1,737 checks of freshness, so the fault is what is caught |
| `AttackTest.linksThatAcknowledgeNothing…` | More frames, and half the bound | Stricter |
| `NetworkClockTest`, a time in doubt | Five peers, not two. Two are enough only after a wait | Judges a rule that is gone, and is stricter |
| `UninvitedPeersTest` | 12 invented relays, as well as 6 | Stricter |
| `LongThreadTest` | 20 letters in 48 MB, not 80 in the shipped heap. The pages must be served | Stricter. It was not run here without the paging |
| `HiddenTipsTest`, two; `DeskSafetyTest`, one | The second letter is given the first one's link directly | The same assertions on the desk. The source's side is now in `SendingAgainTest` |
| `GuardSetTest`, `MarkedFloodfillTest`, `SourceAddressTest`, `StrangerAtFloodfillsTest`, `StreamMemoryTest`, `RouterLoopTest`, `RealAttack`, the fakes of streams | Helpers were drawn out, and options added with the old defaults | As strict |
| `FloodfillTableTest`, `MembershipVectorsTest`, `CongestedRequestsTest`, `RouterInfoTarget` | New signatures, and the salted digest's vector | As strict |
| `CommandsIT`, the scripts for the pages | Steps were added | Stricter |
| `scripts/suspends` | A dead test process, or "timeout" only in what was expected, is no longer excused | Stricter |

Nothing changed in `verify/audit` or `verify/newsroom`.

## The checkers of the promises

[Their list of changes](promise-checkers.md#what-has-changed-since-557cbaf4) agrees with the commits that adapted them. The commit that split them into files was not read line by line:
it kept the number of checks (75 and 192), and both self-tests pass.

| row | verdict |
| --- | --- |
| R32, R33, R44, R56, T4, T36, T38, T41's idle lock, and T15 for desks | Stricter |
| R29, T8, T16, T22, T31, and T41 after a theft | As strict, on the new files or sentences |
| T15 for sources | **Weaker.** "A reply can be lost" is said at every visit, so that half of the rule cannot tell a loss from none. Only the count of stored tips can. A source who loses only a reply gets no sign of it, and the row is kept only in that standing sense |

## The last changes after `550eb3a8`

Read by someone who wrote none of them.

| test or rule | change | verdict |
| --- | --- | --- |
| `butReplacesThoseThatDie` | Six holders, not ten | **Weaker, and the test was right:** [a holder is counted twice](../bugs/holder-counted-twice.md). A marked test asks for ten again, of a hundred servers |
| `StandInTest.fewSeeItsLineComeBack` | Counts only new stand-ins | **Weaker.** Three or four see a later return, on each of six seeds. The old limit is back as a marked test of [an open bug](../bugs/few-see-every-restart.md) |
| `CardAsFarEndTest` | Forbids dialled far ends, not listed ones | Sound while the cards live, since a visit now uses three. It stopped watching once the tunnels were built, and now watches 20 s more. **Not judged:** a listed card that stands in for dead ones can, by the code, be the far end of an open tunnel. One short try did not bring that about |
| `OverloadTest`, the marked surge | Twenty surges, not three | The old load and limit. On nine seeds 13 of 54 surges missed it, unevenly: three seeds had none in six. So it now has forty |
| `mostConversationsGetPast…` | New: a mean of over 94 | Those seeds gave 104 to 124. Surges of one seed are alike, so chance is not ruled out, but is unlikely |
| `linkageAcrossCopiesOfAMessage` | 64 destinations, not 24 | The same assertions on a likelier case. Its scenario had lost its control, and now has one: with no planted fault it breaks nothing |
| `LastingOverloadTest`, `SpareFolderTest`, `SlowClientRouterTest`, `ClocksGoBackTest`, `HotKeyLoadTest` | Marks removed, helpers drawn out | As strict |
| `aHostileHostCannotHastenARemoval` | Looks for a roster anywhere in the request to catch up | As strict: that request now has a permit in its place |
| `PacingTest`, three turns a second | Is given the lag, and not a flag | Stricter: 333 ms to catch up with, where it had 500 |
| `StarvedRestartTest` | Five warm-ups, not one | Stricter |
| `PlaceRenewalTest`, `RoleTest`, `RollbackTest`, `StubTunnels`, the script for the pages | Helpers, a name, a comment, and how a position is printed | As strict |
