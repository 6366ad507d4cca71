# After a double fault, a superseded machine can split the group without a warning

    Findings: K36, C1
    Status: no fix is possible
    Test: StoreSearchTest.aReaderOfTwoMachinesThatHaveNotHeardOfTheirTwinsIsWarned (expected to fail), whenItsHalvesHaveMetAReaderIsToldOfABreakSinceTheOlderOneConfirmed
    Found by: a model reading the documents, at bac96f4a

The model and the store's judge claimed nothing after a double fault once any seat had had two machines. Any replacement, however long ago, thus excused a silent loss.

**That exception is gone.** Without any, `seats.pml` holds for double faults among four machines, in 14,181,955 states. It fails in the ways below. In each, a client hears from a machine that *still serves, unaware of its successor*.
With only those reads and writes excused (`-DSPLITS`), it holds among five, in 39,629,748 states. Both searches had three starts, and used hash compaction. The judge excuses the same.

1. **Two superseded machines.** One host is replaced and another gets a twin from a backup, while the two originals are cut off. They go on serving, and match. A reader who reaches only them lacks what the others confirm.
   Nothing can cure this: they get the same packets as if the third host were down, and must then serve. Leases would not help, since the two would renew each other's.
2. **The same, the other way round.** Two old disks open beside the replaced host, and tell of a break. The first group then confirms a record, which is later than that break.
3. **A host that was no donor** (`-DGOSSIP -DSPARES=1`). Host A is cut off and replaced by A'. Both others go back to disks from before that, and catch up from A. A confirms a record with one of them.
   When A' meets them, it matches the other at once, and lacks the record until its copier has fetched it. Nothing is lost, but a read in those seconds is short.

**The third is cured**, with a twin in place of a replacement too. It was the only one that takes a single spare machine. A' began before the old disks' break, and they hear of it only after they have caught up.
No run that had them as donors is like that. So they *doubt* it: their responses do not name it, and it matches neither. A' sees that both doubt it, and begins a new run, which copies from both.
`-DGOSSIP -DSPARES=1` now holds, in 23,324,658 states with hash compaction, and fails with `-DNO_DOUBT`. `aHostThatTwoOldDisksForgotMakesNoReadUntilAllHaveCaughtUp` tells the story on the code, and failed before.

| option that lost | why |
| --- | --- |
| Two answers match only if one host has caught up from the other's run | It needs no clock, but a field in every response, which no released source or host could read |
| Answer as catching up once both peers have restarted | It closes a healthy group whenever one of those dies before it has been copied from |
| Move the break when such a run is heard of | A goes on confirming with the host that has not heard, and those records are later again |
| The doubter begins a new run at once, or the doubted host on one peer's word | A liar could then end an honest host's run, and keep it from catching up |

It costs nothing unless a run is older than a break. A host whose clock is behind that far waits for one call from each donor.

**That cure had two gaps, and one is closed.** An A' that had caught up, but had yet to mark its disk, answered as catching up and then served. Now a change of view before it serves begins its rounds again, as in the model (`SeatTest`).

**A clock that put A' after the break still hid it**: `norDoesOneWhoseClockWasAheadWhenItStarted`. The commit "Doubt a forgotten run without a clock, and serve only in the view caught up in" had a host with a break doubt every later run.
It was taken back, because only the doubter's own call lifted a doubt, and on real processes those calls still reach a twin's earlier machine. So [a later twin never served](later-twin-never-serves.md), and restarts took 5 to 9.5 s, against 4.5 s.

**That is cured too.** Every round of catching up now begins with a `Join`, in which the caller says that it has yet to serve. That lifts the doubt, so no clock is needed. `-DGOSSIP -DSPARES=1` holds in 23,257,554 states, with hash compaction.

## Why the first two have no cure while they last

1. With one of three hosts down, the other two must confirm writes and answer reads. That is what a group is for.
2. Let two machines be cut off from the third, and let their two seats get new machines, which catch up with the third. The operator may do so: to them the first two are dead.
3. Take any run of the first two and their client, in which the third host has only died. They can send and receive exactly the same packets in the split, since nothing from the other half reaches them.
4. So they say the same in both. If they warn or refuse in the split, they do so whenever one host is down. Leases do not help, since the two renew each other's.

A model reading it at 15300e78 agreed with that. A client that has ever heard from the other half carries the news, and ends the split.

## When the halves meet

A superseded host that is a former is copied from once it is reached, and [an older twin hands over what it has](ousted-twin-keeps-confirmed-mail.md). The new half's break was from before those records, so it warned nobody of the reads that had lacked them.

Now an ousted machine that has served on, unaware, signs a `Farewell` with the time of its last answer. Its successor moves its break up to that time. Both successors do, so the median of three moves.
`whenItsHalvesHaveMetAReaderIsToldOfABreakSinceTheOlderOneConfirmed` tells the story.

| option that lost | why |
| --- | --- |
| Any holder moves its break on an ousted machine's word | One liar, or a seized key, could then warn all readers whenever it liked. A farewell counts only in its own seat |
| The host that both halves can reach collects two words | Only its own break would move, and one of three counts as a liar's |
| Unsigned, passed on by the third host | That host could make one up for each of the others |

Nobody is told if the old machines are switched off before they hear, since nothing of the split is left anywhere else. A successor also ignores the farewell of a machine that was replaced as seized.

**A second reader of the four steps, a model that wrote none of them, agrees.** The one way out is to forbid step 2, so that a group which has really lost two machines stays closed for ever, with the third disk's mail in it. That is a certain loss in place of a possible one.
