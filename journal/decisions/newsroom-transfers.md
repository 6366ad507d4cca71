# Small files first, and leaving a dead host on a slow line

*2027-01-05.* Figures are from twelve real routers and two or three hosts, on one machine of 32 cores under a load of 110 to 240.

## Leaving a dead host

An upload waited four times as long as the last chunk had taken. At 300 kbit/s a chunk takes 10.5 s, so a dead host cost over 40 s.

- **Smaller chunks** would change the format, and only move the problem to a slower line. Not built.
- **Probing the host on a second stream** adds traffic to the line that is short of it. Not built.
- **Asking the stream** how many bytes the peer's router has acknowledged. It knows already. The upload moves after 5 s without a new one. This was built,
  and removed the rule that followed a chunk's duration.

Three hosts; `tip send FILE --up-kbit K`; the host in use was sent SIGKILL just as it had stored a chunk. "Moved" is when the first chunk was offered to another
host, by a log line that was added for the trial.

| kbit/s | moved after, now | from the kill to the next new chunk, before (`7d5b5f7`) | now (`582fa524`) |
| --- | --- | --- | --- |
| 300 | 5.4, 5.9, 5.9 s | 55, 64 s | 30, 30, 40 s; with the log line 29, 32, 34 s |
| 1,000 | 5.1, 5.5 s | not run | 13, 13 s |
| 16,000 | 5.5, 6.2 s | 5.4 s | 5.9, 7.9 s; with the log line 7.0, 7.7 s |

I first took the 30 s for a failure. But the new host lacks the chunk that the dead one had just stored, so two chunks of 12 s follow the move. The run of 40 s had no
log line, and I do not know whether it moved late or sent a third chunk. On a fast line nothing is gained, and these runs were up to 2.5 s slower than the one before.

The old rule also began at 5 s, and so abandoned a slow line's first chunk until it had doubled often enough. At 300 kbit/s the first chunk was stored 34 s after the program started, and now 18 to 21 s.

A host whose router still acknowledges bytes, but whose disk hangs, is left 5 s after it has taken the chunks that are in flight, and at the latest after 60 s. Downloads still wait up to 60 s for a host that dies.

## Small files first

A desk fetched whole items, shortest first, so 18 bytes waited for the 8 MB that were sent with them. A letter's files are already joined smallest first.

- **Shortest remaining file first** is the exact answer. But the desk would pause an item at the end of a file, and so show a host the files' lengths, which padding hides. Not built.
- **Rounds of growing prefixes**, as in a multilevel feedback queue: 1, 4, 16, … chunks of every item. The order depends only on the items' lengths. This was built.

A file can be saved once the prefix covers it. So one that ends `x` bytes into its item waits for at most about `4x`, or one chunk, of each other item. The cost is that several items of the same
large size all finish late, and that each round takes another stream and another read of the item's manifest. Neither was measured. A lone item is fetched in one piece.

## The pages, checked against every requirement

In headless Chromium, at widths of 360 and 960. `PagesIT` has 27 screens, and a separate script drove eight more. axe-core found nothing on any.

| tried | result |
| --- | --- |
| Ada deletes three threads. Ben has starred one, and answered another | only the third moved to his "Deleted by others" |
| a tip is sent while an inbox is open | it appeared after 149 s, with no action |
| the guide's mail command, against a local SMTP server without TLS | one mail; none more after a restart in the same hour |
| `tip send` with a JPEG that has a location, and a .docx and an .xlsx that have an author | none of it arrived, by exiftool and by reading their parts. With a comment, both documents were held back |
| every router is frozen in mid-upload | after 10 s the page said that this computer is offline. It finished when they were resumed |
| a desk is locked in mid-download (`PagesIT`) | the three small files could be saved, the large one showed its progress, and it resumed at the next unlocking |
| the only running host has lost a file's chunks | the inbox warns, and the thread says when the hosts erase the file |
| `PagesIT` with `-Dhollowmere.junk=999`, on about one core | the inbox of 1,000 opened in 700 ms and was searched in 735 ms. The real tip was found, and 200 were deleted, in seven actions |
| `hollowmere tip`, with a script in place of `chromium` | it was called with `--incognito` |

Looking found an empty "Replies" heading after a first tip, a focus ring that touched its label, and advice on when to come back that could be read in two ways. All are mended.

The whole conversation of `PagesIT` takes about 170 s of CPU. It passed in one run, and in two others, on about one core, it exceeded the three minutes that a test's program is given. Run without that limit it passed in 340 s.

`tip open` opened an Incognito window of a real Chromium, whose history then held no address. Not tried: other browsers, installing the .deb, and a screen reader.
