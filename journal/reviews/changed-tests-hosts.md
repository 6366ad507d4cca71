# Changed tests of hosts and sources, checked by someone else

2027-01-05

The changes since `557cbaf4`, by reading each against the code.

| test or rule | the change | verdict |
| --- | --- | --- |
| `reportingNotSentNeedsARefusalFromEveryHost` | The hosts still give the directory | As strict. Otherwise the tip would never be offered |
| `aReceiptFromOneHostBecomesTwo…` | The host stops before the visit | As strict. `aWarningThatIsNewStopsOneTry` has the old order |
| G15's test | Moved to `RemovedJournalistTest` | Stricter: a new invitation must refuse the roster, and an old one must warn |
| G5's two tests | The second letter is given the first one's link directly | The same assertions. A visit no longer shares files |
| `oneHostCannotMakeADeskSay…`, `aDeskIsWarnedWhen…`, two stories of old disks | "Have lost mail" is gone | As strict for desks |
| `AdministrationTest`, `SealedLetterTest`, `JunkTest`, `HostileHostTest`, the vectors | New fields and names | As strict |
| `nobodyIsWarnedWhenDisks…` | The desks check once more, before the hosts are changed | **Weaker.** A desk that misses both the restarts and the change is now warned. A host with an empty disk cannot show that it restarted before its new peer was added. The warning says only "cannot confirm", and [its cost](../bugs/epoch.md) is recorded. The old story is back beside the new one, and passes since [its cure](../bugs/false-warning-after-new-host.md) |
| `LOSS` for sources, here and in `verify/newsroom` | The standing sentence is enough | **Weaker**, and nearly empty: the sentence that it judged is gone. The count of stored tips is still judged. See below |
| "Have lost mail" in the judge, `rules.py` and `selftest.py` | Removed | The sentence is gone |
| `REASON` for "may have lost" | Two hosts must have had a break, and two changes of the roster count as one | Stricter than "any restart", except after four changes with no restart |
| After seed 9301357 | A check under a fault is not the last full one | It narrows a new rule. The desk does keep the earlier run of a host that was slow |
| After seed 9300856 | Any failure was excused while every host had lost a removal | **Too wide.** Now only a failure that waits for the removed host is excused, and it is counted |
| After seed 1200014 | A known host must have had the item when the visit began | Sound. It applies only if the reader lacks an honest host's address |
| After seed 9101431 | The warning of loss may outlast the faults | As strict. Each time that it is shown after them, it needs a new cause |
| `KEPT` | Files whose letter has no honest copy may be deleted | Sound, and the rest of the rule is stricter |
| `READERS` | A source who consents in advance counts as warned | Sound: that is `--send-unchecked` |

## What `LOSS` no longer judges

At `557cbaf4`, a source who missed a confirmed letter, because faults had destroyed every copy, had to get a warning that other visits do not get: that the servers may have lost a message or a reply,
that nothing is stored, or that a host has not caught up. The standing sentence ("…or been lost, and so may any reply") was enough only if every earlier tip was gone too. `verify/newsroom` never accepted it alone.

Both now accept the standing sentence, which a complete visit shows whether or not anything was lost. The search also accepts any visit that says that there may be more. So nothing judges:

- **that a source can tell a lost reply from no reply.** If a reply is destroyed while a tip of theirs is still stored, the visit reads as if nobody had answered, and passes. The program no longer gives such a warning;
- **that a source is alerted to a lost tip while another is still stored.** They must compare the count with what they remember sending.

For sources, the rule still checks that the standing sentence is shown, and that the count of stored tips includes no lost one. So a pass of T15 says only that much about sources. Desks must still get the real warning.
The old rule was not restored, since the sentence that it looked for went with [the epoch](../bugs/epoch.md). It has been [since](../bugs/source-not-warned-of-lost-reply.md).

## New seeds under this judge

None of 20,000 new seeds of `lab newsroom` failed (simulated): 4,000 from 9600000 at `fae93fc7`, 2,000 from 9610000 with all but the last of the cures for hosts and sources, and 14,000 from 9612000 at `aa36bc78`, which has them all.
The desk and the resuming of files have changed since.

## `publish` and rosters, since `550eb3a8`

| test or rule | the change | verdict |
| --- | --- | --- |
| `aHostThatIsDownCanBeRemoved…` | Needs `--abandon` | Stricter: the plain command must refuse and change nothing, and the forced one must do what the old one did |
| `the_dead_host_is_removed…`, `replace` in both checks under load | Pass `--abandon` | As strict: the same mail must survive, and the guide says to pass it. A plain removal is now tried only in the stories and the search, and not under real load |
| `onTipsCounted`, after seed 20301233 | A tip may be counted if a host had it when the visit began | Sound. That is read from an honest host's disk as the visit begins, and forgotten when the disk is lost |
| `Truth`'s removals | The roster must also omit the name | As strict. It differs only for a spare's roster, and a host that takes a name back now fails at once |
| `HostRuns` | Two roster numbers no longer excuse a warning | Stricter |
| The search's administrator | Forces past a host that was switched off; refusals whose advice it follows are not judged | Sound: it forces only where the old judge excused the failure, and a last refusal is judged. It no longer forces past a clock, nor merges rosters for `adopt` |
| `aSpareFolderDoesNotBringBack…`, `the_spare_stick` | The removal is not made again after `adopt` | Stricter: the same readers are required, and `adopt` alone must now keep the removal |
| The search's administrator and `adopt` | Adopts the hosts' roster as it is, and adds again only those whom `adopt` names | Stricter: the search no longer repairs a removal that `adopt` drops, and no rule changed |
| The search's administrator and a clock that is ahead | Removes the early host, where it forced the roster | Sound: it is the refusal's advice, and forcing is refused now. The search no longer tries `--abandon` for this reason; `norCanThatBeForced…` does |
