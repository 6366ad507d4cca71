# Tests changed with the bridges' recovery and the routers' upkeep

| test | change | why |
| --- | --- | --- |
| `SlowLineTest.alsoIfARoundTripTakesOverThreeSeconds` | No longer expected to fail | [Fixed](../bugs/line-too-slow-to-join.md) |
| The promise checker's fault `reset-connections` | It still resets three times. If that found no connection, it goes on until it finds one, for up to 59 tries | A round that fell within `kill-all-bridges` found nothing to reset, blamed the kernel, and ended the run with no verdict. No round is shorter than before |
| `VirtualBridges` (fixture) | A dial that was reset or closed no longer reaches the bridge | A real one does not |
