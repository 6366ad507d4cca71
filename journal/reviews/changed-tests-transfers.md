# Changed tests of transfers and places, checked by someone else

2027-01-06. The changes that came with [the admission of long messages](../bugs/crowd-transfers-time-out.md) and with [taking growth back](../bugs/places-taken-without-notice.md).
`send` now refuses a long message for which `hasRoom()` is true, so a test that fills a line has to ask `hasRoomFor(size)`. Each was checked for passing only because its load is now held back.

| test | change | verdict |
| --- | --- | --- |
| `TransferTest` | Asks by size | As strict: it still requires half of the line |
| `BystanderTest` | Asks by size | As strict today: 162 long messages arrive, and 161 did before. Nothing required that, and now over 100 must |
| `StuckTunnelTest` | Asked by size | **Weaker, and restored.** It would have passed with its load held back, and did not need the change |
| `OverloadTest` | The crowd asks by size. Two marks removed | As strict, with the same limits. Unchanged, a refused stream would have stayed open and silenced its sender. The crowd must still get messages through in two of the cases |
| The lab's `Sender` | Asks by size | As strict: it waits as the application socket does, and a message that finds no room in a minute counts as failed |
| `PlaceRenewalTest.norIsItEndedBeforeItsNotice…` | Required the bound to hold, and no longer that a quarter of the flood be ended | **Weaker, and restored.** It would have passed if the flood had not grown. It now requires growth, and that no stream be ended. A second case, whose flood cannot be shrunk, has the old assertion |
| `PlaceRenewalTest.norAfterItHasGrownItself`, `norWhenItHasJustGrownALittle` | None | **Weaker, and restored.** They no longer reached eviction: with its order removed both used to fail, and both passed. Each has a second case, which fails again |
| `FairPoolTest` | `largest` for `hasFullShare`, which has gone | As strict |
| `SharedMemoryTest`, `TransferPacingTest`, and the fakes of `Stream` | A mark removed, cases added, a method renamed | As strict |
| `SpliceTest` | A new case | It fails without its cure, without the limit of one short frame alone, and without the wake-up after a receipt alone |
