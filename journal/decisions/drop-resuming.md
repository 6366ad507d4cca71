# How a drop resumes, and what that leaves behind

*Begun on 2027-01-04, at `ad239ad`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms. The code that it describes is gone: [newsrooms](newsroom-format.md) replaced drops.*

A source sends from a throwaway destination, and must be able to go on after any restart. So something has to tell the drop
"this is the submission that I began", and whatever that is can be used against the source.

## Options

These were weighed, not measured: the question is what each gives away.

| what names a submission | on the source's disk | who can test whether a given file was sent |
| --- | --- | --- |
| The files' hash | nothing | **Anyone who has the file**, such as the employer, by offering it |
| A kept destination, with mailbox `key`s and a progress file | keys, the address and the offset | Whoever takes the disk, without asking anyone |
| A MAC under the router's identity key | nothing new | Whoever takes the disk, with the drop's records, **for ever** |
| A code that the source types in again | nothing | Whoever reads the terminal or the shell's history |
| **A MAC under a random ticket, erased at the receipt** | 32 random bytes, while unfinished | Whoever takes the disk before the receipt, and has the files, by asking the drop |

The first is the obvious design, and turns a drop into an oracle for leaks. The last needs nothing of the user, and is the only
one that a finished send leaves nothing of. There is one ticket, not one for each send, since a list would have to say which
is which; the price is that one send's receipt makes another, unfinished one start again. `--no-trace` keeps it in memory.

## Files beside the mailbox, not in it

Pieces could have stayed in the mailbox as letters. But a reader gets letters only in order and in full, so `drop list` would
read every byte, and nobody could tell a source where to go on. Instead a clerk moves them into files, which have the
mailbox's quota again. While 500 MB came in at 12 MB/s, the mailbox never passed 7 MB (`du`, every 2 s). The cost is that each byte is
written to SQLite first, for no gain in safety: the receipt rests only on the final hash and sync.

## Measured

Real processes on loopback, 14 routers, on a machine shared with other work (load average 30 to 180 on 32 cores). One run
each, of `drop send` with 500,000,000 random bytes, and then `drop get` and a comparison of SHA-256.

| source's `--up-kbit` | time | interruptions | peak resident memory: command, source's router, drop's router |
| --- | --- | --- | --- |
| 200,000 | 52 s | not counted | 69, 264, 267 MB |
| 3,800 | 25 min 54 s, over two and a half tunnel lifetimes | none | 71, 260, 266 MB |

The routers' figure is garbage filling a 192 MB heap before it is collected: with `-Xlog:gc`, a full collection at the source's
router in the middle of a transfer went from 179 MB to 13 MB.

## The window

The sender keeps a window of pieces that grows while they are delivered within 6 s. Among 26 overlapping uploads of up to
4 MB through a relay limited to 2,000 kbit/s, two were interrupted once, and both resumed. I guessed that the window had grown
too far, and tried growing it only under 2 s and shrinking it over 5 s. With five uploads of 4 MB from that relay, started 5 s
apart, the first rule took 146 s with no timeout, and the second 143 s with one. So the guess was not borne out, and the first
rule stays. Why a message can wait 60 s on a saturated line that other streams are crossing has not been found.
