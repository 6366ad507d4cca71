# The tests that changed after f14d457b

A model that wrote none of the changes read them at fce691a2. For each it asked whether the old test was wrong, and whether the new one is as strict. Verdicts are by reading, unless a run is named. Its runs were in the simulator, at 1789d1f4 or fce691a2.

No claim was dropped. `MailModel`, `DrawnMailStory`, the store's judge and all of `verify/` are unchanged.

## The changes

| change | verdict |
| --- | --- |
| `MailSearchTest`: the expected failure became `wholeStoriesThatOnceFailed` | Stricter. All eight seeds were run with the mail code of f14d457b, and fail there. The two of [the nine](../bugs/nine-mail-stories-fail.md) that it leaves out, 315532 and 318858, were run and pass. Seed 304119 now passes without its cure too, so only its fixed story guards that |
| The newsroom's judge allows "Another copy of the folder has signed since" | The old judge was wrong. In seed 6303901, as run, the spare published 7 days and the main folder then chose 16 unawares, which the protocol says is refused. The exception rests on the story's own record, and ends once the folder has that renewal. It does not ask whether the spare's renewal should have been given out. `SpareFolderTest` does: with that guard taken out of `Union`, at least two of its tests fail |
| `aDeskReadsAfterTwoHostsHaveGoneBackToBeforeTheThirdWasReplaced`: hosts 13 and 14 became 9 and 10 | Right. Among four hosts both pairs mean hosts 2 and 3. Among three, the old pair hit the new host, which has no disk from before the replacement |
| `SpoolTest`: 256 KiB is taken off before the bound | As tight as before, and it now requires that room. The old bound forbade [the cure](../bugs/spool-locks-mail-on-a-full-disk.md) |
| `SpareFolderTest`: a second note | As strict: the list is still exact |
| `norByWithholdingThatACopyIsDetachedHaveAnOldAckNameIt`, `aHostThatTwoOldDisksForgotMakesNoReadUntilAllHaveCaughtUp` | Their steps and assertions moved into shared methods, and are the same |
| `SeatTest.serving`, `TunnelAdmissionTest`, `MailboxBindingTest`, `SimLoop` | They only add assertions, cases, or hooks that are off by default |
| `SlowRoutersTest`: a draft's case of 2 s failed | It is kept, in the expected failure of [an open bug](../bugs/sudden-delay-times-out-messages.md). That stops at its first failing delay, so only 1.3 s guards the cure |

Seven of the new expected failures were run without their marks: that one, and the six in `lab` at 1789d1f4. Each fails at its final check, and none in its setup.

## Whether a fix is left

No new entry shows that none is possible, so all stay open. None of these ideas was built.

| bug | left to try |
| --- | --- |
| [A liar splits an election](../bugs/liar-splits-an-election.md) | The entry's own: write a note at once, and erase only when three hosts have answered |
| [A lone letter escapes its ack](../bugs/lone-letter-escapes-its-ack.md) | An ack that finds neither its letter nor an erasure asks for all three hosts only while one says that it is full |
| [A false gap](../bugs/false-gap-after-acked-letter.md) | The entry's own: keep the notes for longer. That costs room, and no answer |
| [A label changes](../bugs/label-changes-between-connections.md) | Record that the stream was shown under a label of the router's, and keep that label |
| [Acknowledged text stays](../bugs/acked-text-stays-in-the-file.md) | Read the rest of the file in the background after a start, which bounds the time. An index of keys would end it |
| [Moved mail is unseen](../bugs/moved-mail-unseen-by-connected-reader.md), [a narrow line](../bugs/narrow-line-resets-parallel-downloads.md) | Each entry's own. The second has no test yet |
| [Seed 444333](../bugs/letter-comes-again-at-full-hosts.md) | It passes with the mail code of f14d457b, and also with only the lone letter's wait taken out. That may be timing, but is the place to start |
| [A fast clock moves a break](../bugs/fast-clock-moves-a-break.md) | The entry's own: date it again by the monotonic clock |
| [A split group](../bugs/split-group-gives-no-warning.md) | Agreed that its first two ways have no fix. The third has one, a new field. It was right to take back the attempt without it |

## The changes to mail and the store

They were read for ways to lose data. One cure made a fault worse: [a liar beside a full host now hides a confirmed letter from every reader](../bugs/liar-and-full-host-hide-a-letter.md).
Nothing was found in the announced floor, resumed moves, the erasure of a repeat's text, the spool's witness or the view's file.
