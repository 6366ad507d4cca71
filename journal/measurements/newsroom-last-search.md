# The newsroom's last search, and its last measurements

2027-01-05

## Misses

- **7 of 20,000 new seeds failed** (`lab newsroom --seed 1100001 --seeds 20000`, simulated, at `329f9a2d`). Five pass with the two later cures below. The search was not repeated on those cures.
- **Seeds 1101281 and 1107106 still fail.** A new host changes the epoch because a peer no longer holds an item that it listed, and readers are warned of a loss that did not happen.
  In both, days have just passed, so the item has probably expired between the listing and the fetch. That was not confirmed. `63ed7202` introduced this rule.
- **Seed 1200014 still fails**, the only one of 1,000 from 1,200,001 with the first later cure. A source is told that nothing is stored, though their tip is not lost. One host is hostile, and another has just
  gone back to a disk from before the third was added. It was not traced further. It also fails at `329f9a2d`.
- **A short tip took 10.6 s** with 250 ms of extra delay each way. The limit is 10 s.

## What the searches found

The search before this one (20,000 seeds from 1,020,001, at `3c8d667e`) failed the first two seeds here. Each cure has a story in `RegressionStoriesTest` that fails without it.

| seeds | finding | mechanism | cure |
| --- | --- | --- | --- |
| 1033626 | Mail was lost, and a source was not warned | A host listed an item, and came back with an old disk before its peer had fetched it | `63ed7202`: that changes the epoch |
| 1027229 | A host showed no warning, and lacked a file | Its part of the file was erased as abandoned while it fetched other items of the same listing. An item that was not held counted as not wanted | `4cc495d1`: it is wanted |
| 1117723, 1118307 | A false warning of lost mail | `63ed7202` also counted an item that had been deleted since it was listed | `480b1570`, after the search: it does not count |
| 1103895, 1111336, 1115500 | "Deleted", while a host had the reply | In 1115500, two old disks gave a source a roster without the third host, and the visit kept it for five minutes. The other two were not traced, but pass with the cure | `0a0f33ab`, after the search: fetch the roster before deleting |

## A desk forgot its warning of lost mail

The warning was kept in memory. If a background check found it and the desk then locked itself, nobody saw it. It is now stored before the new epoch is, and erased once it has been printed or
sent in an inbox page that a person asked for (`DeskSafetyTest`). A button to dismiss it would prove more, but the command line has no equivalent. That was not built.

## On real processes

The machine has 32 cores and was shared. The line is `scripts/laptop-line EXTRA ./hollowmere tip send …`, as [before](../decisions/newsroom-hosts-and-pages.md#on-the-laptops-line).

| commit | load | sent | extra delay | time | of the uplink | memory after 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| `329f9a2d` | 124 to 147 | a short tip | 25, 100, 250 ms | 6.2, 6.9, **10.6** s | | |
| `258b1fdb` | 149 at the start, 20 at the end | 1 GB, once, as 1,354 MB on the line | 100 ms | 3,170 s | 63% (limit 60%) | 107 MB (limit 150 MB) |

The desk saved the gigabyte unchanged. It was not sent again at a later commit.

`verify/powercut/newsroom --cuts 15`, at `329f9a2d`: 26 tips were confirmed, 11 of them with files, and none was lost, doubled or damaged. The control was not run again, nor was the check of mailboxes, which needs two machines.
