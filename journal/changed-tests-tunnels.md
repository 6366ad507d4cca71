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
| the lab's hot routers have `--max-guards 20` | They had up to 16 with no option | The same load as before, but no scenario judges the default. That [hid a collapse](bug-collapse-on-narrow-gateways.md), which `GuardSetTest` now covers |
| `PathAttackTest` | Unchanged | Its limit of 8% holds |

The replacement in `CollapseCheck` is the second reader's own, and [a third has read it](changed-tests-second-reading.md). `CheckerTest` has a case on each side of it.
