# Changed tests after bcc6e46f

A model that wrote none of them read the changes up to 1ab3982d. Nothing was run for this. Cases that were only added were not judged. [Its own changes](checks-restored.md) are not judged here either.

## Weaker

| change | judgement |
| --- | --- |
| `RoundTripsTest` | **A limit was raised after a failure,** from 1,300 to 1,350 ms. The old one was wrong: two trips of up to 600 ms, and an eighth of that for a turn in `WriteCombiner`, make 1,350. A new bound on the mean, 1,150, would catch a second round trip in a few writes too. Accepted, as about as strict |
| `ReceiveWindowTest.anUploadHasCredit…`, replaced by its opposite | **Weaker in speed, and stricter in what a caller can learn.** The rule is that of `b664abbb` again, and [the entry](../bugs/opening-credit-shows-other-uploads.md) has the cost. Accepted |
| `InvitedReadersTest` | **Slightly wider.** It compares codes, and `timeout` is also that of `NO_RECORD`. For ten minutes after a site turns private, a stranger now gets that. The socket's page says so |
| `MailModel.mayBeLone` | **Looser for withdrawn copies:** one that was shown may be renamed or replaced. No earlier story withdraws anything, so no case that was judged is let off. The model gains three rules |

## As strict, or stricter

| change | judgement |
| --- | --- |
| `FalseDenialTest`, `OpenBugsTest` | Stricter: two expected failures must now pass, and a longer loss is expected to fail. The search's runs are shorter than ten minutes, so its `absence` can no longer show that rest |
| `JunkTest` | As strict. It asks about each key where it asked about the store, and has a new case |
| `GrantsTest`, `NewsroomSearchTest` | Stricter: a mark has gone from each |
| `ReadingTest.twoRunsThatDraw…`, moved to `HostedStorageTest` | Stricter: it must pass, on real hosts, with eight seeds and in both orders |
| `FullCoresTest`, `SharedCoresTest`, `RunQueueMeterTest` | The rule that they tested was taken back, and with it the looser limits. The deleted cases name only what has gone |
| `MailSearchTest`'s search | It always has senders that withdraw, so a seed on its command line tells another story than it did. The seeds in its tests are unchanged |
| `CrowdShareTest`, and the fixtures of mail | New arguments and faults. No assertion changes |

## Replacements of testers' scripts

| script | judgement |
| --- | --- |
| `page-cannot-resend-a-deleted-tip` | As strict. Its host now reboots, which is needed for the same scene. It was not run on the code that had the bug |
| `bot-hoards-answers-without-bound` | The same limit on the peak of memory, and it now demands the other asker's answer. **Its asker takes its answers,** where the old one did not. `HandlersIT` has that case, and the changelog the cost |
