# The changed tests of links and relays, checked by a second reader

| test | change | verdict |
| --- | --- | --- |
| `SquatterTest` | Three removed, and one now asserts a refusal | They judged keepalives and the taking back of idle tunnels, which are gone. An honest idle tunnel must still stay in service. That a squatted relay stays full is [a recorded cost](../bugs/sum-of-bounds.md) |
| `JammedTunnelTest` | Four removed, and two now assert a refusal | Keepalives and abandoned tunnels are gone. The two still demand every cell, one after 500 s instead of 115 |
| `TunnelAdmissionTest` | One removed | It judged the second pool |
| `QueueMemoryLimitTest`, now `HopMemoryTest` | No tunnel may be ended, and what is held has a bound | Stricter |
| `InstructionTableTest` | The 257th waiting datagram is no error | That was the bug. `StrangersLoadTest` has the bound on a hostile owner |
| `PacingTest` | Its routers have a larger heap | The assertions are the same, and are about pacing |
| `AttackTest.linksThatAcknowledgeNothing…` | Its bound rose from 49,152 frames to 88,000 | **It could no longer fail**, since it sent 51,200. It now sends 176,000 and allows 44,000 |
| `AttackTest`, two others | Sizes come from `MemoryPlan` | As strict |
| `TunnelVectorsTest` | One keepalive instead of two | The other is gone |
| `PlantedFaultsTest` | One rewritten constant instead of two | The compiler had folded the second, which no longer occurs. The fault must still be caught |
| `StrangersLoadTest` | 10 closed links instead of 500 | Stricter |
| `HonestCellsTest`, `SilencingTest` | Only the texts of failures | As strict. The stranger's gateway still gets its answers |
| `OverloadTest`, `HonestCellsTest`, with the cures for surges and shared subnets | One mark of an expected failure removed from each, and tests added | As strict. No limit, workload or seed changed |
| The lab's admission check | None | It reads the relay's ledger, which [missed some drops](../bugs/endpoint-drops-reserved-datagrams.md) |

The second reader changed one more. `OverloadTest.aCrowdThatSendsAllAtOnce…` is expected to fail, and passed by chance: 17 to 114 messages on six draws, against a limit of 113. It now asks the same of that surge and of two more.
