# A second reader

*2027-01-05, at `6a33da10`.*

**Problem.** [The first reader](first-reader.md) found much to mend. A second, who had never seen the code, repeated the exercise to learn
how much is left, and read that entry only after choosing what to mend.

**What I followed.** From the README and [the architecture](../../docs/architecture.md), one message from `ApiConnection` through the stream, the session,
the tunnel's hops and the receiver's buffer to the `delivered` line. Then one tip from `SourcePages` through `Upload` and `NewsroomHost` to `HostSync` and
the desk's store. I read about 80 files. I did not read links, the choice of routes, tunnel building, floodfills, `HostStore` or `Replicator`, and ran no router.

**My change** was a counter in `status` of datagrams that reach a relay for a lease that it does not have: six lines in `Relay`, and a test of 20 lines with
`VirtualNetwork` and `Intruder`. `mvn test -pl core -Dtest=UnknownLeaseTest` failed without the counter and passed with it, each at the first attempt.
`CONTRIBUTING.md` named the fixture, the command and the place for the counter. It was an exercise: it is not merged, and I wrote no changelog line for it.

## What confused me, and is mended

Nothing stopped me. The mends change names, comments and documents, and one `toString`.

| rating | what | now |
| --- | --- | --- |
| slowed me | The first journey had a source write to a journalist who publishes a lease set. The second says that neither happens. | It says sender and receiver, as its picture does |
| slowed me | The glossary allowed two terms a second meaning. I met seven more: *caught up*, *effort*, *epoch*, *frame*, *replica*, *reservation* and *turn*. | [It lists them](../../docs/glossary.md#words-with-a-second-meaning). A third kind of epoch is `handshakeAttempt` |
| slowed me | *Answer*, `Ask` and *conclusive* are used throughout and were not in the glossary. *Stamp* was listed as retired, but the code and the protocol use it. | Defined |
| slowed me | A cell's path seems to end at `Relay.forward`, which calls the lab's instruments. It goes on in the hop's own `send`. | Comments at both ends |
| slowed me | `Relay.onFrame` tells a hop's far link from its near one by who dialled, and did not say why. | A comment |
| slowed me | `Upload.storeAt` interleaves proof of work, price, polling and chunks, and had no comment. | It has one |
| slowed me | In `LookupClient`, `settle`, `settleForNothing`, `verdicts` and `standingFailure` did not say what they do. | `completeWithKnownRecord`, `failWithoutReplicas`, `negativeCache`, `failureWithoutReplicas` |
| minor | The journey said 60 s, and the timer is 52 s. It did not mark cell packing as deferred, named `HostGroup.directory` for `viewDirectory`, and left out the desk's acknowledgement. | Corrected |
| minor | Figurative or vague names: `attend`, `hungry`, `vacate`, `hasSpoken`, `isWornOut`, `overslept`, `fruitless`, `pay`, `flipHeader`, `keepUp`, and `ApiSession.host` and `read`. | Renamed |
| minor | `Conversation.receipt` was not a receipt, `NewsroomHost` had a field and a method both called `run`, and `TraceTag` printed itself as `Label`. | Renamed |
| minor | `StreamConnection` closes in good order by calling `abort`, and gives `Fate.KNOWN`, "a duplicate", to a datagram with no fragments. | Comments |
| minor | `CONTRIBUTING.md` says to take seeds from `Seeds.of`, but `VirtualNetwork` takes no seed. | It says that the fixtures already do |

## What remains

- **Slowed me most: `StreamSender`.** Its header explains its collaborators well, but its methods hold many separate rules for load, and `repeatHandshakeIf` is called
  in eight places. I could follow one message through it, and could not have predicted the effect of changing it. Words will not mend that.
- **Slowed me: whether a tip may already have arrived** is spread over `unsettled`, `mayHaveArrived` and `lastFiles` in `SourceSession`, and four of its methods.
- **Slowed me: four tests of a host's answers**, `isConclusive`, `knowsReaders`, `isCrossChecked` and `LogFetcher.Outcome.isComplete`. Each is explained, but I had to work out which action needs which.
- **Minor: `answer` still has several meanings** in names: an ACK, a build reply, a lookup's callback and a host's response.
- **Minor: older words in names:** `TraceTag.Purpose.OPENING` and `DIRECTORY`, the lab's `STREAM_OPENINGS`, and `FloodTest.openings`.
- **Minor: `Hop.abort` calls `onNextLinkFailed`** although no link has failed, and the `!reserved` in `GatewayHop.offer` is always true where it is tested.
- **Minor: streams have no counters**, as the first reader found. `CONTRIBUTING.md` now says so.

## Verdict

I found little that was wrong, and a fair number of words to mend. Both journeys led from class to class without a gap, the change worked at the first attempt, and I saw
no bug, though I was not searching for one. Ten things slowed me. Seven needed only words; the other three are dense logic, and remain.
