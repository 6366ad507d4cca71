# A second reading of bridges, cleaning and the new parsers

The reader wrote none of them, and had under half an hour. Nobody else has checked the fixes. No existing test was changed; `VirtualBridges` now lets a user's address change.

## Found, and fixed

| fault | |
| --- | --- |
| [A cleaned page or drawing kept hidden text](../bugs/cleaned-page-keeps-hidden-text.md) | A leak |
| [TLS tickets linked a device's calls](../bugs/bridge-tls-tickets-link-calls.md) | A leak |
| [A long bridge file lost its proxy](../bugs/bridge-file-cut-short.md) | An unlikely leak |
| [One address could fill a bridge](../bugs/bridge-quota-escaped-by-moving.md) | Denial of service |
| [Four kinds of file had no limit](../bugs/huge-file-exhausts-memory.md) | A crash |
| [Fuzzing started from one input](../bugs/fuzzing-started-from-one-input.md) | A weak check |

Nothing was found that loses a message or gives a wrong outcome.

## Found, and left

- An animated PNG keeps the colour of its wholly transparent pixels, which a still one loses. The real cleaner showed it. Frames are copied, so the same should hold for WebP. [It has since been mended](second-reading-of-the-last-changes.md).
- `Bridges.unwrapped` takes quadratic time for very many short lines. The limit of 64 KiB bounds it.
- Small files in a program's own folder are read whole, with no limit.

## Read

- **Bridges:** client, server, sessions, lanes, the relay filter, cards, proxies and their routes over IPv6. Not `SendWindow`.
- **Links:** the choice of AES, its keys and nonces, and the sending of runs. Not their receiving.
- **Gossip by ids:** the asker's side. Not the answering side, `QuorumReads` or `TableJudge`.
- **The monthly cap,** and **sleep** in `core.router`.
- **Cleaning:** pictures, animations, PDFs, markup and archives. Not `StrictPdfParser`, fonts, office files or recordings.
- **Systems:** `Unix` and `Windows`. Not `Win32`, the bundles, or direct IPv6 sockets.

No router was run. The cleaning process was, with a heap of 128 MB: a PNG that claims 60,000 pixels each way, a PDF that claims 6,000 pages and a ZIP of 20,001 members were each refused in under 2 s.

## The parsers that are new since `179b17f6`

They were listed by searching the difference for readers of bytes and text. A star marks a target that was added.

| parsers | limit | target |
| --- | --- | --- |
| A bridge's hellos, records, parcels and HTTP | 8,192 bytes and 64 parcels in a record | `bridge`, `bridge-http` |
| Bridges' cards, proxies and files | 64 KiB, 16 cards | `bridge-files` |
| Sites' invitations, tables and lists of readers | `SiteInvitation.MAX_TEXT`; a record | `readers` |
| Posts and cards of the chat | a message | `chat` |
| Drops' addresses, passes, envelopes and letters; parcels, closings and pins | a record | `drops`, `mail-records` |
| `ShortIds` | 255 in a list | `cards` |
| The store's requests, responses, views, warrants, keys, labels and cursors | two messages; 1 MiB for a key's file | `store`* |
| Rosters, erasures, credentials, a newsroom's records, tokens, mail at its hosts, short renewals | 4,096 entries and 16 MiB; `Entry.MAX_BYTES`; a datagram | `signed-records`* |
| Old rosters, directories, host keys and desks' records | 4 forks, 128 changes | `old-formats`* |
| A mail file's records, traffic totals, `DataSize`, slots, services' addresses | 16,384 ranges; 1,000 PB; a path of 102 bytes | `local-files`* |
| Kinds of file, e-mail's headers, animations, SVG | the first 64 KiB; 2 GiB, in a process of its own | `attachments`* |

The `newsroom` target has real signatures, so it never got behind one. The added targets replace the platform's cryptography, and do.

**Still without a target:** the cleaners of still pictures, PDFs, HTML, ZIP, office files and recordings, and the `Report` of their process; SQLite's rows (`Row`, `OldMail`, `OldHostFolder`);
the outer layouts of `RosterFile`, `GroupFolder`, `OldFolder` and `ViewFile`; the desk's `Seen` and `Published`; `LoginProxy`'s greeting.

**Fuzzed,** for 70 s each on shared cores, with no finding: `store` 1,448,000 inputs, `local-files` 1,610,000, `old-formats` 1,170,000, `signed-records` 904,000, `bridge-files` 607,000 and `attachments` 137,000.
Only the last 30 s had all their seeds, and all ran on the product as it was before these fixes.
On the mended code, each of the table's 13 targets then had 15 s from its whole corpus, again with no finding. That is little for the slow ones: `chat` had 167 inputs, and `bridge-http` 2,475.
