# What the libraries, the name search and the pages cost

2027-01-10, real processes. The machine was overloaded throughout, with a load of about 140 on 32 cores. So these are CPU times, which are higher than on a quiet machine, and only their ratios mean much.

## The libraries

`scripts/client-rates/run 60000 100` and `run 600 100000`, at the stand-in. Microseconds of CPU for each message, three runs in turn. *Before* is the libraries just before they were changed for speed. The floor is a program on the bare socket, which keeps no state for a message and acknowledges once for each read.

| 100 bytes | sender before | after | floor | receiver before | after | floor |
| --- | --- | --- | --- | --- | --- | --- |
| Python | 29, 35, 36 | 19, 20, 25 | 4, 5, 5 | 28, 32, 34 | 15, 16, 19 | 5, 6, 5 |
| Python, a handler | | | | 17, 19, 22 | 18, 17, 16 | |
| Node | 23, 18, 21 | 18, 18, 16 | 4, 5, 5 | 19, 15, 18 | 12, 12, 10 | 5, 6, 6 |
| Node, a handler | | | | 8, 11, 13 | 11, 13, 11 | |
| Java, not changed | | 51, 66, 60 | | | 50, 71, 63 | |

| 100 kB | sender before | after | floor | receiver before | after | floor |
| --- | --- | --- | --- | --- | --- | --- |
| Python | 1,373, 1,390, 1,234 | 721, 680, 774 | 514, 357, 332 | 1,399, 1,368, 1,262 | 1,134, 1,076, 1,322 | 1,214, 857, 809 |
| Node | 1,300, 1,368, 1,492 | 1,016, 795, 1,153 | 775, 900, 907 | 1,124, 1,227, 1,365 | 1,394, 1,044, 1,575 | 993, 1,108, 1,188 |
| Java, not changed | | 1,817, 2,133, 2,200 | | | 2,417, 2,833, 2,800 | |

Java's figures are mostly its compilers': one run of 400,000 short messages took 14 and 13. It has no bare row.

Three things changed together, and were not measured apart:

- All lines of a read are parsed in one call, and data no longer passes through the JSON encoder.
- A send names its peer only until its stream is open, which also spares the router an address to parse.
- A live stream's acks of one turn are joined. A handler's were already, so handlers gained nothing.

**What stands in the way.** Short messages still cost two to four times the floor. Python's profile is flat, at about 70 calls a message with none over 9%: a future, a lane, a share of the window and a deadline for each. Java writes each request with a call of its own. Joining those needs a thread that writes, and an ack could then be lost at exit.

## The search for an author's name

`NameSearch.find` on 9 MB, once in a new JVM with only the quick compiler, as a source's program has. Milliseconds of CPU, three runs in turn.

| file | an ASCII name, before | after | a Russian and a German name, before | after |
| --- | --- | --- | --- | --- |
| random bytes | 4,402, 4,121, 4,006 | 1,381, 1,309, 1,264 | 15,300, 12,017, 15,700 | 3,809, 5,521, 3,934 |
| a program | 2,350, 2,289, 2,228 | 1,203, 1,086, 1,191 | 8,215, 7,935, 8,393 | 3,964, 3,994, 4,355 |
| English | 1,343, 1,308, 1,803 | 484, 519, 448 | 1,479, 1,730, 1,169 | 520, 334, 494 |
| Greek and Russian | 1,008, 1,116, 706 | 390, 392, 400 | | |
| JSON with escapes | 1,609, 1,371, 1,929 | 1,102, 1,097, 1,131 | | |
| 20 kB of random bytes | 190, 182, 159 | 162, 108, 142 | | |

Each reading of a piece had its accents removed, and was then put in lower case as a whole. One table now does both (`LetterMap`).

**What stands in the way.** Bytes of an unknown encoding are read four times for an ASCII name, and once more for each code page that can write another. Of the rest, 45% is the table, 30% decoding and 20% looking for the keys.
An automaton on the bytes would read each once, but would be a second statement of how names are spelt.

## The cleaner's process

Milliseconds of CPU for one file, one run each.

| file | both compilers | only the quick one |
| --- | --- | --- |
| a PNG of 87 bytes | 850 | 710 |
| an empty PDF | 1,510 | 910 |
| a workbook of 5 kB | 1,900 | 960 |
| a document of 37 kB | 3,570 | 1,470 |
| 8 pages of PDF, 14 kB | 9,310 | 4,600 |
| a workbook of 63 KiB | 5,040 | 2,020 |
| 100 pages of PDF, 88 kB | 32,100 | 29,220 |
| a workbook of 1 MB | 10,740 | 8,810 |
| a photograph of 12 megapixels | 2,020 | 1,810 |

A file under 64 KiB now gets only the quick one. For longer ones the gain is small, and an idle core may hide the other compiler's work, which this machine could not show. Raising that compiler's thresholds gained about half as much.
A PDF's time is in drawing its letters (39%) and deflating its pages (18%).

## `PagesIT.aWholeConversation`

Its two halves took 94 and 86 s on four shared cores, with the new search and before the two other changes. The limit of 180 s is for each half.

| where | seconds |
| --- | --- |
| audits, pictures, typing and key presses in the browser | 39 |
| starting programs and browsers, and one `tip send` | 30 |
| joining and opening the newsroom or the desk, four times | 16 |
| attaching files, at a JVM each | 17 |
| presses of Send that search 9 MB, with the uploads behind two of them | 28 |
| 73 other waits, none over 5 s | 52 |

By reading, the 9 MB were searched at each of six presses of Send. A set of files is now searched once, which leaves three.
