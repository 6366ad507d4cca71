# Tests that changed with the congestion controller and the room for crowds

## [Room for crowds](../decisions/room-for-crowds.md)

| test | change | why |
| --- | --- | --- |
| `FakeNetwork`, and the tests of `core.stream` that name a plan | `MemoryPlan.BASE` in place of `SHIPPED` | It is the plan that they had. With the new one their floods would not fill the places |
| `RoleTest.aNumberOfAddressesThatTheHeapCannotHoldIsRefused` | The same | The same heap, and the same limit |
| `MemoryPlanTest` | Reads the heap's new option. Adds up the shares of 128 heaps, and not of one | Stricter |
| `SharedMemoryTest.thePartsFitInWhatThePlanLeavesThem` | Both plans | Stricter |
| `SharedMemoryTest.anAddressHasAsManyStreamsInItsPartAsInTheCommonPool` | Holds for the base plan only | With the shipped one a part has half as many as the pool. `PopularAddressTest` asks 25,000 of both |
