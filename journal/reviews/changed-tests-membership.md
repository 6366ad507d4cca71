# Tests changed with the redesign of membership

| test | change | why |
| --- | --- | --- |
| `lab.sim.NetworkTest` | Its plan has `floodfill_share=0.001` in place of 0 | Both used to mean four floodfills, and 0 now means none. The plan is the same as before |
| `SimulationTest` | Passes the line's role to `RouterInstance.config` | The signature changed |
| `SecondRoleTest.norJustAfterwardsWithOtherCards` | The second router is given the first one's witnesses, and the test must pass | The cure is in the driver, and `core` has no kernel. The old steps stay, still expected to fail, as `norOnAMachineThatKeepsNothingBetweenRuns`. `ClientRouterTest.norThatOfTheProgramsNextRun` tests the cure itself |
| `HiddenServerTest.andWhenOneFloodfillIsLeft`, `GuardSetTest.cardsOfDeadRelaysDoNotLeaveItOnlyTheLowestTwo` | No longer expected to fail | Fixed |
