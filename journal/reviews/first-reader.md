# A first reader

*2027-01-05, at `3b263ce`.*

**Problem.** Those who wrote the code cannot tell what it fails to explain. So someone who had never seen it followed a message from the
application socket to its receipt, and a tip from the source's page to the desk, and then made a small change by `CONTRIBUTING.md`. It was one reader,
and only those two paths: the network database and the insides of links were not read, and nothing was run but unit tests.

**The change** was a counter in `status` of streams that a busy peer barred. It took 42 lines in six files, with a test in `BusyPeerTest` that
failed without the counting and passed with it. No test covered the way from there to `status`. It was an exercise, and is not merged.

## Mended, with no change of behaviour

| what misled | now |
| --- | --- |
| The only journey had a journalist publish a lease set. In a newsroom only hosts do, and a tip's journey was three class names. | [Both journeys](../../docs/architecture.md), class by class |
| The trail ends at `StreamConnection.send`, which sends nothing. It went on in `onTimeout`, which runs for every send and arrival. | That is `advance`, and the journey marks each deferred step |
| The glossary had none of the newsroom's terms. | [It has](../../docs/glossary.md#newsrooms) |
| It said that each term has one meaning, but *receipt* and *prekey* have two. | It gives both |
| *Barred*, *circuit*, *inner hop*, *turn*, *END* and *handed over* were not in it. | They are |
| `MiddleHop` is also the guard, and a stream's receiver also has a `StreamSender`. | The journey and a comment say so |
| Variables did not match their types: `holdings`, `exchange`, `watcher`, `pushedIn`; in the daemon `conversations`, `errands`, `patience`. | Renamed; the daemon's in `cb42dd73` |
| The command for one test class fails outside `core`, with unresolved dependencies. | `CONTRIBUTING.md` has one that works |
| It pointed to `VirtualNetwork`, but a busy peer is made with `FakeNetwork`, which it never named. | It has a table of fixtures |
| It listed one command twice, and had no way to run the strict compiler short of `./check`. | Mended |

## Remaining at that time

Since then the classes that shared a name, the picture and the changelog have been mended. [A second reader](second-reader.md) followed.

- **Counters have no place for a destination's layers.** `addCounters` covers what the router owns. A total for streams has to pass through four classes,
  and be saved by hand when a destination closes.
- **`peer_full` has several causes:** a barred stream, a full receive buffer, an application that does not read, and a full disk. "Busy" is a
  gateway's NACK, and also a peer that limits new streams. Deciding what to count took longer than counting it.
- **`StreamConnection.learn` is hard to check.** Four branches on incarnations and versions decide whether to send again or to fail, and promise 1 rests on them.
- **`StreamSender` has over a dozen collaborators**, and whether to hedge is decided in `send`, `mayHedge` and `HedgingPolicy`. `resendIf` sends nothing: it makes
  the next datagram carry the session init and reply leases again. Its `peer()` is a `PeerFlow`, and its owner's is an `Address`.
- **One name, several classes:** `LossDetector`, `Inbox`, `Labels` and `Conversation` (two each), `FakeNetwork` and `App` (three each), and `PreKey` beside `Prekey`.
- **One thing, several names:** *turn* and *event-loop iteration*; *box* and `MailboxTag`; *desk* and `JournalistStore`; *ACK*, *answer* and `Resolver.Answer` overlap.
- **`StoragePolicy` also stores**, and signs the receipts. One looks for that in `HostStore`.
- **The picture in the architecture** still calls its two ends source and journalist.
- **A visible change must go into the changelog**, which has no entry to follow.
