# Mail and the source's page, under bad disks, wrong clocks and liars

By a model that wrote none of it, on real processes in network namespaces, without `--testnet`. Two or three networks shared four cores, so no time here is a benchmark but the page's.

**No mail was lost, repeated or wrongly attributed. A chat bot was not told that messages had been overtaken. The page and the program made Chromium call Google.** Both are mended.

## Mail

Five runs took 68 minutes in all, each with eight relays, three hosts and three routers with mailboxes. They extend [the earlier script](mail-and-new-clients-on-real-processes.md): keyed and plain messages by address and by drop, resends in a consistent order,
readers that change routers, acks by id and by label, answers, and a move from one copy to hosts. Each run's judge caught five planted faults: a loss, a repeat, a new name, a wrong order and a message that vanished.

| commit | seed | sends | also | result |
| --- | --- | --- | --- | --- |
| `fe39cb7e` | 28101 | 25,607 | | Held |
| `fe39cb7e` | 28102 | 20,222 | A quota of 3 MiB, which refused the move 26 times. Two readers at once, and several hosts down | Held |
| `1adcd1c5` | 28104 | 29,778 | A quota of 12 MiB, and several hosts down | Eleven acks got `storage`: see below. All else held |
| `75d2b05a` | 28105 | 19,997 | Two readers at once | Held |
| `d7dd9fb4` | 28107 | 16,591 | No bad disks or clocks. Owners restart often, since a run's first ack erases spent picks | Held |

Hosts, owners and senders suffered 227 faults: 53 kills, 28 clocks that were wrong by 20 s to 400 days, 22 empty disks, 21 old ones, 20 cuts, 16 full disks, 16 lossy lines, 13 spells of kills inside a write, 12 pauses, 10 stalled syncs, 8 spells of I/O errors, and 8 replaced hosts.

| promise | cases |
| --- | --- |
| Each accepted message has one outcome within 60 s | 112,195 sends |
| A confirmed message is shown whole, with the right `from`, and stays until an ack covers it. A refused or `not_delivered` one is never shown | 87,252 messages shown |
| A resend with the same `key` is not shown, by either way, across restarts and a move | 18,220 resends |
| A stream is in order, with no false `gap`. What follows a resend is first shown after its original | every showing |
| On each connection, all that is ahead of a message was shown there or acknowledged | the last three runs |
| After the reply to `ack`, no later connection is shown the message. It keeps its `stream_id` and `seq`, and has `again` | every showing |
| `answers` and `reply_to` are right, and a label names one stream | every answer |
| The hosts serve again within two minutes of a fault | every fault |
| Mail can be acknowledged on a full disk | **Not with one copy, once other files have taken the 1.5 MiB that it leaves free.** The `ack` fails openly |

**The chat**, encrypted and by `--json`, at `1adcd1c5`: three people typed 2,775 texts in eight minutes. Their disks filled or gave errors, their chats were killed inside writes, their clocks were wrong by up to 400 days, and hosts failed.
Every history was whole, in order and without repeats. But one reader was given 13 newer messages before older ones, and its events did not say so, as the guide promises. `75d2b05a` added `written_before`.
`drops chat --seed 280110` at `fe39cb7e` lost nothing, and broke R90 by under a second: the first of 166 messages came after 8 s. That fits [a wait for the third host](../bugs/first-mail-waits-for-a-silent-host.md), which was not traced here.

Not tried: lying mail hosts, expiry, power cuts, and links with delay, but in that one plan.

## The page

Fourteen relays, three hosts, and two bridges behind nginx with TLS. Chromium 156 had a screen of 360 px. The first round was at `743daefe`.

| what | result |
| --- | --- |
| Requests, by Chromium's own log | **[Each form was reported to Google](../bugs/forms-are-told-to-google.md)**, also in a private window and by `tip`. At `75d2b05a` the page, `tip`'s first page and a desk made no such request |
| 44 odd files, in Chromium and Firefox | No cleaned picture kept any metadata: EXIF, XMP, IPTC, thumbnails, trailers, second pictures, CMYK, 16 bits. SVG, RTF, HTML, mail and huge pictures were held back. **[Text that ended in a JPEG passed](../bugs/text-hides-a-picture.md)**, and so did Markdown with one in base64. Both are mended |
| Both browsers' profiles | No text, phrase or file name. The link stays in the history, as the page says. A bridge can set a partitioned cookie, which Chromium keeps on disk outside a private window |
| Twelve hostile links, and markup in names and replies | No link could choose a bridge. Text stayed text |
| Two and three hosts paused, and a tab frozen for 100 s | No early Sent. Each tip reached the desk once |
| A bridge that went mute or deaf, flipped bits, replayed, sent junk or hung up | The same. When it went mute at five moments of a Send, the page said "not sent" only for the one tip that had not arrived, and otherwise "it may have arrived" |
| A host that told each of the lab's eleven lies | The reply was shown each time, and each tip was on the desk after the liar was killed |
| Arabic and Persian | Usable, and nothing scrolled sideways. Numbers joined the Latin names beside them, which is mended |

A short tip was confirmed 5.8, 6.0 and 6.4 s after loading, and with a fifth of a core after 16.6, 16.8 and 17.9 s. That was at `75d2b05a`, alternately, on idle cores, with the waits skipped and no delay on any link.

Not tried: a real phone, Safari, Tor Browser, a screen reader, Firefox's own requests, and Google's build of Chrome, which may send more than Chromium.
