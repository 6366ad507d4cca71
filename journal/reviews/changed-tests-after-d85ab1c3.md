# Changed tests after d85ab1c3

A model that wrote none of them read the changes up to 50f95077. Nothing was run. Cases that were only added were not judged.

## Weaker

| change | judgement |
| --- | --- |
| `StrandedRouterIT.oneWithNoDestination…` | **Weaker in its limit and its workload,** since it lost its mark of expected failure. The edition had to be there 20 s after joining, and now has three minutes. The router also starts only once every floodfill has the edition, so no case has it ask one that lags. It gains a check that the tunnels go. The 20 s should come back |
| `HandlersIT`'s two cases of order, and `ModelRouter` | **Narrower.** Their streams are now marked `in_series`, and only such streams wait for each other. For a sender on the bare socket, in Java or on the web, a later stream can again pass a waiting message. So can a request. The guide's sentence was narrowed to match, to close [the two bots' bug](../bugs/two-bots-wait-for-each-other.md). That is weaker than d85ab1c3, and no weaker than b664abbb. The entry states the cost |
| `GrantsTest.aQueueCounts…`, replaced by its opposite | **A guard has gone.** At 80% busy with a queue, streams had to be paused, and now must not be. The new case is as exact, and a rehearsal supports it. But the old one stood for a real squeeze, and no unit test now does. Only a real run of the hot address can show that nothing is lost. Since then, `unlessItIsFullInEveryOtherSecond` stands for that squeeze, and fails if one second of spare time releases the streams |
| The newsroom's `Judge` | **Weaker by one case,** added after seed 8673 failed. "The order of the replies" is excused if a reply was not sealed to the next one's author. The warning is then true, and a new test demands it. As with the older excuses, one such pair excuses that warning for the whole thread |
| `FullHostsTest.restartAllAndAwaitTwo` | **Weaker for `norDoesMailThatOneHasRefused…`,** which passed before. It demanded that two hosts catch up. Now one and an arbiter will do, and nothing after that asks for more. It should keep the old wait, and now has it again. The case that lost its mark makes up for it: it reads all 61 messages, and waits for all three |
| `FullCoresTest` | **Looser limits, which follow the new rule.** The longest rest is 200 ms, for 100. A router is quiet at 5 packets a second, for 20, and at 20 it now rests longest. The other cases have 160 packets, for 100, to keep their figures. The slow fade is shown at 5% idle, for 20%. `longWaitsCauseNoRest…` is stricter. It is no fault test |
| The mail model's `judge.py` and `world.py` | **Looser in two ways.** Any ack may be answered `unfound`, and nothing checks that a host was unheard. And three stories in ten draw acks beyond a stream's end, which excuse the loss of all that hosts have held up to that `seq`, shown or not. Nothing checks what those must cover or spare. The new draw also changes every seed's story. It is stricter in order behind an ack, and has six more mutations |
| The store's `HostMachine` | **Slightly narrower.** Every story now allows arbiters. A newsroom's hosts do not, so this search no longer has their policy. That matters only when a host lacks room |

## The ack beyond a stream's end

[That bug](../bugs/ack-beyond-the-end-leaves-stored-mail.md) was closed by changing a sentence, and not the code.

**It is weaker than d85ab1c3, by the letter.** "Covers what is stored, shown or not" became "covers all that this router has shown of it since its start". Whether other stored mail is covered is now left open.

**It is stricter than b664abbb.** That page said "Acknowledge only what some connection was shown", and warned that such an ack could cover the next 6 s of mail. It promised nothing about what must be covered.
The page has that rule again, and keeps "nothing that is stored after its reply". `Acks.mostShown` is the same in both.

The reader would leave it closed. The old sentence could be made true only by erasing confirmed mail that nobody has read. Two tests hold the code to sparing it. But it is an exception to the rule that no sentence gets weaker to close a bug, and should be counted as one.

## As strict, or stricter

| change | judgement |
| --- | --- |
| `CensusTest` | **Changed behaviour,** about as strict. After a large loss a table had to be steady in 45 s, and now must not be for ten minutes. The moment of that change is held to 45 s and two rounds, for three rounds. A new case keeps the old timing for floodfills that return. A ping to an offline address meanwhile says `timeout`, as [the entry](../bugs/not-found-in-a-partition.md) states |
| `FalseDenialTest` | Stricter. The same case loses its mark, and a longer cut is expected to fail |
| `DeadHotKeyTest` | Stricter: 1.5 requests for a lookup, for 2.8 |
| `RollbackTest.soIsASnapshot…` | As strict in sum. It passes with a boot memory, which is an easier story. The old one is `orIfItWasNot`, and still fails. The other cases that open a mailbox now have that memory too |
| `HostedStorageTest.norForTheLabels…` | As strict in sum. It passes with acknowledged answers, which is an easier story, and checks every use. The old one is kept, and still fails |
| `HostedMailTest.newMailGoesBehind…` | The same assertion, with a **changed timing.** The test stored by a stale clock, so it was wrong |
| `SendsAndRequestsIT` | Stricter. Two expected failures are replaced by exact cases in both libraries. A keyed message to an address is still expected to fail. The reopened mailbox names `one_copy` only after a refusal, which is now checked too |
| `HandlersIT`'s cases of asking back | Stricter: both libraries, and no mark |
| `RandomFaultsIT` | Stricter: it judges withdrawals. `ModelRouter` takes the peer from a stream's first send |
| `SpliceTest`, `UnixSocketWritesTest`, `MailModel`, `SharedCoresTest` | Stricter: a mark has gone, or there are more cases or assertions |
| The store's `Judge` | Stricter: it checks the old pairs, and those with an arbiter |
| `seats.pml` | The same without `ARBITERS` |
| `WriterTest.firstFingerprintIn` | As strict. It reads the disk's state before the first commit, and no longer after it |
| The simulator's `Processor` | As strict. Routers are told the run queue, as the daemon's are. Their work is slowed as before |
| `BenchHarness` | Stricter: unlisted routers now run as such. The bench's processes also hold the compiler back, as the daemon does, so older figures are of another setting |
| Fixtures, puppets, `scripts/lint`, and calls with new arguments | No assertion changes |
