# Internal reviews of the protocol and the newsroom

Each row is as it stood when it was written, and many of the fixes have since been replaced. [The threat model](../../docs/threat-model.md) has what is still open.

**This is an internal review, not a professional audit.** One reader, who wrote none of the code, spent under an hour on the
[protocol's chapters](../../docs/protocol.md) and then on all of `core`, at commit `6e0be6d`. Nothing was proved. Of the daemon, only the event loop
and the parsers were read. Expect an audit to find more.

*Shown* means that the attack, or its essential step, was run. *Read* means that it follows from the code, and was not tried.
Findings that [the threat model](../../docs/threat-model.md) had already are listed too, so that this list is whole.

| severity | meaning |
| --- | --- |
| critical | anyone can stop any router |
| high | a cheap way to unmask or silence, or a broken cryptographic rule |
| medium | the same with a relay in the right place, or at some cost |
| low | little gain, or a missing line of defence |

## Fixed

| | severity | finding | fix |
| --- | --- | --- | --- |
| 1 | high, shown | **A peer could find the subnets of a destination's guards.** It named a gateway in each subnet in turn, and saw which tunnel was then missing from the offer, or which endpoint answered. It needed no relay, and 20 probes of 20 were right. | Guards and middle hops come from one public [ring](../decisions/tunnel-rings.md) of subnets, and gateways from the other (`GuardProbeTest`). **Only from 48 floodfills up**: see 30. |
| 2 | high, shown | **Idle tunnels could use up every relay.** A reservation cost nothing and lasted ten minutes, so 512 idle tunnels, or twenty *busy* ones, made a relay refuse everyone. | A relay that is short takes back tunnels that carry less than a full cell in 20 s and answer no keepalive request, and keeps half of its room for the smallest class (`SquatterTest`). But see 28. |
| 3 | high, shown | **A few datagrams a minute kept long messages from a destination.** A message took its whole size from its first fragment, so 22 that were never finished claimed all 7 MiB. | Streams that fall behind [give their memory back](../decisions/stream-hoarding.md) (`SlowSenderTest`). But see 31. |
| 4 | high, shown | **Full floodfills kept an address from publishing.** One with 8,192 records turned new keys away, anyone can make keys, and every key is new at midnight. | In half of the room, a newcomer unseats a record at random (`JunkTest`). What is left is a flood, as in 18. |
| 26 | low, shown | **If `core` threw, the daemon went on half-updated**, with acknowledged frames lost and timers that never fired again. | The process [exits, and its supervisor restarts it](../decisions/fail-stop.md) (`FailStopIT`). |
| 32 | high in a small network, shown | **A few hostile floodfills could talk a router's estimate of its line down**, by reporting losses, and so make it refuse every build. | Losses no longer lower it. A packet train does, but only by the least spread that [four reflectors](../../docs/protocol/links.md#the-uplink) see, so one honest one that answers refutes the rest (`CapacityEstimatorTest`). With a share `f` of floodfills hostile, about `f`⁴ of routers can still be talked down, for up to ten minutes. |
| 33 | medium, shown | One hostile floodfill learned whether another hosted a destination, since guards were asked about the line first. | Guards are never reflectors. `GuardsAreNoReflectorsTest`. |
| 5 | critical, shown | **Anyone could exhaust a router's heap.** Each link's queue was bounded, but not their sum, and a queued frame takes 1.2 KB however short it is. 900 links that sent 256 `PING`s each and acknowledged nothing, 3.8 MB in all, ended a real router with `OutOfMemoryError`. Cells full of tiny datagrams, for a slow gateway, led to the same place. | All links together hold at most 49,152 frames (`AttackTest`). The same attack leaves the router running. |
| 6 | high, shown | **A nonce was reused.** A build's answer was sealed with the build key and nonce 1, and a replayed build was refused under the same pair. The previous hop could XOR the two, and so read a gateway's lease id: that tells a middle hop whose tunnel it is in. Two tags under one Poly1305 key would also have let it forge the answer, and put a lease id of its own into the victim's lease set. | Each answer has a salt, and a key of its own (`AbusedRelayTest`). |
| 7 | medium, shown | A peer could name one gateway and lease id at two endpoints. The anonymity rules were then checked against one, and the datagram sent to the other. The tunnel's own last check stopped it, by throwing in the middle of the destination's turn. Found by reading, and by the fuzzer. | The endpoint is part of a lease's identity (`verify/fuzz/findings/streams`). |
| 8 | medium, read | A floodfill's list of relays is unsigned. A relay in it with a useless key made the build fail before it left, and that counted against the *guard*. Three in a row rest a guard for ten minutes, and bring in the next. | It counts against that relay, and not the guard. `DeadChoiceTest`. |
| 9 | low, read | The gateway of an *inbound* tunnel could send NACKs, for any lease or floodfill, and watch for a reaction. | Ignored, and counted as in 10. |
| 12 | medium, shown | An attacker who kept all links' queues at their bound, with proven links that each held little, made the router drop its busiest honest links first. | Links whose queues have stood longest go first (`AttackTest`). |
| 15 | low, shown | A NACK was not tied to the tunnel that carried the datagram, so an endpoint could slow or reroute a stream that went another way. | A tunnel ignores NACKs for whatever it has not sent to in the last 20 to 40 s (`HostileFarEndTest`). |
| 20 | low, read | Each `NACK` frame, of 16 bytes on the wire, could make an endpoint search 4,096 entries. | They are indexed. No test, since only the speed has changed. |
| 21 | low, shown | About 700 datagrams of noise emptied a destination's table of pending handshakes, and with it any session init whose second half was late. | Noise cannot displace half a session init. Forged halves can, but at random, so a quarter outlive 5,000 of them (`SessionManagerTest`). |
| 27 | low, shown | In a very small network every floodfill could be a hop of both tunnels in some direction. The destination then published nowhere, and asked for no other tunnel. | It has one replaced. `SmallNetworkTest` fails without that. |

## Open

| | severity | finding |
| --- | --- | --- |
| 10 | medium, shown in part | **A gateway can signal to a guard.** Inward cells and notices cannot be checked on the way, and notices have a size of their own, so their count is a mark. The owner now replaces a tunnel at the fourth false one (`HostileFarEndTest`). But those have been seen by then, and true ones, or junk datagrams, can be counted just as well. |
| 11 | medium, read | **Junk chooses a destination's number of guards.** Any datagrams for its lease count as demand, which takes it from 4 guards to as many as 16, at a time of the attacker's choosing. Counting only authentic datagrams would not help, since whoever knows the address can open a stream. `--max-tunnels` is the only remedy, except on a client-only router, which keeps to four. |
| 13 | medium, read | **One relay can learn who talks to whom, by address.** A loop shows an endpoint the owner's own lease, and a return address shows it to a floodfill. Whoever knows both addresses then sees one write to, or look up, the other. Promise 2 is about routers, and holds. A throwaway address is not exposed. |
| 14 | medium, read | **Builds and floodfill requests have no forward secrecy** against the neighbour that carried them. A guard that keeps the builds that it passed on, and later gets the middle hop's identity key, learns the far end. Cells stay secret. |
| 16 | medium, read | **Places can be planned.** Every future day's blinded key follows from the address, and a place from the subnet. Whoever can rent in many subnets picks the nearest for each day. |
| 17 | medium, read | A router with fewer than nine introducers adds any that dials it with a router info, and may ask those for the time and the table while it starts. One hostile contact card learns where to dial, so a *short* bootstrap list can be outvoted. Only a founding floodfill needs this, but refusing them would not be enough: with fewer than eight introducers it also asks those in its table, which the same peer helps to fill. Since [mended](../bugs/uninvited-peers.md). |
| 18 | low, read | Anyone with a true address can spend the 3,000 requests a second that a floodfill reads, and from a forged one the two thirds that early lookups use. `FETCH` is taken from anyone, which gives no more than a lookup does. (`PUSH` no longer is: `PosingTest`.) |
| 19 | low, read | A hop that restarts forgets the builds that it has seen, and one that is unsure of the time checks no minute. A replay then reaches the next hop as the same bytes. Refusing builds for the two minutes in question would break promise 4 in a small network. |
| 22 | low, read | One identity key signs router infos, and in its X25519 form serves links, builds and envelopes. The labels differ and no attack is known, but the proofs for Noise do not cover it. Builds and envelopes leave the recipient's key out of the derivation. |
| 23 | low, read | X25519 cannot tell an Ed25519 key from its negative, so a sender can open a stream as either. Both are its own, so nobody else can be impersonated, and a second address was free anyway. |
| 24 | low, read | Reply keys, and a hop's build key, are dropped but not overwritten; hop keys and ephemeral secrets now are, though the collector may have left copies. An early key lives for up to 36 hours. Only garlic resists a quantum computer. |
| 25 | low, read | A peer can find a destination's network time to a few milliseconds, by trying deadlines or leases' expiries. That is the same for all destinations on a router. A secret offset for each would not hide that they move together. |
| 28 | medium, read | **Reservations can still be used up by an attacker who uses them** as little as an idle destination does: about 7 KB a second for each relay, which is sixty times what it was. One home line could do that to a network of a hundred. It can hold the half that large tunnels may take for far less; destinations then get small ones, which borrow. |
| 29 | low, read | Only what goes to an address that has *not* answered is paid for. A relay can be sent a floodfill's reply of up to three times the lookup, and a forged source gets up to three times what it sent. Whoever uses up a router's [budget for unpaid dials](../../docs/protocol/links.md#dials-for-strangers) makes its new links a round trip slower. Routers also dial, unpaid, the router infos that a floodfill invents. |
| 30 | low (was high in a small network), shown | Finding 1 stood in networks of fewer than 48 floodfills. [Roles](../decisions/relay-roles.md) now hold at every size, and `GuardProbeTest` finds no guard in a small network and no hop in a large one. What is left, under about 70 relays: a peer can find a middle hop that lies in the margin, where the bounds lie, and a guard that the bounds have moved past, until it is replaced. At any size a floodfill can tell that it is in the /24 of an inner hop. |
| 31 | medium, read | A peer that keeps sending 140 KB a second, of messages that it never finishes, is no different from six slow senders, and keeps messages over 64 KiB out. About 20 datagrams a second make other streams send one message at a time. [Mended since](../bugs/small-holes.md), as are 37 and 38. |

## Where the chapters would not do for a second implementation

- There were no test vectors above the primitives. [They have been added](../../docs/protocol/vectors/README.md), for every chapter.
- Several limits that the code enforces, and the bodies of `FETCH` and `PUSH`, were left out. They have been added.
- Some encodings are not unique: an IPv4 address is also accepted in its IPv6-mapped form, and `ANSWER` and `CREDIT` with bytes after them.
- The label `hollowmere 1 envelope` is used by both garlic and the network database, in different functions. Garlic's chapter also has its own
  names for the primitives.

## Looked for, and not found

- Any other reuse of a nonce: in links and their early frames, the four domains of a hop key, garlic, records and replies.
- A way to have a session init accepted twice, or under another sender, target or incarnation.
- A way past the freshness check of promise 3, given its assumption about clocks.
- A mistake in the Noise handshake or in key blinding. Both check their points, and the blinded nonce depends on the factor.
- A downgrade. Nothing is negotiated, and refusing early frames costs only a round trip.

[Fuzzing](../decisions/fuzzing.md) covers the parsers.

## A second review

Another reader, who also wrote none of the code, spent half an hour on what changed in the chapters and in `core` from `1597acf` to `84e7c59`: rings, rent, postage,
the floodfills' random eviction, fair queuing at gateways, memory for unfinished messages, notices 7 and 8 and the overload rate limiter, load shedding and the bandwidth estimator, withdrawn leases, the negative cache and lookups.
Unchanged code was read only where these lead into it. What is *shown* was run with whole routers in virtual time, 8 floodfills and 20 relays, one seed. 32 and 33 are [fixed](#fixed).

| | severity | finding |
| --- | --- | --- |
| 34 | medium, read | **A retreat can confirm a guard, rings or no rings.** A tunnel that is asked to leave is replaced, and the lease set shows it. Whoever can make a suspect retreat, by filling a thin line for a few seconds, need only watch. Each such end also counts against the guard, whichever hop asked. |
| 35 | closed | Rings were strict only while the table held 48 floodfills. [Roles](../decisions/relay-roles.md) have no such switch. |
| 36 | medium, read | **A gateway's turns go by the last hop's subnet**, and a flooder can come through as many endpoints as it has tunnels. For the smallest class, about nine of them fill the room that is kept for senders with little waiting. The flood must still outrun the tunnel. |
| 37 | medium, read | **Four datagrams turn a destination's reserving off for five minutes**: begin 3 MiB of messages, and end the stream. Seven honest senders of 1 MiB can then each hold a part, and some are ended with `peer_full` where they would have taken turns. Also, any fragment lifts a stream out of *behind* for a moment, and a slow-sender attacker can start the sweep in that moment, so 31 may cost less than it says. |
| 38 | low, read | **A cached "not found" can outlive the watch that backs it.** A replica keeps subscriptions for 16 keys, and any address in a floodfill's subnet can push them all out with 16 `WATCH` frames. One hostile replica can also say `QUIET` until it is the one drawn. Cache nodes then deny a live record for up to 30 s at a time. First contacts still ask the replicas; a stream that has a version does not, and a sender's earlier "not found" is repeated. |
| 39 | low, read | Once a floodfill is full of junk, one record in 24 s keeps it from ever saying "not found". If three replicas are like that, a message to nobody takes its whole 60 s to fail. |
| 40 | low, read | A destination whose own list has fewer than three relays of either role draws from the router's sample, which floodfills can tie to the router. One list of 21 is like that one time in fourteen. |

**Looked for, and not found:** a message lost, doubled or out of order when memory is taken back or a lease is withdrawn; a datagram for a withdrawn lease that escapes the anonymity
rules; a lookup that passes by the freshness check, also after a record was unseated; an honest tunnel that falls behind with its rent; a nonce reused, or a key used after it was
overwritten; a new table without a bound; an exception that a stranger can cause. No new primitive is used.

## The newsroom format

A reader who did not write [the specification](../../docs/protocol/newsroom.md) went through it, but not through the code. They found the slots, the commitment,
the signature, the naming of items and the chunks' nonces sound. The cures were checked in [the review of the code](#the-newsrooms-code).

| | severity | finding | what was done |
| --- | --- | --- | --- |
| N1 | high | A removed journalist with one host could answer as the newsroom for ever, with an expired roster. | A reply must be dated before its roster expires, and the source is warned beside it once the roster has. |
| N2 | medium | Removing a journalist hides their honest replies. | The source is told that replies were left out. Desks keep theirs. |
| N3 | medium | Readers did not have to refuse expired items, so a host could replay them. | They must. |
| N4 | medium | With prekeys withheld, a tip could be sealed to few, to nobody, or to a lost key. | One with no reader is refused, the receipt names the readers, and a desk reports what it cannot open. |
| N5 | medium | A letter held its time to the second, which could be matched with a network's logs. | It holds only the day. A host's file system still keeps the times of files. |
| N6 | medium | Deleting while an item's only holder was down would bring it back. | A desk offers its tombstones until two hosts have them. |
| N7 | low | Two threads can have one name. | The desk adds the start of their ids. |
| N8 | low | A former journalist keeps box keys and delete tokens. | They no longer know the boxes of tips. The rest is open, and in the threat model. |
| N9 | low | A small request costs a host a try at Argon2. | Four threads do that, and not the router's. A flood of wrong proofs still slows a host's answers. |
| N10 | low | File names and texts are a stranger's. | Names are made harmless, and texts escaped for terminals and HTML. |

## The newsroom's code

Another reader, who wrote none of it, spent a quarter of an hour on the hosts, the desk, the source's program, the pages and most of the format, at `f1199fc`.
The administrator's commands, the package and the client-only router's part in `core` were not read. What is *shown* was run with real hosts and desks on a fake
network. Nothing was run on real routers, in a browser, or with a power cut.

N1 to N10 are mended or stated as the table above says. Three cures are partial. N2: a desk silently leaves out a former colleague's replies that it had not fetched.
N4: the source learns who the readers are only after sending, and a desk's count of what it could not open is gone when it closes. N9: the flood remains.

| | severity | finding | fix (`DeskSafetyTest`) |
| --- | --- | --- | --- |
| N11 | high, shown in part | **A stranger could keep new tips from every desk.** Anyone can seal a "reply" under a key of their own. A desk fetched each such reply again at every check, oldest first and for at most 80 s, so some thousands of them, which cost minutes of one core, would hide later tips until they expired. | Each is fetched once for each roster. |
| N12 | high, shown | **The page deleted tips that nobody had seen**, on the desk and the hosts, if they came in the background after the thread was shown. | It fetches first, shows them, and deletes nothing. `desk delete` [now does the same](../bugs/unseen-tip-deleted.md). |
| N13 | high, shown | **Confirmed tips were lost if the retention was lengthened while a journalist was away.** The desk erased its prekeys by the old retention before it asked for the roster. | It asks first. The price: hosts that all stay silent delay the erasing by 90 days. |

These were mended later, as far as the last column says.

| | severity | finding | fix |
| --- | --- | --- | --- |
| N14 | high, shown | **One host with an old disk can bring back a removed journalist**, while the others are down and the old roster has not expired. It serves that roster once it has failed to reach them, and a source takes a single answer without a warning. The tip was sealed to the removed journalist, who fetched and read it. A hostile host can do the same. A host that has not caught up should say so with its directory, and the source should be asked before sealing on one answer. | A host says in its answers that it is stale, and is not believed alone. A source who agrees can still send, and the host then holds the tip back until it has caught up. A hostile host can still do it while the others are down; the source is warned first. |
| N15 | medium, shown | **Shortening the retention hides replies that are still stored.** A source asks only for the days of the present retention, and was told "Nothing is stored under this phrase". Asking for all 91 days would let a host link more visits; the roster could name the oldest day instead. | The roster names the former retention, and until when. |
| N16 | medium, read | **One hostile host can hide replies that the others hold.** It learns a source's boxes, tomorrow's too, and can fill them at the honest hosts. A source keeps no state, and so fetches the same junk first at every visit, as in N11. They are warned that there may be more. | A box is a public key, which must have signed the item. |
| N17 | medium, read | **A desk's deleted records and prekeys can be recovered from any disk**, with the passphrase. SQLite copies a page to its journal before overwriting it, and the journal is then truncated, not overwritten. The vault's key never changes. | The journal keeps its blocks, and is overwritten after each deletion. Flash disks, and a crash in the middle of a change, can still leave copies. |
| N18 | medium, shown | **Filling a host's space for files needs no upload.** An item takes its whole size with its proof of work, and keeps it for four days after each chunk. | Chunks take space as they come, each at the price of that moment. Two large uploads can now both be admitted and then both be refused. |
| N19 | medium, read | **A wrong network time erases mail for good.** Hosts expire items, and desks erase prekeys, on one reading of it, with no bound on a jump and no comparison with their own clocks. All hosts take the same time, so two copies do not help. | Erasing needs the machine's clock to agree. If both clocks are ahead, it still erases. |
| N20 | medium, read | **`tip send --message TEXT` shows the text to other users of the machine**, with the invitation and the files' names, and leaves them in the shell's history. `--message -` keeps the text out, and the page all three. Also, `tip` does not turn off core dumps or the JVM's crash report. | Core dumps and crash reports are off. The arguments still show, and the command says so. |
| N21 | medium, read | **A note can outlive its upload.** Its deletion is tried once, and a failure is not reported. Until it expires, in at most four days, the phrase opens the files. | A failure is reported with the receipt, and a later visit offers to delete the note. |
| N22 | low, read | The receipt gives the letter's expiry, but files that were resumed expire up to three days sooner. A desk then says only that they "have not been fetched". | The receipt gives the earlier day. |
| N23 | low, read | A tip that arrived without a receipt is doubled if it is sent again in a later visit, as the error advises. After one receipt the page clears the text and the files, so the source cannot simply try for a second. | [Prevented for a tip with files](../bugs/doubled-tip.md). The error says that the tip may have arrived, and a later visit says how many have. After one receipt, "Look for replies" asks for the second. |
| N24 | low, read | `desk read` replaces `messages.txt` even if it is another thread's, and removes an attachment named `messages.txt.draft`. | A transcript begins with its thread's id, and only that thread replaces it. |
| N25 | low, read | Letters that link to files which do not exist are asked for at every check, before larger real ones. A reply that was deleted before its second receipt is offered, with a warning, until it expires. | A desk asks for all missing files in one pass, and drops a reply once it sees its tombstone. |
| N26 | low, read | Once the program has ended, another user of the machine can take its port. A page that was left open then posts the passphrase, phrase or text to them. | A page posts only after the program has shown a secret that the page never sends. This needs scripts. |

**Looked for, and not found:** a receipt before the chunk, its directory entry and its row are synced; an old or empty host that claims to have caught up, or makes a reader skip
part of its log; a letter doubled on a desk, or back after it was deleted there; a nonce reused in files, notes, memos or the vault; a way into the pages from another user or a
web site, also by DNS rebinding; unescaped text in a page or a terminal; a file name that leaves its folder; a text or file name in the clear on a host or a locked desk; a file that `tip`
writes outside `/dev/shm`; a router key or destination that `tip` or a desk uses twice.

## The router under attack

One more reader attacked `15ca741`. [The journal](../decisions/hostile-neighbours.md) has the fixes.

| | severity | finding | fix |
| --- | --- | --- | --- |
| S1 | critical, shown | **Anyone could stop any listed router in 0.3 s.** A move that used up a frame's retries and also said `CLOSE` closed its link twice, which took another link out of the table, until none was left. | A link closes once (`HostileDiallerTest`, and the fuzz target `link-sequences`). |
| S5 | high, shown | A host could take a source from 4 guards to 16, by flooding its leases. | A client-only router keeps to four (`ClientOnlyTest`, `GuardSetTest`). |
| S7 | medium, shown | A stranger could slow what one address sent to another, by asking to be answered at the other's lease ids. | A NACK names a hash of the gateway and the lease id (`BorrowedLeaseTest`). |
| S8 | medium, shown | A client-only router told its wall clock to any router that it dialled. | It answers no question (`ClientOnlyTest`). |
| S12 | high, shown | An owner and its own far hop could send notices and keepalives through honest hops without credit or limit, and notices go ahead of cells. | Both are limited for each tunnel (`JammedTunnelTest`). |
| S13 | low, shown | A reader whose guard was a replica counted the next floodfill's honest "not found", so five lying replicas were enough. | It does not count (`DeadHotKeyTest`). |

## The newsroom under faults and attack

Two more readers tried `15ca741` on real processes. The fixes are in [the journal](../decisions/newsroom-what-is-known.md), and their tests are `TruthfulnessTest`, `JunkTest` and `StreamServerTest`.

| | severity | finding | fix |
| --- | --- | --- | --- |
| P1 | high | A host that had lost its disk served its empty directory as the truth, so tips were sealed to too few, and replies hidden. | As N14. |
| P2 | medium | A tip that was said to be erased came back from a host that had been down. | "Erased" needs every host, and a stale host is not believed alone. |
| P3 | medium | "Not sent" was said when one host was full and another silent. | It needs a refusal from every host. |
| P4 | medium | A host said that it had caught up before it had the files. | It waits for them, and `status` says so until then. |
| P5 | medium | Deleting a thread left the replies that this desk had not fetched. | It fetches first. |
| P6 | medium | A host that was once full did not copy what it had missed for an hour. | It copies as soon as there is room. |
| P7 | low | Deleting a reply that no host had could never be confirmed. | A host takes any tombstone that has a proof of work. |
| S2 | high | One hostile host could bury every new tip under free tombstones. | Tombstones need a proof of work, and a desk keeps a cursor for each host. |
| S3 | high | A stranger who acknowledged nothing could use up a host's memory for answers. | Strangers share one budget, and the stream that has held most for longest is ended. |
| S4 | high | Empty letters were nearly free, and a desk fetched only 776 a check. | A least size, a price that rises with the rate, and 128 requests in flight. |
| S9 | low | Files dated years ahead left a tombstone that no host took. | Such a letter is malformed. |

After those fixes, one more reader [checked a record of real sources and desks](newsroom-rounds.md) against each promise.

| | severity | finding | fix |
| --- | --- | --- | --- |
| P8 | low | A source who wrote while their last tip's hosts were down or stale gave both tips one number. Every later visit then counted one tip too few, with no warning, which invites sending it again. | Tips with the same number are counted. |
| P9 | medium | **`tip replies --to` hid every later reply, for good.** A source's deletion erases a reply's files first. If a host did not confirm that, the reply stayed without them. The command then stopped at that reply each time, and `--delete` could not remove it. | It shows every reply, says that the files have been deleted, and can delete what is left. Any other failure to save is reported at the end (`TruthfulnessTest`). |

A second reader checked again, and found two more.

| | severity | finding | fix |
| --- | --- | --- | --- |
| P10 | medium | **A desk forgot its warning that mail may be lost when it locked.** It stored the new epoch at once, and kept the warning only in memory. If a check found it while nobody was looking and the desk then locked itself, it was never shown again. | The warning is stored until it has been printed, or shown in a page that a person asked for. |
| P11 | low | After every copy of some files is lost, each check says that they "could not be fetched", and names only a deletion or a host that is down as causes. | It [says once that they are lost](../bugs/lost-files-misreported.md), when every host has answered. |

## What changed in the router

2027-01-05. A reader who wrote none of it spent under half an hour on what changed in `core` and `node` between `15ca741` and `d85d4f3`. What was shown was run in virtual time, on one seed.
Nothing was fuzzed or run on real processes, and the daemon was not read. Only S14 is mended.

| | severity | finding | fix |
| --- | --- | --- | --- |
| S14 | high, shown | **Anyone who can forge a source address could ask a relay whose guard it is.** A holder of backups answers 8 requests a second in all. A request forged in a router's name used one up only if that router had left a backup, and the attacker counted what was left for its own: 15 in place of 16. Many addresses can be tried at once, so whoever had found a destination's guards could search all listed routers for its IP address. | A request must name the id of the link that left the backup (`PeerBackupTest`). |
| S15 | medium, shown | **A few crowded subnets can make an attacker every newcomer's guard in a small network.** Every four floodfills that a stranger starts promote one more honest relay, and guards are not drawn from floodfills while there are ten other relays. Against 30 honest relays, 20 hostile relays and 3 hostile floodfills got 16 of 40 new guards. With 64 floodfills in each of those 3 subnets, all 30 were promoted, and they got 40 of 40. With 12 hostile relays it gained nothing. By arithmetic, seven such subnets promote about 100. | Mended: promotion for load stops at a quarter of the subnets with a relay (`CrowdedSubnetTest`). The twelve that are always promoted still are not guards. |
| S16 | medium, shown | **A machine in a subnet can ask a relay whether it is the guard of a router there.** A holder keeps 8 backups for each subnet. The attacker leaves ten and counts those that come back: 7 beside the owner, and 8 elsewhere. It needs no forgery, but a machine in every subnet that it asks about. | The quota is now a secret number from 8 to 39 for each subnet (`PeerBackupTest`). A machine that keeps it full still sees a backup come or go. |
| S17 | medium, read | **A busy sender ignores NACKs.** While an outbound tunnel has a queue, it leaves the gateway's early key out of a datagram's instruction. The endpoint's NACK names a hash that covers that key (S7), and so matches no route; that the two names differ was shown. The sender then learns of a full gateway or a dead lease only by a timeout. No message is lost by it. | Mended: the tunnel translates the name back (`NackTargetTest`). Leaving the key out of the hash would let a peer cause NACKs for another's lease again, with a key that cannot be used. |
| S18 | low, shown | **A client-only router holds backups, and returns them.** Any router that it dials can leave 1,001 bytes there and fetch them. If that link then fails, the client sends offers to it for 5 minutes, from whichever network it is on by then (read). | It ignores them (`PeerBackupTest`). |
| S19 | low, read | A backup is 40 times the size of its request, and offers go on for 5 minutes unasked. Whoever shares or once had an address can leave backups from it at every relay, and so aim both at it. | [Mended](../bugs/backup-amplification.md). |
| S20 | low, read | Two subnets can fill a holder, not 128. A deposit that replaces one at the same endpoint is not checked against its own subnet's share, and is counted there from then on, so a link that moves frees the first subnet's places. | [Mended](../bugs/backup-quota.md). |
| S21 | low, read | One "congested" notice of 6 s ends a tunnel, outside the limit on such moves. The threat model said that this notice was limited. A hop has other ways to end its tunnel. | The threat model says so. |
| S22 | low, read | Junk with a deferrable packet's first byte wakes nobody, so it can fill that socket's buffer while a quiet router sleeps, and the kernel then drops keepalives and acks. Probes recover from it. Also, the port is now shared (`SO_REUSEPORT`), so another process of the same user can bind it. | Open. |

**Looked for, and not found,** by reading: an unchecked exception from a backup, a membership answer, a full bucket, a lease set's share, a packet train or a worker's result; a reply loop between
stranded routers; a frame that reaches the layers above with a clock that is behind; a session init accepted twice while a worker has it; a way for a subnet's members to get more than one replica, list or hop; a break of promises 1 to 3.

## A second look at what changed

2027-01-05. A reader who wrote none of it spent about half an hour on what changed in `core` and the newsroom between `7d5b5f7f` and `6a33da10`. What was shown was run in virtual time, on one seed;
S23 and S24 with the router's own heap of 192 MB, which the attackers shared. Nothing was fuzzed or run on real processes. The daemon, the pages and a desk's fetching of files were not read.

| | severity | finding | fix |
| --- | --- | --- | --- |
| S23 | critical, shown | **Anyone could exhaust a relay's heap through its tunnels.** Each queue was bounded in packed cells, but not their sum, and a datagram of 8 bytes takes over 50 in a gateway's queue. Under 290 inbound tunnels from three subnets, with next to no credit and about 100 MB of such datagrams in 70 s, ended in `OutOfMemoryError`. The gateway's part is older than these changes. The pool for overdue tunnels doubled the number of tunnels, so that full windows at middle hops alone came to 150 MB (arithmetic). | All hops' queues together hold at most 48 MB (`HopMemoryTest`). The same attack with 512 tunnels leaves the heap at about 50 MB. With links' queues and tables of leases full as well, the sum is near the heap's size (arithmetic); that was not tried. That limit has since given way to [credit against reserved memory](../bugs/sum-of-bounds.md). |
| S24 | critical, shown in part | **A closed endpoint kept its table of leases and its blocked datagrams**, and one datagram on a slow link kept the hop in memory. An attacker who built, filled and closed 80 tunnels a second brought the heap to 173 MB in 50 s, and then its slow link failed. | A hop frees both when it closes (`QueueMemoryLimitTest`). The same attack reaches 16 MB. |
| S25 | medium, shown in part | **One bootstrap peer can be the source of every backup.** A list's date has no upper bound, and a holder that no list names gets the newest. A list dated far ahead was still chosen for 4 guards of 4 after 399 newer honest ones. It is saved, never expires, and can be different for each router that asks. | Mended: [dates ahead are refused](../bugs/future-peer-list.md), and holders get lists of different signers. |
| S26 | medium, shown | **Blocked datagrams escape credit and priority.** Their cells' credit comes back at once, and all 256 leave with the priority of the one cell that stores their lease. On a line of 1 Mbit/s, 1,024 sent like that delayed another tunnel's reserved cell to the same gateway from 55 to 665 ms. Nothing is lost. | Open. Released datagrams should go as best effort. [Since mended](../bugs/accepted-cells-dropped.md). |
| S27 | medium, shown in part | **One hostile host controls the epoch.** Hosts and readers take the highest that anyone claims. By raising it, a host makes every desk, and every source with a stored tip, hear that mail may have been lost, which invites sending again or by another way. By always claiming the largest number it hides every true change, and an honest host's step from there overflows. | Mended: [the epoch is gone](../bugs/epoch.md). |
| S28 | low, read | The second draw of guards is not confined to a new network or to floodfills. It is armed whenever a path is drawn from a list with under ten other relays, again after each restart, and also drops saved guards that are outside their role just then. | The threat model says so. |
| S29 | low, read | A former neighbour can make a router that has restarted behind a NAT count as reachable, with one `DIAL_BACK` that says it is new. It took three visitors before. The router is then listed as a relay that nobody can dial. One `PROBE` for an invented router overturns a provisional result in a small network. | Mended: a dial-back needs a token. |
| S30 | low, read | An overdue tunnel stays in the second pool when it is used again, so an attacker can hold twice a relay's reservations in use, which is more than the expedited class gets. | [The promises](../../docs/promises.md#5-overload-is-refused-not-dropped) say so. [Since mended](../bugs/sum-of-bounds.md): there is no second pool. |
| S31 | low, read | A stale host stops holding back provisional tips once any host of its old roster says that it is not stale, and lists them to such a host at any time. That host may have been removed since. | The threat model says so. |
| S32 | low, read | Small costs that one peer can impose. A floodfill in a small network makes a router fetch all lists every 10 s. A neighbour keeps a router's quiet links on frequent keepalives. Relays that understate their lines move a bound between roles into the margin. A letter whose files never come keeps a host's daily notice going. | Open. |

**Looked for, and not found,** by reading: an unchecked exception or a failed assertion from an instruction, a peer list, a dial-back, credit, a lookup or the bounds between roles; a datagram that the table sends to
another lease; an index past 16 bits; a way to read `DIAL_BACK`'s flag without being at the address that is dialled; a reply loop between stranded routers; a second draw of a source's guards; a tip sealed to
a host, or to a removed journalist while an honest host with the newer roster answers; a tip that one host can hide while an honest one that has caught up has it; a break of promises 1 to 3.
