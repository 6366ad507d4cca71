# The checkers that changed with `--abandon` and `--force`

These were read by someone who wrote none of them, and none of those fixes.

| test or rule | change | verdict |
| --- | --- | --- |
| the newsroom's `Judge`, `RECOVERY` | After the faults it wants two receipts, or one if the newest roster names one host | **Right, and hides no bug.** It is looser only where a second receipt cannot exist. Seeds 9601059 and 9601432 were replayed: in both, the network's clock is weeks behind, `publish` advises removing the hosts that seem to be added in the future, and the administrator does so without adding others. The source is told that it has one receipt. The count is of the signed roster, so no host's fault can lower it |
| `SimAdministrator` | `--force` if a host is hostile, and otherwise the new `--abandon` | **As strict.** With a hostile host it does what it did. Without one it takes a path that can refuse, and the newsroom must still recover |
| `PublicationTest`, `SpareFolderTest` | `true` and `false` became a `Waiver` | As strict |
| the story `abandoned_hosts_come_back` | It starts only the old hosts again | A mistake in the story, which started the new ones twice |

**What the search did not check.** The judge excused the loss of a removed host's mail after any `--abandon`. It now does so only for a host that had not answered that `publish` when a roster without it was sent (`AbandonedHosts`).
If `--abandon` is made to drop hosts that answer, the story `abandonDoesNotDropAHostThatAnswersWithTheLastCopyOfATip` breaks `REPLACEABLE`. The search still removes one host at a time, so
[two running hosts that are dropped at once](../bugs/abandon-drops-two-live-hosts.md) are left to `PublicationTest` and the stories on real processes.
