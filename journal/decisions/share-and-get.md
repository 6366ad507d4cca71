# `share` and `get`: files from one person to another

## The problem

`send` stops at 1 MiB and `chat` at 25 MiB. To hand over 50 MB, a reviewer needed nginx, `keys invite`, `serve`, a SOCKS router and a configuration for curl. The transport was fast enough; the job had no command.
[The protocol](../../docs/protocol/shares.md) says what was built. Only the chosen options were built, so the others have no figures.

## The choices

**Messages on one stream, and not HTTP over a byte stream.** HTTP would have brought ranges for nothing, but byte streams end in local sockets, and so in a port that other users can find. The store's calls were the other thing at hand, but a stranger's responses
may have only 512 KiB in flight, which is about 1 MB/s at half a second's round trip. The sender pushes messages of 16 KiB, as a byte stream does, and the stream's own window is the only flow control.

**The link follows from the manifest.** A link must outlive a kill of the sender, so its secret is on the disk. If that were all, a file that was edited meanwhile would go to whoever had the old link. With the manifest in the derivation, other files are another link, and no rule is needed.
The price is that every run reads all files before it goes online: twice, with the cleaner's pass. For 5 GB in the page cache that took about 15 s.

**One use means one receiver, and not one connection.** OnionShare stops after one download, which cannot be resumed. Here the first receiver leaves a random claim, which both ends sync before any data moves. A second person is told that the link has been used, so a stolen link is noticed.

**A hash for each file, and not for each block.** The stream already authenticates every byte, so the hash only finds damage on the receiver's disk, as after a power cut. That is rare enough to pay for by fetching the file again.

**Nothing appears under its name until all is checked.** Files grow in a private folder inside the target, and are then linked into place under a free name. So no name of the sender's is ever resolved through something that was there before.

**The optimising compiler.** Routers run without it, to save memory. These two commands turn it on, since only it uses the processor's instructions for SHA-256. Its gain by itself was not measured.

## Figures

Real processes on loopback: ten relays and both ends on three cores of a busy machine.

`ShareIT` with `-Dhollowmere.shareMegabytes=5000`, once: 5 GB arrived intact through a kill of the receiver, of the sender, and of both, in 398 s with all the restarts. It ran at 15 to 17 MB/s between them.
A second run, after admission had been rebuilt, took 386 s. Each end had a heap of 128 MB. Sampled every 5 s, the receiver's process had at most 146 MiB, and the sender's 237 MiB.

300 MB, three times in turn, from the start of the receiver's router to the last byte. The sender was online before. For curl, both routers were `--client`, with Python's web server behind `serve`.

| | seconds |
| --- | --- |
| curl through SOCKS | 29.3, 25.6, 23.8 |
| `get` | 23.6, 24.6, 26.7 |
| curl, after admission had been rebuilt | 29.8, 25.1, 30.9 |
| `get`, likewise | 27.1, 25.8, 24.8 |

The relays' cores limit both. **They have not been compared on lines with delay**: this machine has no `netem`, and `lab transfers` does not drive these commands.

On public addresses in a namespace, without `--testnet`, once: the receiver was killed four times and the sender once, and it went on each time. In another run both ends were killed, all 14 relays were replaced, and both came back by a mirror and finished under the same link.

The fuzz target `shares` ran 1.6 million inputs with no finding. A PNG, JPEG, MP4, MP3, DOCX, PDF and ZIP each gave the same cleaned bytes twice, which a resumed link depends on.

## Not built

- Receiving in a browser, and sending to someone who waits.
- Windows. The commands are refused there, since nobody has tried them.
