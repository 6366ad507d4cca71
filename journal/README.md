# The journal

One entry for each decision that shaped Hollowmere: the problem, the options with their numbers, and what went wrong. An entry
describes the code as it was when it was written. [The protocol](../docs/protocol.md) says how things stand now.

Up to `cc99feb`, real routers' CPU and memory were measured with the JVM options of `--testnet`, unless an entry says otherwise. Those that shipped
then cost more. [Now there is one set](decisions/router-cpu-and-memory.md).

| folder | has |
| --- | --- |
| [decisions](decisions/README.md) | why it is this way and not another |
| [bugs](bugs/README.md) | one entry for each, open or mended |
| [measurements](measurements/README.md) | runs, with their commands, the bad ones too |
| [reviews](reviews/README.md) | what second readers, testers and attackers found |

`scripts/journal-index` writes those four lists. Below are the main entries by topic.

## The review of `557cbaf4`

- [The bugs](bugs/README.md): one entry for each, open or mended.
- [The checks of every promise](reviews/promise-checks.md) on real processes, the bad runs too.
- [What the fixes cost](measurements/cost-of-the-fixes.md), [the fault search after them](measurements/fault-search-after-the-merge.md), and [the review's attacks, repeated](reviews/attacks-repeated.md).
- Fresh attempts [to unmask](reviews/unmasking-again.md) and [to silence](reviews/floods-second-attempt.md) with one machine, and [a third at floods](reviews/floods-third-attempt.md).
- Second readings of the tests that changed: [the last fixes](reviews/changed-tests-last.md), [daemon](reviews/changed-tests-daemon.md), [desk](reviews/changed-tests-desk.md), [hosts](reviews/changed-tests-hosts.md), [membership](reviews/changed-tests-membership.md), [relays](reviews/changed-tests-relays.md), [second reading](reviews/changed-tests-second-reading.md), [sources](reviews/changed-tests-sources.md), [streams](reviews/changed-tests-streams.md), [time](reviews/changed-tests-time.md), [tunnels](reviews/changed-tests-tunnels.md), [transfers](reviews/changed-tests-transfers.md), [moving hosts](reviews/changed-tests-moving-hosts.md), [after the testers](reviews/changed-tests-after-testers.md).

## The job, and how well it is done

- [The job](decisions/the-job.md): what is measured, the target, and the first choices.
- [The first working commit](measurements/first-working.md): where later versions are timed from.
- [Scale](measurements/scale.md): the scenarios in large simulated networks.
- [Real machines](measurements/real-machines.md): real routers on several machines.
- [Old against new](measurements/old-against-new.md): waits, CPU, memory and bytes of two versions, run alternately on real processes.
- [Real processes after `15ca741`](measurements/real-processes-after-15ca741.md): a better `outage`, a worse `everyday`, and one run with unexplained failures.
- [`unsteady` and `everyday` on real processes](measurements/real-processes-unsteady.md): no failures, a p99 that misses its target, and a rise in CPU time that did not repeat.
- [Against the first working commit](measurements/against-first-working.md), and [against i2pd and Tor](measurements/against-i2pd-and-tor.md).
- [A busy machine](measurements/busy-machine.md): what one router and one machine can carry.
- [Trade-offs](measurements/trade-offs.md): what copies, repair, renewals and liveness each cost and buy.

## The code itself

- [Packages, names and shared primitives](decisions/packages-and-names.md): one scripted change, and what it cost.
- [A first reader](reviews/first-reader.md): what misled a newcomer, what was mended, and what remains.
- [A second reader](reviews/second-reader.md): the same exercise after those mends, and the little that it found.

## Hard cases

- [Rebuild storms](decisions/rebuild-storms.md): when a tenth of the routers vanish at once.
- [Stale leases](decisions/stale-leases.md): when a published tunnel has died.
- [Hotspots](measurements/hotspots.md): when three destinations draw most of the lookups.
- [A vanished destination](decisions/vanished-destinations.md): when all who were talking to it keep asking.
- [Every scenario after the redesign](measurements/scenarios-after-the-redesign.md), old beside new, with the targets that are missed.
- [Every scenario after 15ca741](measurements/scenarios-after-15ca741.md): changing lines, crowds and hosting ranges together, and a regression that they hid.
- [Congestion control](decisions/congestion-control.md) above the links: one signal, and windows against rates.
- [Overload](decisions/overload.md): who must yield in a surge, in the first design.

## Links and cryptography

- [Calling libsodium](decisions/crypto-libsodium.md) without allocating.
- [Early frames](decisions/link-early-frames.md): sending before the handshake is answered.
- [Repair and congestion](decisions/link-repair-and-congestion.md): how a link resends, backs off and gives up.
- [Loss detection and the window](decisions/link-congestion-control.md) on real lines: by delay, or by delivery rate.
- [The uplink](decisions/uplink-capacity.md): finding out what it carries, whatever neighbours say.
- [Lines that change](decisions/changing-lines.md): packet trains, longer routes, failing tunnels and smaller receipts.
- [Receipts on a narrow line](decisions/smaller-receipts.md): a table of leases, known leases, and `unsteady` on real processes.
- [Does each rule of congestion control have a test?](reviews/congestion-rules-tested.md)
- [Acks, keepalives and roaming](decisions/link-acks-and-liveness.md): fewer packets, and links that outlive an address.
- [Deferrable packets](decisions/deferrable-packets.md): not waking for acks and keepalives.
- [Quiet links, quick acks and a smaller heap](decisions/quiet-links-and-quick-acks.md): fewer packets, wake-ups and megabytes, and the targets still missed.
- [Invalid keys](decisions/invalid-keys.md), and retry loops that keep a dead choice.
- [Postage](decisions/link-postage.md): why a router cannot be made to flood a bystander.

## Tunnels

- [Cells](decisions/tunnel-cells.md) that carry no mark, and tunnels that are known to work.
- [Cell sizes](decisions/cell-sizes.md): what a second and third size save, and what they tell a relay.
- [Path bias](decisions/path-bias.md): guards that fail paths, and relays that lie about their lines.
- [One operator](decisions/tunnel-one-operator.md): why a hop is known by its subnet too.
- [Roles](decisions/relay-roles.md): one rule for small networks, in place of making way, withdrawing and redrawing.
- [Rings](decisions/tunnel-rings.md): keeping a peer from feeling for guards.
- [Turns at a gateway](decisions/gateway-turns.md): a conversation beside a flood of openings.
- [Silent guards](decisions/tunnel-silent-guards.md): starting up among relays that drop.
- [Hostile neighbours](decisions/hostile-neighbours.md): a link that closed twice, a jam taken for idleness, and a source's guards.
- [Rent](decisions/tunnel-rent.md): taking back reservations that nobody uses.
- [A budget of builds](decisions/tunnel-build-budget.md) for the whole router.

## The network database

- [The table](decisions/netdb-table.md): knowing the floodfills, the relays and the time.
- [A cold start](decisions/netdb-cold-start.md): a network that started as two.
- [Joining](decisions/netdb-joining.md): networks that never formed, and relays that do not exist.
- [Crowded hosting ranges](decisions/netdb-crowded-subnets.md): all members of a subnet share the part of one.
- [Promotion](decisions/netdb-promotion.md): relays that become floodfills when there are too few.
- [What the database costs](decisions/netdb-cost.md): renewals, lookups and lists, and their timeouts.
- [False denials](decisions/netdb-false-denials.md): "not found" after a partition, and the load of a crowd at an absent address.
- [Hostile lists and NAT](decisions/netdb-hostile-lists-and-nat.md): floodfills that invent relays together, and dial-backs that prove nothing.
- [Junk](decisions/netdb-junk.md): publishing at a floodfill that an attacker has filled.
- [Marking](decisions/marking-by-floodfills.md): what a floodfill may tell one router alone.

## Garlic and streams

- [Sessions](decisions/garlic-sessions.md): one for each stream, behind a masked header.
- [Proof of work](decisions/garlic-proof-of-work.md) for openings, under a flood only.
- [Copies and routes](decisions/stream-copies-and-routes.md): when to send twice, and a route that anonymity forbids.
- [Hedging](decisions/stream-hedging.md) only after a failure, and what that saves.
- [Admission](decisions/stream-admission.md) that cannot shut a peer out, and what it costs in overload.
- [Crowds](decisions/crowds.md): a published share against refusal by experience, and openings on other cores.
- [A surge beside conversations](decisions/surge.md): transfers that yield at once, who is limited, and a gateway that holds one datagram.
- [Congestion](decisions/stream-congestion.md): transfers, busy gateways and overload.
- [Hoarding](decisions/stream-hoarding.md): messages that are begun and never finished.
- [Walled in](decisions/stream-walled-in.md): a stream that its own earlier tries had barred.

## The daemon and its applications

- [A small network on real processes](measurements/small-network-on-real-processes.md): half of twelve routers die, and what still fails.
- [A router's CPU and memory](decisions/router-cpu-and-memory.md): one set of JVM options, and what a crowd costs a destination.
- [A router's footprint](decisions/router-footprint.md): one thread, the quick compiler and a shared start-up cache.
- [Fail-stop](decisions/fail-stop.md): a router that meets a bug exits.
- [A whole network that is suspended](decisions/suspended-machine.md): tunnels that expired unnoticed, and a void run of `./check`.
- [The socket and mailboxes](decisions/socket-and-mailboxes.md): handing messages over.
- [Power loss](decisions/mailbox-power-loss.md): whether a mailbox's receipt survives it.
- [Byte streams](decisions/apps-byte-streams.md): credit, and when to say "connected".
- [Aliases](decisions/apps-aliases.md): finding a destination from a hash.
- [Drops](decisions/drop-resuming.md): how a submission resumed, before newsrooms replaced them.
- [The console and the packages](decisions/operator-console-and-packages.md): a page with no script, and what is shipped.

## Newsrooms

- [The newsroom format](decisions/newsroom-format.md): items, tombstones, boxes and prekeys.
- [Newsroom hosts, uploads and pages](decisions/newsroom-hosts-and-pages.md): choices, speed, memory and faults.
- [Pages that keep a hurried source safe](decisions/newsroom-safe-defaults.md): Back, lost attachments, and what mat2 gets wrong.
- [An inbox for 1,000 threads](decisions/newsroom-inbox.md): search, sharing deletions, and the daily notice.
- [Small files first, and leaving a dead host on a slow line](decisions/newsroom-transfers.md): rounds of growing prefixes, a timeout on acknowledged bytes, and a last check of the pages.
- [The newsroom's fault search](decisions/newsroom-fault-search.md): replaying blocking code, what it found, and real power loss.
- [Telling people only what is known](decisions/newsroom-what-is-known.md): stale hosts, junk, and callers that acknowledge nothing.
- [Warning of lost mail, and sending through a stale host](decisions/newsroom-loss-and-stale-hosts.md): the epoch, provisional tips, and 1 GB on a laptop's line.
- [The newsroom's last search](measurements/newsroom-last-search.md): the seeds that still fail, five cures, power cuts and the laptop's line.

## The lab

- [Windows](decisions/sim-windows.md): one deterministic simulation on many threads.
- [Stand-in cryptography](decisions/sim-stand-in-crypto.md) for large simulations.
- [A line that narrows](decisions/narrow-lines.md), and relays that step aside.
- [The fault search](measurements/sim-fault-search.md): what it has found.
- [Promise 4 by addition](decisions/restart-budget.md): a share of the 45 s for each step, and what still misses it.
- [Peer backups](decisions/peer-backups.md): a wiped router whose bootstrap list is dead.
- [Signed peer lists](decisions/signed-peer-lists.md): backups that need no destination's key, and the last misses of promise 4.
- [Real lines](decisions/lab-real-lines.md): their model, computing time, and the calm search.
- [The calm search](measurements/calm-search.md): its distribution, and the disagreements between routers that it found.
- [The first paths of a new network](decisions/provisional-paths.md), and what still fails when lines change.
- [The history](decisions/lab-history.md): small enough to keep, carry and check.
- [The checker](decisions/lab-checker.md): showing that it can fail.
- [Cost by purpose](decisions/lab-cost-by-purpose.md): where bytes, packets and time go.
- [Real against simulated](measurements/lab-bench-against-sim.md): the first figures from real processes.
- [Loosened tests, and other seeds](reviews/tests-on-other-seeds.md): what it took to restore them, and what other seeds found.
- [Changed tests, checked by someone else](reviews/changed-tests-reviewed.md): which became weaker, and which old ones fail today.
- [Tests that could fail now and then](reviews/flaky-tests.md): their races, and the risks that remain.
- [Fuzzing](decisions/fuzzing.md): reaching the parsers behind the cryptography.
