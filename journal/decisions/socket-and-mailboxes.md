# Handing messages over: the application socket and mailboxes

*Begun on 2027-01-04, at `bdfe9e9`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

All figures are from real processes on loopback, on a 32-core machine shared with other work.

## A deadline in the middle of a line

A message must not be written to an application after its 60 s. A megabyte does not fit in a socket, so with a slow reader
the time can run out when half of a line has gone.

| option | why not |
| --- | --- |
| Finish the line | Breaks the promise: the sender has been told of a failure |
| Close the connection | Ends every stream of a destination because its application was slow once |
| Write only what fits whole | A large message never would |

So `event` is the last field of a message's line, and a late one is cut short and ends as `withdrawn`. Only when the write
stopped within its last nine bytes is the connection closed ([it no longer stops there](../bugs/slow-reader-hung-up-on.md)). `OutboxTest` stops a write at every offset, and `DeadlineIT`
does it to a real reader. What remains is a freeze between reading the clock and the `write` call just after it.

## Syncs

Whatever arrives during one sync makes up the next, so there is no batching delay to tune. With two senders of 200-byte
messages, 500 in flight each, in a testnet of 20 (`scripts/Flood.java plain|mailbox 10 200 DIR/19 DIR/18 DIR/17`, one
run each, the median second):

| receiver | confirmed a second | target |
| --- | --- | --- |
| an application that acknowledges each | 53,466 | 10,000 |
| a mailbox, with a reader that acknowledges each | 33,288 | 5,000 |

The disk was a virtual one, whose syncs may be cheaper than real hardware's. The receiving router's PSS was 165 MB
afterwards, against 38 MB for the others.

## What was wrong at first

**A full mailbox could never be emptied.** The test with a limit on file sizes passed, but on a 6 MB tmpfs the mailbox
took five letters of 900 kB and then showed them for ever: deleting needs room in SQLite's log too. Now a mailbox stops
1.5 MiB short of a full disk, and falls back on deleting a little at a time. On an 8 MB tmpfs it took five letters of
1 MiB, refused the sixth, was emptied, and did the same again.

**A receipt without a sync.** A router killed between a write and its sync finds that letter's key after the restart, and
would confirm the sender's second try without writing anything; a power cut could then lose it. Found by reading, not by
a test. The files are now synced when they are opened.

**A receipt with no way back.** A ping is acknowledged and its stream closed at once. If the sender's gateways were hops of
all the receiver's tunnels, an open stream had a tunnel replaced, but an ended one did not, and the sender waited out its
minute. Of 150 first contacts, 6 were still stuck after 20 s among 10 routers, and 1 among 20. Since the last word makes
way too, none were, and the slowest took 10.2 s and 1.6 s. `SmallestNetworkIT` keeps it so.

## An open fault: a stream can close all its own ways

`DeliveryIT` kills four of 20 routers under load. With the same workload, 3 of 20 runs at `92d8678` had a stream that
stood still for 28 s or more, when the driver stopped watching; the other 17 never waited over 5 s. A dump of the stuck
streams' routes showed the same picture each time. The stream had retried a dead lease through most of its outbound
tunnels, so nearly all of its guards had carried a try. The peer's live gateways were among those guards (twice, both of
its leases had one gateway), and no relay may be the first hop of one try and the gateway of another. No promise breaks,
since the message fails explicitly, but the test rightly does. A large network should rarely meet this, as a guard is
seldom the peer's gateway there. Not yet tried: retrying a bouncing lease only through guards that are spent already, and
keeping a destination's gateways distinct.
