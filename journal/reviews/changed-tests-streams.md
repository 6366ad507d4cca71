# Changed tests of streams, checked by someone else

2027-01-05. The changes since `557cbaf4`, and to the review's tests since `ea3bae61`.

| test | change | verdict |
| --- | --- | --- |
| `IdleStreamsTest` | Rewritten: 5,600 streams and not 65,536, which no longer fit | Stricter: the newcomer has 5 s and not 60. Its two squatters are each one address; a case with many [was added, and fails](../bugs/flood-ends-paused-streams.md) |
| `NeighboursTest` | Allows a shared `FairPool` and `SharedBuffer` | **Weaker, and the leak is real.** It cannot be restored while the pools are shared. `SharedMemoryTest` now measures what they give away: [mended for two addresses, open for three](../bugs/shared-memory-links-destinations.md) |
| `MemoryPlanTest` | Replay caches left the sum of fixed tables | As strict: they have a share of their own, which the sum of shares counts and `HandshakeMemoryTest` checks |
| `StreamMemoryTest` | Runs alone, and has one more case | As strict. It [missed the records of short messages](../bugs/settled-fragments-not-weighed.md), and now has them |
| `SettledMessagesTest` | Runs alone | As strict |
| `LookupFloodTest`, `MixedPreKeyIdsTest`, `ReplayingGatewayTest` | None | As strict |
| `HoardingTest`, `EndedStreamFloodTest`, `ReceiptSizeTest`, `ReceiveBufferTest` | New cases, constructors and compiler warnings | As strict |
| `DuplicateKeysTest` | A new case was dropped, since it passed without its cure | Replaced by one that fails without it |

The changes since `550eb3a8`:

| test | change | verdict |
| --- | --- | --- |
| `PowDifficultyTest`, `GarlicVectorsTest`, `ReceiveBufferTest`, `HostilePeer` | Constructors, and `work` has moved | As strict |
| `ReceiptSizeTest` | A whole `StreamMemory` for an empty pool | As strict: that case adds no fragment |
| `CrowdTest`, `NegativeCacheTest` | Helpers, shared with new cases | As strict: the old cases do what they did |
| `FullGatewaysTest`, `HoardingTest`, `IdleStreamsTest`, `NewStreamFloodTest` | Marks removed, cases added | As strict |
| `StandInCrypto` | Stamps by subtraction | **Easier than the real hash**, and [mended](../bugs/stand-in-stamps-too-easy.md) |
