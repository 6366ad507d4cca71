# Tests changed with the redesign of membership

| test | change | why |
| --- | --- | --- |
| `lab.sim.NetworkTest` | Its plan has `floodfill_share=0.001` in place of 0 | Both used to mean four floodfills, and 0 now means none. The plan is the same as before |
| `SimulationTest` | Passes the line's role to `RouterInstance.config` | The signature changed |
| `SecondRoleTest.norJustAfterwardsWithOtherCards` | The second router is given the first one's witnesses, and the test must pass | The cure is in the driver, and `core` has no kernel. The old steps stay, still expected to fail, as `norOnAMachineThatKeepsNothingBetweenRuns`. `ClientRouterTest.norThatOfTheProgramsNextRun` tests the cure itself |
| `HiddenServerTest.andWhenOneFloodfillIsLeft`, `GuardSetTest.cardsOfDeadRelaysDoNotLeaveItOnlyTheLowestTwo` | No longer expected to fail | Fixed |
| `RelayRolesTest.inALargeNetworkRolesDoNotDependOnWhichRelaysAreKnown` | Expects 667 ± 60 far ends of 2,000, in place of 500 ± 60 | Far ends are a third |
| `SafeRouteTest.aDeskDoesNotGoBackToAGuardThatMayHaveBecomeOne`, `aDeskStopsProbingAGuardThatMayHaveBecomeAFarEnd` | The guard in question has rank 6, in place of 7 and 8. In the second it is still dead, among eight live relays | Those two lie at 0.725, which is now above the usual bound. The desk no longer dials them at all, so the tests' first step did not happen |
| `SourceAddressTest.norDoesOneThatIsItsContactCard`, `ProxiedRpcTest` | The cards start at the third floodfill | The first three lie at 0.725, 0.725 and 0.927, and are now all far ends, so the source rightly calls nobody. The new three are again two low ones and a far end |
| `AccompliceTest` | Counts the same votes in `TableVotes`, and compares their lead with `TableJudge.LEAD_TO_COUNT` | `UnconfirmedFloodfills` is gone. `InventedRelaysTest.thoseThatTwoAgreeOnDoNotMoveTheSizeOfTheNetwork` tests the rule in a whole router, unchanged |
| `MembershipVectorsTest` | New vectors for ids, and the old question and answer are one and two bytes longer | The wire format changed |
| `ReachabilityCheckTest`, `OverlappingListsTest`, `MemoryPlanTest`, `LayeringTest` | A lambda in place of a number, a constant's and a class's new names, and the new packages | Only names and signatures changed. Several tests moved into subpackages with their classes |
| `SimulationTest.everyScenarioKeepsThePromises` | No longer runs the new `devices`, which moved to `scenarios/cost/` | That scenario sends no messages, on purpose, and the test needs some. `eachKindOfRouterRunsWithNoConfiguredFloodfillAndHasItsCostReported` runs it with traffic, and checks every promise |
| `FewRelaysTest.aRestartedDestinationIsReachedInTime` | The first message may fail, once and only with `peer_restarted`. A second must then be delivered, within the same 45 s of the restart | It failed on six of eight seeds before these changes, and on seven after. A lookup may return the old run's lease set for 30 s (promise 3), and a message that was sent to that run must fail and not be repeated (promise 1). Promise 4 is about a probe that is repeated. **This accepts one outcome that the old test did not, so it needs a second reader** |

## The guards of a new network

`HerdingTest`'s helper that fills a relay moved to `Machine.fillWithTunnels`, unchanged, so that `FirstClientsTest` can use it. In scenarios with sleepers, connected clients start with the other routers again, which is harder.
