# The source's page in a browser's tab

**Problem.** Sources have phones, and a program on a disk is evidence. A prototype showed that TeaVM compiles the router and `SourceSession`. It had a form of its own with none of `tip`'s waits or consents, and it swapped ten whole classes for copies.

## Where to cut

| option | what is written twice | verdict |
| --- | --- | --- |
| A page of its own, on `SourceSession` | The order of steps, each consent, the templates, drafts and the composer | Not built. Each later cure would be needed twice |
| Extract a model of the visit, with two views | The views | Not built. The consents are in the views |
| **Run `SourcePages` in the worker, and make the window a small browser for it** | Nothing | Chosen. It cost three interfaces, and JMustache in the page |

A service worker would have made the pages' `fetch` work unchanged, but it is stored in the browser, and a saved file can have none.
Each page gets a new frame, so that the pages' scripts find fresh globals and lose their listeners, as after a real navigation. esbuild points four globals at the window.

## How a platform is chosen

`new SodiumCrypto()` and `Platform.current()` are called in hundreds of places, so passing a platform down was not a small change. `ServiceLoader` would have needed the JVM's provider in a module of its own, below `core`'s tests, and costs each router's start.
So each interface has a static `linked()`, whose body the page's compiler replaces. javac checks both implementations, and the build fails if a replaced method has gone.
The modules were not split into client and host halves. `Compile` instead refuses a page that can reach files, SQL, Netty, Jackson or the hosts' packages, which is a finer test than a module's edge.

## What the comparison found

| TeaVM's | effect | cure |
| --- | --- | --- |
| `InputStream.readNBytes(b, off, len)` never returns unless the stream ends | Attaching any file hung the tab. The journey found this one | a backport |
| A monitor that is handed on forgets every other waiting thread | Found by reading, while looking for a stall in Firefox, and shown by `MonitorParity`. It is not known to have caused any of those stalls | `MonitorPatch` |
| Regular expressions lack `\R` and `\x{…}` | An exception at first use | first patched, then as below |
| A negated class inside a class is wrong | 1,065 of 1,500 file names came out as underscores | the browser's engine |
| `\p{…}` is wrong beyond the BMP | 58 of 1,500 phrases were counted differently | the same |
| They recurse for each character | 144 of 150 files of 64 kB overflowed the stack | the same |

Patching that engine was a wrong guess, and took two rounds. `RegexTranslation` gave no difference in 1,662 lines at its first run, and took 32 kB off the gzipped page.
The prototype had found `distinct`, `Collections.rotate` and `Properties`. None of these has been reported to TeaVM yet.

Hosts need SQLite, so the tip's comparison records real hosts on the JVM, and replays them in the tab, under a scheduler that runs one task at a time. A request that differs by a bit gets no answer.

## The waits

A tab keeps nothing, so it is in the position of the program on Windows: each visit begins with the whole gap of ten and a half minutes, which the source can skip. That is long on a phone. To store the time of the last visit would cure it, and leave a trace.

A frozen tab's clock runs on. So its random wait would have been over when the screen was unlocked, and it would have called at the moment when routers saw it come back. `CallWait` begins again after a stop, in the program too. The page holds a wake lock while it waits or sends.

## Pictures

Stripping a JPEG's segments without decoding needs no canvas, but keeps the camera's tables, and whatever is hidden in the margins. So the browser redraws it, and then only the parts that make pixels are kept, which removes Chromium's colour profile.
A copy is compared with its original at 64 by 64 pixels, and a canvas that does not give back a known ramp is not believed. Animations are held back, since a copy would silently have one frame.

## Languages

The choice is an inheritable thread-local, because the demo serves a source and a journalist from one process. The tips page has all seven in one file, switched by `:target`, so it still needs no script.

## Large bridges

Each hello scanned every session three times, so `SessionTable` indexes them. A browser is not shown an HTTP refusal, so a full bridge upgrades and closes with 1013.
The default stays 256: at six of nginx's connections each, 5,000 users would take down an ordinary site. The guide has the figures. They are for 4,800, since the machine allowed a process 20,000 open files, and each user takes four.

## Stalls in Firefox

Four journeys in Firefox waited in vain for a receipt. A wake lock was the first guess, and concurrent requests for one all settled, so that was wrong. Two stalls came right after a download. The one that left a record showed that Send had never been pressed, probably because the downloads panel takes the keyboard. With the panel off, that test has passed in the one run that reached it.
The other two were in a Send with files, and were [a hang of Firefox's](../bugs/send-stalls-in-firefox.md).

## After a freeze

A frozen tab's timeouts used to run out while it could do nothing. `Platform.nanoTime` and timed waits now use a clock that counts at most 3 s of any stop, as Linux's does not count a laptop's sleep. The router keeps the real clock, since its tunnels do expire.
The gap between visits counts real time, and `CallWait` notices a stop by the date, because a sleeping phone's steady clock may stand still. The failure that this was meant to cure turned out to be [another bug](../bugs/tab-router-stops-at-a-nack.md), and the clock has not been measured by itself.

## Size

| change | bytes with gzip, before any network's cards |
| --- | --- |
| at first | 1,009,578 |
| libsodium's code as a character for each byte, not base64; no comments in the sentences' files | 982,271 |
| with the network file's code, and the day's changes to `core` | 1,002,901 |
| without TeaVM's tables of currencies | 983,005 |
| without the floodfill, and what else only a listed router makes (`ListedOnlyPatch`), from about 990,000 | 970,185 |
| TeaVM's `SIMPLE` optimisation, in place of `ADVANCED` (not kept) | 1,175,794 |

Seven tenths of it is Java. The next cut would be the code of relays, which a `Router` reaches though a tab never runs it.

## The network file

The page holds the whole file, and so pins its keepers. Its own hash can therefore be only in the next edition. The packages have the page without any network, at the same path as a checkout, so `web` has one way to find it.

## What is left

1. **No real phone, Safari, Tor Browser or screen reader has run it.** A tab still takes about 230 MiB at its peak, of which 64 are for [the phrase](a-phrase-that-a-phone-can-stretch.md).
2. The page is within 3% of 1 MB with gzip, and a network file with 256 cards would take it over.
3. `sdk/web` has throwaway addresses and plain messages only: no lasting keys, drops or kinds of receipt. It takes a list of cards, and no network file.
4. The page does not show what a picture's metadata said, or search text files for those names. That needs an EXIF reader that TeaVM can compile.
5. No hash has been published, since there is no release or public network. A newsroom's tips page does not link to a web page.
6. A reply's file is held in memory until it is whole, and then saved.
7. **Two cores hold 4,900 tabs behind nginx.** In a first run of `BridgeLoad` without TLS, on a busy machine, 4,487 of 5,000 were connected, and 69,575 of 73,478 packets came back. The bridge took 82% of a core, nginx 60%, and the clients 87% of a third.
   None was told that the bridge was full, and nginx answered some with its 404. The cause is not known: a process could open 20,000 files, which 4,900 users nearly use up, and loopback may have run out of ports. With TLS, one core of the JVM's clients could not make the handshakes, so that run says nothing.
   On a quiet machine, with six cores for the clients and two nginx workers, 4,900 were connected and nothing was lost: [the guide](../../docs/guides/run-a-bridge.md#limits) has the figures. nginx made up an address for each client from its port, since one address may have only 78.
   Exactly 5,000 need more open files than that machine allows, and TLS is still unmeasured. Real relays' limits for one subnet will bind first anyway.
8. If a tab's router does fail, the page says so, but does not start another. A reload loses the draft, and costs the wait.
9. From right to left, a file's name may break across lines.
10. TeaVM's and Firefox's bugs have not been reported to their makers.
