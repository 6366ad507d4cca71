# One class decides what is believed of the table

**The problem.** Five classes each decided whether to believe a peer about the floodfills, and each kept its own kind of tally: `InitialSync` with `TableVotes`, `TableConfirmation`, `GossipVerifier`, `UnconfirmedFloodfills` and,
through its cross-check, `TableMonitor`. Each had been added for one attack. Each also made its own calls, so 26 of the package's 39 classes were in one cycle, and a change to the messages would have touched all five.

## The options

| option | verdict |
| --- | --- |
| One signed directory | Rejected before this work. It needs consensus, and fixed roles break promise 4 in small networks |
| One running score for each entry, and one threshold | On paper only. The thresholds differ for a reason. A start must finish with three cards of which one is dead, so it needs two votes. Gossip draws new peers every round, so two of three would sooner or later be two liars. And a score that adds up over time can be filled by any three hostile subnets |
| **One tally and one judge, with the thresholds side by side, and askers that decide nothing** | Built |

`TableVotes` is the only tally: what each subnet holds in each bucket. `TableJudge` has every threshold, and a stage in place of four flags in three classes. Its only traffic is the pings of `FailureDetector`. `InitialSync`, `QuorumReads` and
`TableMonitor` only choose whom to ask. Every answer reaches the judge as a `Report` of whole buckets, so [gossip by ids](gossip-by-ids.md) is compression below it, and changed no rule.

`LayeringTest` keeps the eight subpackages one-way, and lets only the judge, its failure detector and a floodfill's own `LocalRouterInfo` change the table. No test looks for cycles within a subpackage.

## What changed in behaviour

- "Lacks it" now always means that no entry has the same key and endpoint. Gossip used to go by the key alone.
- An entry of the first table keeps the votes that admitted it, so it needs one further subnet to lead by three. The old count began again from one, which the protocol's page did not say.
- How far a table was behind is the size of what the verifiers agreed on, and no longer the smallest of the three differences.

## Size

| `netdb.membership` | lines | without imports, comments and blanks |
| --- | --- | --- |
| `179b17f6` | 5,159 | 3,414 |
| just before this change, with the cures for joining and promotion by size | 5,286 | 3,500 |
| just after it | 5,289 | 3,420 |
| with gossip by ids | 5,815 | 3,781 |

**The aim was a smaller package, and that was missed.** The redesign itself saved 80 lines of code, which the subpackages' imports took back. No rule could be deleted, since each still has its attack.

Every attack's test passed. `AccompliceTest` named a class that is gone, and [was rewritten](../reviews/changed-tests-membership.md). The new order of random draws showed [an old bug](../bugs/slow-link-hides-a-stall.md).
