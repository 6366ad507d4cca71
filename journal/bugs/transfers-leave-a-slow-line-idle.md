# Transfers leave a slow line idle, and at 128 kbit/s a chat's file hardly moves

    Findings: new
    Status: fixed
    Test: NarrowLineTest
    Found by: a model mending the chat, at 48c9be0a

**How it shows.** On real routers on loopback, with `--up-kbit 128`, a file of 600 kB had 4 of its 20 parts stored after 750 s, and was not done after 900 s and 2.4 MB. Only one part of 30 KiB was under way at a time, so most tries timed out.
Later texts to that person wait behind it, until `/delete` takes it back. The routers shared three busy cores, which may have made it worse.

**Cause.** Every burst makes a queue on the router's own line, which was handled as a relay's report. That shuts the window for transfers, and it opens only slowly, after 4 to 12 s, since a relay's queue cannot be seen. Our own can.

**Fix.** Whenever nothing waits for the line, and no relay has reported a queue for 45 s, those windows open to what the line carries. They still give way while a queue stands.

Seconds for twelve parts of 30 KiB, each to two peers, in virtual time. Two seeds each, and four for the last row.

| kbit/s | 64 | 128 | 512 | 2,000 |
| --- | --- | --- | --- | --- |
| before | 391, 475 | 115, 124 | 35, 41 | 20 |
| own queues never reported | 178, 184 | 86, 112 | 20, 21 | 8 |
| nor contention | 150, 163 | 74 | 20, 21 | 8 |
| the fix | 150 to 154 | 77 to 82 | 20, 21 | 8 |

The two middle rows were not kept, since transfers would no longer give way to other destinations' short messages.

On real routers the file of 600 kB was then stored in 144 s, in one run.

**Cost.** The line is now full during a transfer, so a short message can meet the queue of one burst more often. On one seed of 100 simulated routers, the p99 of `attachments` went from 9.5 to 9.8 s, and that of `tenfold` stayed.
