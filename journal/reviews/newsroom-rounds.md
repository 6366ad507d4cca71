# The newsroom's first checker, and its runs

Its promises were listed from the guides, the programs' sentences and the threat model by someone who wrote none of the newsroom.
This was in its README until it became a part of [the harness](../../verify/harness/README.md). [One harness](one-harness.md) gives today's names for its rules and commands.

## A run

Twelve routers and two or three hosts run on loopback. Five sources send tips, a third of them with files of up to 8 MB, read replies and delete them.
Two of them pass `--send-unchecked`, and the others `--no-send-unchecked`, since `--testnet` alone would consent.
Ada and Ben list, reply and delete threads. Cy lists and replies, and is removed from the roster and comes back with a new desk. Dee fetches nothing until the
end, and so shows what the hosts alone still have.

In each round up to three faults overlap: one on each of several hosts, and a change of roster or retention. A host is killed, restarted, paused or cut
off; or gets a full disk, a quota of 1 MiB, or a clock that is 2 to 100 days wrong; or comes back with an old or empty disk; or is replaced by a new host.
Besides that, 12% of the commands are to be killed after 1 to 7 s, and 5% run with a clock that is 3 to 100 days wrong.

A disk is lost only when `status` no longer warns against it, and may be lost as soon as that. So nothing with two receipts is ever excused as lost.
A letter with one receipt is excused only if a disk was lost after it was written. At the end the faults stop, and everyone reads everything.

With `--scripted`, four fixed sequences replace the rounds. A desk is killed in a download, and two hosts restart in turn with the daily notice on. The host of an
upload is paused. Every host goes back to an old disk at once, which is the only case in which a letter with two receipts is excused. Last, sources write
while one host is down, and another has a roster that names a removed journalist.

## The promises

| promise | where it is made |
| --- | --- |
| Confirmed letters reach desks | "Two of the newsroom's servers have confirmed it"; "It copies everything from the others"; "One wrong clock erases nothing early" |
| Confirmed replies reach sources | "Two hosts have confirmed it"; "it has been kept, and will be sent whenever this desk fetches" |
| Files arrive or are warned of | the receipt's list of files; "Some files could not be fetched" |
| Letters are shown once | a host cannot "replay a letter" |
| Letters are intact: text, files, author and thread | a host cannot "read, alter, forge" a letter |
| Receipts name the readers, and name all the staff | "only these people can open it"; "When they then open their desk, sources can write to them" |
| What was not sent never arrives | "Nothing was sent"; "the message was not sent"; "all its servers have refused yours" |
| What may arrive is said to | "It may have arrived" |
| A listing without a warning is complete | "there may be more messages" |
| Replies without a warning are complete | "No reply is waiting"; "there may be more replies" |
| A source is told how many tips arrived | "look for replies, which says how many of your messages have arrived"; "Nothing is stored under this phrase" |
| What the hosts erased is never fetched | "The hosts have erased it too"; "colleagues who have not fetched it never will"; `tip replies --delete` |
| What a desk erased stays gone | "erased from this computer permanently" |
| Only its owner erases from a desk | "Only you can erase anything from your desk"; "so nothing was deleted" |
| A removed journalist is not sealed to or heard | "new tips are not encrypted to them, and sources no longer see their replies", once all hosts have the roster |
| A provisional tip needs consent and a warning. Only such a tip may leave out staff or name someone who has left | "cannot check that their list of journalists is up to date"; "That list of people could not be checked" |
| A removed journalist never fetches a later tip | "A server that has restarted holds your message back until it has checked" |
| A source is told how many tips are stored | "Still stored there, with any files" |
| The loss of every copy is warned of (scripted) | "may have lost messages and replies"; "Nothing is stored under this phrase" |
| Small files are fetched first | "Small files are fetched before large ones, and each can be saved as soon as it has arrived" |
| The notice lasts until the files are fetched (scripted) | "Once any desk has fetched a tip and all its files, there is no more notice" |
| An upload outlasts its host (scripted) | [the protocol](../../docs/protocol/newsroom.md#this-programs-policy-for-files): "An upload moves to another host" |
| Alarms are true | "To avoid the warning, restart one host at a time"; "None of the newsroom's journalists is ready"; "Someone may be posing as it"; and others |
| Nobody sends under a wrong date | "Nobody can send while their two clocks are more than a day apart" |
| Warnings clear, and a tip then gets two receipts | "Wait until `hollowmere status` no longer says that it has not caught up"; "If this lasts, tell the administrator" |
| Failures are explicit | the exit codes; no host ends by itself |
| Disks hold no plaintext | "Hosts hold only ciphertext"; "all that it keeps is encrypted"; "The program writes nothing to the disk" |

These are promised too, and are **not checked here**: the pages, which `desk` and `tip` serve from the same sessions; hostile hosts and junk; a removed journalist who alters their program; power loss
([`powercut`](../../verify/harness/README.md)); expiry, and the warnings before it; resuming an upload; backups; cleaning files; the order of files of different letters; and gaps in a thread.

## The judge can fail

The self-test alters a correct record in 40 ways, at least one for each rule, and each must be rejected by that rule. It also checks that the programs
still say every sentence that the judge looks for, so that rewording one cannot switch a rule off.

## Results

### The second check

2027-01-05, by a second reader who wrote none of the newsroom, on a shared machine of 32 cores at a load of 30 to 180.

**Two of the six runs at `5bc6f75e` failed.** Neither the rule nor the seeds were changed for that.

- Seeds 103 and 105 break "warnings clear" ([P11](internal-reviews.md#the-newsroom-under-faults-and-attack), mended since). After every copy of a file was lost, desks still said that it
  "could not be fetched". On seed 105 it was a tip's file of 8 MB with one receipt, and a disk was emptied during its upload. The file was probably gone some 40 s before
  the source read "Sent, but only one". The source was later told that three of four tips are stored.
- P10 was found by reading, and shown by hand during seed 104: a desk's page warned of lost mail while nobody looked, locked itself, and did not warn again. No rule checks that.

| commit | faults | seeds, with two hosts; with three | found |
| --- | --- | --- | --- |
| `5bc6f75e` | random, for 240 s | 101, 105; 102, 106 | seed 105: P11 |
| `5bc6f75e` | scripted | 103; 104 | seed 103: P11. Seed 104: P10 |
| `329f9a2d` | random, for 50 s | none; 108 | nothing, in 23 tips and 7 replies, under 4 faults of hosts |
| `329f9a2d` | only the loss of every disk, and the page by hand | 107; none | P11 again. P10 is mended: the page warned after the next unlock |

The newsroom changed again after `5bc6f75e`, and **only those two short runs are of `329f9a2d`**. On seed 107 the judge also reports that Cy's listing did not warn of the loss.
Cy had by then been shown the warning on the page, which the record does not include.

The four random runs at `5bc6f75e` had 143 tips, 68 replies, 10 deletions of threads, 78 listings and 279 looks for replies, under 44 faults of hosts and 9 changes of roster. Nothing with two
receipts was lost, and nothing was doubled, altered or brought back. Seeds 101 and 102 ran before any source passed `--send-unchecked`, and were judged again with the new rules.

Only the scripted runs had provisional tips. All four reached the staff, and six tips without consent were refused. The removed journalist's desk was refused each
time, so the rule on what it fetches had no case to examine.

The random runs said "may have lost" in 138 commands. That was under the epoch, which has been [replaced](../bugs/epoch.md).

### The first check

2027-01-05, on the same machine, at a load of 50 to 280, with the first 20 rules.

| commit | seeds, with two hosts; with three | faults for | found |
| --- | --- | --- | --- |
| up to `7f48f74` | 1, 7; 2, 6 | 150 or 240 s | seed 1: [P8](internal-reviews.md#the-newsroom-under-faults-and-attack), a count of tips that was one too low |
| `fea885f` | 12, 18, 19; 11, 17 | 170 or 200 s | seed 18: P9, later replies hidden behind one whose files were deleted. Seed 17: see below |
| with both fixes | 21; 20 | 150 s | nothing |
| `fe72360e` | 31, 33; 32, 34 | 80 s | nothing, in 98 tips, 46 replies and 7 deletions of threads, under 19 faults of hosts |

Together these had 548 tips, 261 replies, 51 deletions of threads, 293 listings and 944 looks for replies, under 134 faults of hosts and 28 changes of roster.
194 commands were killed, and 78 had a wrong clock. No confirmed tip was lost, doubled or altered, and nothing erased came back. Deletions are the least
tested: the hosts confirmed only 17 at once. P9 was also shown, and then shown mended, on the disks that seed 18 left.

On seed 17 a host's `status` still said that it had refused mail, 44 s after its disk was freed. A host renews that warning once a minute, and no time is
promised, so the check was changed: `status` now has 120 s to clear.

Ten more runs did not finish, and are not counted: six lost their working directory, and four were stopped to free the machine. Their records break no promise up to that point.
