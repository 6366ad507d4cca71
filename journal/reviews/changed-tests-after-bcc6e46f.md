# Changed tests after bcc6e46f

A model that wrote none of them read the changes up to 194f23e4. Nothing was run for this. Cases that were only added were not judged. [Its own changes](checks-restored.md) are not judged here either.

## Weaker

| change | judgement |
| --- | --- |
| `RoundTripsTest` | **A limit was raised after a failure,** from 1,300 to 1,350 ms. The old one was wrong: two trips of up to 600 ms, and an eighth of that for a turn in `WriteCombiner`, make 1,350. A new bound on the mean, 1,150, would catch a second round trip in a few writes too. Accepted, as about as strict |
| `ReceiveWindowTest.anUploadHasCredit…`, replaced by its opposite | **Weaker in speed, and stricter in what a caller can learn.** The rule is that of `b664abbb` again, and [the entry](../bugs/opening-credit-shows-other-uploads.md) has the cost. Accepted |
| `InvitedReadersTest` | **Slightly wider.** It compares codes, and `timeout` is also that of `NO_RECORD`. For ten minutes after a site turns private, a stranger now gets that. The socket's page says so |
| `MailModel.mayBeLone` | **Looser for withdrawn copies:** one that was shown may be renamed or replaced. No earlier story withdraws anything, so no case that was judged is let off. The model gains three rules |
| `UnlistedOutageTest` | **Weaker, and changed after it failed.** It demanded that some denial had been judged. With ten minutes of doubt its run has none, so it demands messages that met a dead router. A wrong denial would still fail it, as long as denials are recorded, and only `PlantedFaultsTest` now shows that they are. Accepted |
| `GroupsTest`'s expected failure | Renamed, with the same steps. It still fails, and now stands for the narrower bug that is left |
| `LongMessageTest`'s allowance, replaced by its opposite | **Weaker in speed:** a quarter of a mebibyte is accepted before the first answer, for a whole one. The larger allowance was taken back because it failed uploads. The new bounds are as exact. Accepted |
| `OptimisingCompilerTest.alsoAfterAnUpgrade…` | **Its set-up was changed after it failed.** The subject now opens its log before Java is moved, as a router has. The assertions are unchanged. A router that first needs some other part of the JDK after the move is not tested |

## As strict, or stricter

| change | judgement |
| --- | --- |
| `FalseDenialTest`, `OpenBugsTest` | Stricter: two expected failures must now pass, and a longer loss is expected to fail. The search's runs are shorter than ten minutes, so its `absence` can no longer show that rest |
| `JunkTest` | As strict. It asks about each key where it asked about the store, and has a new case |
| `GrantsTest`, `NewsroomSearchTest` | Stricter: a mark has gone from each |
| `ReadingTest.twoRunsThatDraw…`, moved to `HostedStorageTest` | Stricter: it must pass, on real hosts, with eight seeds and in both orders |
| `FullCoresTest`, `SharedCoresTest`, `RunQueueMeterTest` | The rule that they tested was taken back, and with it the looser limits. The deleted cases name only what has gone |
| `MailSearchTest`'s search | It always has senders that withdraw, so a seed on its command line tells another story than it did. The seeds in its tests are unchanged |
| `GrantsTest.notEvenAnEnd` | Changed behaviour, and stricter: nothing is sent to a closed peer, and the end must arrive afterwards |
| `SendsAndRequestsIT` | Stricter: an expected failure must now pass in both libraries. The deleted case asserted its opposite. A failed answer is newly expected to fail |
| `RandomFaultsIT`, `ModelRouter` | The old runs keep their draws and their judge. New ones have senders with no series, whose streams may pass each other, as the guide says |
| The harness's `audit/tunnel.py` | It takes any answer above the refusals for an acceptance, and not only the two that exist. Such a tunnel is then held to promise 5, so that excuses nothing |
| `web/test/public.js` | Stricter: the wait is followed to its end |
| `BurstsTest.alsoOneThatJustCounts…` | Stricter: its mark has gone |
| `RemainingNamesTest` | Stricter: thirteen more names |
| `WithdrawalsTest`, a stream that begins with a repeat | Changed behaviour. The repeat had to be erased at once, and now once it has been read. The order is asserted as before, and in a second case |
| `seats.pml` | The same without `ARBITERS` |
| `CrowdShareTest`, and the fixtures of mail, the chat and the page | New arguments and faults. No assertion changes |

## Replacements of testers' scripts

| script | judgement |
| --- | --- |
| `page-cannot-resend-a-deleted-tip` | As strict. Its host now reboots, which is needed for the same scene. It was not run on the code that had the bug |
| `bot-hoards-answers-without-bound` | The same limit on the peak of memory, and it now demands the other asker's answer. **Its asker takes its answers,** where the old one did not. `HandlersIT` has that case, and the changelog the cost |

## Mail's last three changes

They came after the commit of the last check, so the same model read them for any way to erase or skip confirmed mail. It found none. It ran nothing.

| change | why it seems safe |
| --- | --- |
| 92a79118, a host that is catching up counts as the third | Two must still serve, and the third must have a used disk and its seat. A confirmed skip is then unheard only if one of its holders lies and the other has an old disk. Catching up would not have brought it back either |
| 1969280e, a repeat that withdraws others is stored | It only stores more, and erases later |
| d9ff2937, a pushed letter waits behind one of the same second | It only holds more letters back. Reading cannot rule out that it holds one for too long |
