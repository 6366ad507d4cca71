# Newsrooms of format 1 open in place

2027-01-08. `179b17f6` refused what `15ca741` and `557cbaf4` had stored, and said to make the newsroom anew. Unfetched tips, unread replies and every desk's archive were then readable only with the old program, on an old network.

## What differs

The guess was that format 1 differed only in a version byte. That is so of `557cbaf4`. `15ca741` also begins everything with 1, but is another format:

| | `15ca741` | `557cbaf4` |
| --- | --- | --- |
| an item's header | no provisional flag | as today |
| a box | a hash that journalists can derive; nothing signs for it | as today |
| a tip's memo; an attachment | only a number; no flag for cleaning | as today, with an epoch where the text's tag is |
| a roster | no former retention | as version 2 |
| the host's database | version 1: the proof is beside the body, and tombstones have none | version 4, laid out as 5 |
| a desk | vault version 1 in both: random prekeys, several for a week, and no chain | also labels and words for searching |

## Options

- **Convert the items.** Impossible: an id is the hash of the header, the letter's key depends on it, and the source has signed it.
- **Import by hand.** A host would set its old folder aside, and each desk would read a copy of it. No live code would know the old format. But somebody must carry that folder to every journalist,
  a source would be told that nothing is stored, unread replies would be lost, and a deletion would not reach the copy. Not built.
- **Let an item keep its format** (chosen). A header names one of three, and about ten lines in `format` depend on it. The ordinary steps of an upgrade then do everything, and conversations go on.

## What it costs

- Hosts take items of the old formats from anyone, since a desk may have one waiting in its outbox. Those of `15ca741` are unsigned, so hosts list them under a hash of their box, where they cannot crowd a signed one.
  A hostile host can still add junk to an old box that it holds, as it could then.
- A source asks for twice as many boxes, but only at a newsroom that was migrated from `15ca741`, which its founding shows.
- An upload that was unfinished starts again, since a new letter cannot link old files.
- A backup of format 1 has no prekeys, by its design. It opens with all its letters, but not those that came later and were sealed to the lost desk.

A desk is converted at its first unlock, in one transaction with its version. `FormatOneTest` runs on whole newsrooms that both commits made, and copies the desk at every step of that.
Two tests used version 1 as their example of a version that is refused, and now use a later one.

On real processes, each old commit ran 14 relays, a mailbox, two hosts and two desks, and all were killed. After the changelog's steps both desks had the thread with the tip that nobody had fetched, and its 3 MB file,
the source read the reply, and the backup opened. That was run once for each commit.
