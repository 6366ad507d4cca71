# The tests of tunnels and guards that changed after `557cbaf4`

Read by someone who wrote neither the tests nor the fixes.

| test or rule | change | verdict |
| --- | --- | --- |
| `GuardSetTest`, a fifth guard when four refuse | It now requires that a source draws none, and any other router two | Judges a rule that is gone, and is stricter |
| `FailoverTest`, suspicion in an idle tunnel | One try at each of the three hops, and not the better of two at the far end. The same 700 ms | Stricter |
| `StuckTunnelTest`, `DeadHotKeyTest` | They inspect the pool that now sends and looks up. The same limits | As strict |
| `CheckerTest.catchesWrongHandovers` | Its five messages fail with `stream_closed`, and not `timeout` | As strict: it judges handovers, which do not depend on the reason |
| `CollapseCheck`, withheld acknowledgements | Not counted as timeouts | Sound: the stream was delivered, and the application kept the receipt back |
| `CollapseCheck`, an end that was never ready | Skipped | **An excuse, for the target.** It went by the outcome, so a newcomer that failed to join was hidden, and `formation` does not judge newcomers. Replaced by a rule that reads only the faults: the ends joined different networks. A sender that was never ready is still skipped, since the daemon opens no such destination |
| the lab's hot routers have `--max-guards 20` | They had up to 16 with no option | The same load as before, but no scenario judges the default. That [hid a collapse](../bugs/collapse-on-narrow-gateways.md), which `GuardSetTest` now covers |
| `PathAttackTest` | Unchanged | Its limit of 8% holds |

The replacement in `CollapseCheck` is the second reader's own, and [a third has read it](changed-tests-second-reading.md). `CheckerTest` has a case on each side of it.

## After `550eb3a8`

| test or rule | change | verdict |
| --- | --- | --- |
| `BuildPriorityTest` | Removed with its class | **The rule was needed.** [Both are restored](../bugs/first-tunnels-lost-priority.md), with a test of the harm |
| `stream.CongestionTest`, jitter | The limit of 2% resent is on the mean of eight transfers | Weaker for one transfer, which may now resend more if the others resend less. But the old limit failed a correct router on 1.5% of seeds, and a fault that resends over 2% is now caught more surely. The 6 s still hold for each. Accepted |
| `letter-cost` fuzzer | Jazzer's hook on regular expressions is off | As strict: the same limits, without the hook's own allocations. The fuzzer loses that hook's hints in this one target |
| `QueueReportsTest`, `CongestedRequestsTest`, `LongLinesTest` | Helpers moved or widened for a new case each | The old cases ask the same |
| `HeapTrimmerTest` | Runs at 80 MB a second as well as 100 | Stricter |

The reader of those changed two more, which [a third has read](changed-tests-second-reading.md#the-last-changes-after-550eb3a8).

| test | change |
| --- | --- |
| `PlantedFaultsTest.linkageAcrossCopiesOfAMessage` | 64 destinations, and not 24. It needs a tunnel that ends at another's first hop, and the 24 drew none. The same assertions |
| `OverloadTest.aCrowdThatSendsAllAtOnce…` | It passed by chance. The same limit on twenty surges, marked as [an open bug](../bugs/surge-onset-delays.md), and a second test on the mean of six |
