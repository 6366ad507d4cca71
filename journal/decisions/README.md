# Decisions

Written by `scripts/journal-index`.

- [A cheaper start, and huge pages for code](a-cheaper-start.md)
- [A hundred thousand streams to one address](a-hundred-thousand-streams.md)
- [A page of many files](a-page-of-many-files.md)
- [A phrase that a phone can stretch](a-phrase-that-a-phone-can-stretch.md)
- [A restart with the full table](a-restart-with-the-full-table.md)
- [Where a source's start goes](a-sources-start.md)
- [A transfer's first seconds](a-transfers-first-seconds.md)
- [An ack is written only when it is certain what it means](acks-only-when-certain.md)
- [A floodfill has a router's address or its key, and not both](address-or-key.md)
- [Matching an answer to its question](answers-through-drops.md)
- [Finding a destination from a hash](apps-aliases.md)
- [Byte streams: credit, and when to say "connected"](apps-byte-streams.md)
- [Arbiters for hosts that have no room to catch up](arbiters.md)
- [Backing off from dead leases](backing-off-from-dead-leases.md)
- [What a bridge tells its operator](bridge-status.md)
- [Bridges: link packets in WebSockets, behind an ordinary site](bridges.md)
- [A busy relay: fewer passes of the cipher, and runs for the kernel](busy-relay.md)
- [Byte streams in one flight](byte-streams-in-one-flight.md)
- [A full address's callers share their turns](callers-share-their-turns.md)
- [Capacity counts for more only where a liar gains no end](capacity-weights.md)
- [Catching up while mail arrives](catching-up-under-load.md)
- [Cell sizes](cell-sizes.md)
- [Lines that change](changing-lines.md)
- [A chat whose mail comes in any order](chat-order-and-members.md)
- [A messenger on drops](chat.md)
- [`./check` runs named steps](check-in-steps.md)
- [Libraries for Python and Node, and a router inside a Java application](client-libraries.md)
- [A full address closes until it has read its backlog](closing-a-full-address.md)
- [Closing the log of a mailbox's earlier run](closing-a-writers-log.md)
- [The optimising compiler, once a router is busy](compiler-on-demand.md)
- [Congestion control above the links](congestion-control.md)
- [Conversations before transfers, on real processes](conversations-before-transfers.md)
- [Whoever changes a group's members then reads their mail](crossed-changes-of-members.md)
- [A crowd of strangers](crowds.md)
- [Calling libsodium without allocating](crypto-libsodium.md)
- [Not waking for acks and keepalives](deferrable-packets.md)
- [Doing less as soon as the cores are full](doing-less-on-full-cores.md)
- [How a drop resumes, and what that leaves behind](drop-resuming.md)
- [Drops: mail for someone whose router is off](drops.md)
- [Encrypting the chat's file](encrypting-the-chat.md)
- [Erasing mail only by acks](erasing-only-by-acks.md)
- [Erasing the picks of acknowledged mail](erasing-spent-picks.md)
- [Facts at hosts: listing them, room for them, and moves](facts-at-hosts.md)
- [Fail-stop: a router that meets a bug exits](fail-stop.md)
- [Transfers at the speed of the line](fast-transfers.md)
- [Fewer wake-ups, and a shorter repair](fewer-wake-ups.md)
- [The price of a turn: a flatter path](flat-path.md)
- [Newsrooms of format 1 open in place](format-1.md)
- [Fuzzing behind the cryptography](fuzzing.md)
- [Work for openings](garlic-proof-of-work.md)
- [One session for each stream, behind a masked header](garlic-sessions.md)
- [A conversation beside a flood of openings](gateway-turns.md)
- [Gossip by ids, and one fetch at a start](gossip-by-ids.md)
- [Granting turns to a crowd](granting-turns-to-a-crowd.md)
- [The guards of a new network](guards-of-a-new-network.md)
- [Hosted mail on a thin line](hosted-mail-on-a-thin-line.md)
- [Hostile neighbours, and a relay that took a jam for idleness](hostile-neighbours.md)
- [How many tunnels a router needs](how-many-tunnels.md)
- [Invalid keys, and retry loops that keep a dead choice](invalid-keys.md)
- [Sites for invited readers](invited-readers.md)
- [Can the checker fail?](lab-checker.md)
- [Where bytes, packets and time go](lab-cost-by-purpose.md)
- [A history that is small enough to keep, carry and check](lab-history.md)
- [Real lines in the lab](lab-real-lines.md)
- [A hidden address keeps its middle hops](lasting-middle-hops.md)
- [Doing less when everybody is late](lateness.md)
- [Leaving dead and narrowed relays sooner](leaving-bad-relays-sooner.md)
- [Acks, keepalives, dead neighbours and roaming](link-acks-and-liveness.md)
- [A link's loss detection and window, on real lines](link-congestion-control.md)
- [Frames before the handshake is answered](link-early-frames.md)
- [Paying for dials to strangers](link-postage.md)
- [How a link repairs losses, backs off and gives up](link-repair-and-congestion.md)
- [Lists of relays took half of the CPU in an outage](lists-in-an-outage.md)
- [A long message in one flight](long-messages.md)
- [Mail as facts](mail-as-facts.md)
- [Mailboxes under real power loss](mailbox-power-loss.md)
- [Mailboxes on the store](mailboxes-on-the-store.md)
- [Many drops at three hosts](many-drops-at-a-host.md)
- [What a floodfill may tell one router](marking-by-floodfills.md)
- [Modules by who runs them](modules-by-who-runs-them.md)
- [A monthly cap is a line that narrows](monthly-cap.md)
- [A line that narrows, and relays that step aside](narrow-lines.md)
- [A network that started as two](netdb-cold-start.md)
- [What the network database costs](netdb-cost.md)
- [Crowded hosting ranges](netdb-crowded-subnets.md)
- ["Not found" for a live address, and the load of an absent one](netdb-false-denials.md)
- [Floodfills that lie together, and a NAT that remembers](netdb-hostile-lists-and-nat.md)
- [Joining without a circular wait, and whom to count](netdb-joining.md)
- [A floodfill that is full of junk](netdb-junk.md)
- [Floodfills that appoint themselves](netdb-promotion.md)
- [Knowing the floodfills, the relays and the time](netdb-table.md)
- [A network file: a way in that outlasts the first relays](network-file.md)
- [Absences in the newsroom's search](newsroom-absences.md)
- [Check each copy before it leaves](newsroom-checking-copies.md)
- [Cleaning builds a new file from what is known to be content](newsroom-cleaning.md)
- [Sources and desks on the store](newsroom-clients-on-the-store.md)
- [The newsroom's fault search](newsroom-fault-search.md)
- [The newsroom format](newsroom-format.md)
- [The source is asked about what a copy hides](newsroom-hidden-content.md)
- [Newsroom hosts, uploads and pages](newsroom-hosts-and-pages.md)
- [An inbox for 1,000 threads, and hearing of a tip](newsroom-inbox.md)
- [Warning of lost mail, and sending through a stale host](newsroom-loss-and-stale-hosts.md)
- [The newsroom on the store: rosters, hosts and the migration](newsroom-on-the-store.md)
- [Pages that keep a hurried source safe](newsroom-safe-defaults.md)
- [Small files first, and leaving a dead host on a slow line](newsroom-transfers.md)
- [Telling people only what is known](newsroom-what-is-known.md)
- [One address under load](one-address-under-load.md)
- [One admission](one-admission.md)
- [One contract for the clients](one-contract-for-the-clients.md)
- [One congestion controller](one-controller.md)
- [One harness for every black-box check](one-harness.md)
- [One class decides what is believed of the table](one-judge-of-the-table.md)
- [One replicated store](one-replicated-store.md)
- [The console and the packages](operator-console-and-packages.md)
- [Bundles for Windows, macOS and ARM](other-systems.md)
- [Overload: who must yield, and how soon](overload.md)
- [Packages, names and shared primitives](packages-and-names.md)
- [Guards that fail paths, and relays that lie](path-bias.md)
- [A wiped router whose bootstrap list is dead](peer-backups.md)
- [The first paths of a new network](provisional-paths.md)
- [Quiet links, quick acks and a smaller heap](quiet-links-and-quick-acks.md)
- [Rebuild storms](rebuild-storms.md)
- [A floodfill keeps records or unlisted routers' addresses](records-or-addresses.md)
- [A relay and a client are assembled apart](relay-and-client.md)
- [Roles: one rule for small networks](relay-roles.md)
- [Promise 4 by addition](restart-budget.md)
- [Resting on full cores](resting-on-full-cores.md)
- [Resuming a run](resuming-a-run.md)
- [Room for records and tunnels, with no operator's help](room-by-default.md)
- [Room for the streams of a crowd](room-for-crowds.md)
- [Room for the tunnels that are needed](room-for-tunnels.md)
- [A router's CPU and memory, with the options that ship](router-cpu-and-memory.md)
- [A router's footprint: one thread, the quick compiler and a shared start-up cache](router-footprint.md)
- [A mailbox's index is a B+ tree with sealed pages](sealed-index.md)
- [A library's streams to one peer form a series](series-of-streams.md)
- [`share` and `get`: files from one person to another](share-and-get.md)
- [Short names, and a secure context for sites](short-names.md)
- [Backups that a bootstrap peer signs](signed-peer-lists.md)
- [No lookup gives a verdict](silence-proves-nothing.md)
- [A stand-in for the cryptography in large simulations](sim-stand-in-crypto.md)
- [Running one simulation on many threads](sim-windows.md)
- [Devices that sleep](sleeping-devices.md)
- [One address on several routers](slots.md)
- [Slowness is not death](slowness-is-not-death.md)
- [The mail search draws tiny bounds](small-bounds-in-the-mail-search.md)
- [Receipts on a narrow line](smaller-receipts.md)
- [Handing messages over: the application socket and mailboxes](socket-and-mailboxes.md)
- [Sorting a refused change](sorting-a-refused-change.md)
- [Stale leases](stale-leases.md)
- [Admission that cannot shut a peer out](stream-admission.md)
- [Transfers, busy gateways and overload](stream-congestion.md)
- [Second copies, and a route that anonymity forbids](stream-copies-and-routes.md)
- [Hedging only after a failure](stream-hedging.md)
- [Messages that are begun and never finished](stream-hoarding.md)
- [A stream that its own earlier tries had walled in](stream-walled-in.md)
- [A surge beside conversations](surge.md)
- [A whole network that is suspended](suspended-machine.md)
- [A floodfill doubts an absence for ten minutes](ten-minutes-of-doubt.md)
- [What a message costs a busy address's thread](the-busy-thread.md)
- [The job, the target and the first choices](the-job.md)
- [The source's page in a browser's tab](the-sources-web-page.md)
- [The tail in outages](the-tail-in-outages.md)
- [A budget of builds for the whole router](tunnel-build-budget.md)
- [Cells that carry no mark, and tunnels that are known to work](tunnel-cells.md)
- [A hop is known by its subnet, not only by its identity](tunnel-one-operator.md)
- [Rent for reservations](tunnel-rent.md)
- [Rings: keeping a peer from feeling for guards](tunnel-rings.md)
- [Starting up among relays that drop](tunnel-silent-guards.md)
- [Which hand-written twins stay](twins-that-stay.md)
- [Wide inbound tunnels that are never published](unpublished-tunnels-for-transfers.md)
- [Upgrading a mailbox to facts](upgrading-to-facts.md)
- [What an ordinary router spends, and where a third of its bytes went](upkeep.md)
- [Finding out what the uplink carries](uplink-capacity.md)
- [When a popular destination dies](vanished-destinations.md)
- [How a server tells its visitors apart](visitors-of-a-site.md)
- [What an ack names](what-an-ack-names.md)
- [What links can still save, and rests that end when the cores have room](what-links-can-save.md)
- [What cheaper upkeep can save](what-upkeep-can-save.md)
- [Which text is plain](which-text-is-plain.md)
- [Who holds a seat](who-holds-a-seat.md)
- [Who rests, and for how long](who-rests.md)
- [Work that is in the history, but not in the tree](work-beside-the-tree.md)
- [Writing to one host](writing-to-one-host.md)
