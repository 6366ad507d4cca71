# What seven testers and the fuzzer checked after ca6302b1, and their leads

    Findings: K44

All were models that wrote none of the code, on real processes. Three tested ca6302b1 and found 25 bugs. Four then tried the fixes, and found 20 more, about half of them caused by those fixes.
[Earlier leads](testers-leads-after-bac96f4a.md) stand unless a bug's entry says otherwise.

## What held, in one to three runs each

- Six loads with faults, of 48,647 confirmed messages: none was lost, repeated or reordered, and no lookup was stale. Nor were any of 37,640 while hosts caught up from empty, old and damaged disks, at 200 to 300 a second.
- A rolling upgrade of hosts from bac96f4a, with replacements. A hundred damaged mail files lost nothing in silence. The .deb's scripts, without systemd.
- Deleting with a host down or full, and desks on old or full disks. Debian's txi2p. With half of 14 relays silent, unlisted servers were reached in 7 to 16 s.

**Not checked:** relays of two versions, other projects' datagrams, the ten minutes between a source's visits on real processes, and an outage of a router's own line.

## Leads

By reading, unless a row says that it was seen. None has been followed up.

| area | lead |
| --- | --- |
| overload | **Seen, and probably caused by `OverloadBreaker`:** with 7 of 12 idle relays 1.3 s slower, senders waited up to 22 s to be accepted, against 3 s at bac96f4a. In one run of three, 2 of 40 were refused. One probe reached a restarted server only after 42.7 s. [Since fixed](../bugs/slow-relays-trip-the-breaker.md) |
| | Seen once: senders that also write to offline addresses reached a restarted server in 15 to 27 s, against 9 to 12 s |
| the fault search | Seen at ca6302b1: `sim --explore --seed 2858 --redrawn 1` misses promise 4, and `--seed 2995 --redrawn 1` times out 10 of 12 messages with no fault. The first is [since fixed](../bugs/few-relays-refuse-with-room-to-spare.md), and the second is [a known bug](../bugs/three-relays.md) |
| hosted mail | Seen once: `unbroken_since` moved by 25 ms across a restart, with no new break |
| | A mailbox with an `-emptied` file may not open at hosts that refuse its tombstones. Tens of thousands of unread keyed messages could use up the room for pins. A reader at an old router still binds the drop to its token |
| seats | An old folder's replacement of a seat whose `add-host` is pending does not drain its true holder. On a second reading that is so, since a seating for a vacant seat looks like one after a seizure. But the successor copies from both other seats, and the holder is told to keep its disk. Seen: after `add-host` with no `publish`, `--accept-loss` opens without that host, [which now loses nothing](../bugs/accept-loss-forgets-the-third-host.md) |
| hosts | A full host's copier skipped roster entries past a refusal: [fixed](../bugs/full-host-misses-a-removal.md). Seen: with two hosts full, `desk delete` took 81 s. In virtual time it takes 20 s, and its answer is true |
| sources | With `--testnet` and no cards, the page may skip its waits and then join by an invitation's public routers: [fixed](../bugs/testnet-page-joins-public-routers.md) |
| files | Seen with the cleaner alone: half of a WAV, FLAC, MP3 or AVI file passes as whole. A superscript that a later style cancels still makes 105 into 10^5. A header that no page shows is asked about only if the file says that it has one page |
| chat | The notice of a gap is dropped with a repeated or blocked post |

Those of sources, files and the chat have since been mended: [the testnet](../bugs/testnet-page-joins-public-routers.md), [recordings](../bugs/half-a-recording-passes.md), [superscripts](../bugs/cancelled-superscript-changes-a-number.md), [headers](../bugs/unshown-header-goes-unasked.md) and [the gap](../bugs/gap-is-dropped-with-its-post.md). So has [a slow JPEG 2000 picture](../bugs/jpeg-2000-holds-the-cleaner.md) like the one below.

## Fuzzing

At 4a8a884f, for ten minutes a target, on idle time, with 20 s for each input. No input threw.

| target | inputs |
| --- | --- |
| `readers`, `old-formats`, `mail-records`, `store`, `saved-peers`, `signed-records`, `local-files` | 18 to 45 million each |
| `bridge-files`, `bridge-http`, `drops`, `bridge`, `sam`, `frames` | 1.1 to 5.3 million each |
| `attachments`, `streams`, `network` | 236,000 to 447,000 each |
| `chat`, twice | 99,554 |
| `cleaners`, twice | 17,358. **Both runs ended at an input that took over 20 s** |

The second was a damaged JPEG 2000 picture, inside its decoder. The first was on full cores, and did not repeat. Neither was run to its end. The cleaning process is ended after 30 minutes, and its file is not sent.
