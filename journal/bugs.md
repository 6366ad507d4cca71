# The bugs found since `557cbaf4`

The ids are those of the review of that commit. A bug that was found later is "new".

## Open

| bug | findings |
| --- | --- |
| [A desk is warned of a loss after disks and hosts were replaced one at a time](bug-false-warning-after-new-host.md) | new |
| [Some earlier fixes have no test](bug-fixes-without-tests.md) | K20 |
| [A flood from many addresses can end streams that pause](bug-flood-ends-paused-streams.md) | new |
| [A flood of new streams fails other people's first messages](bug-flood-of-new-streams.md) | new |
| [When a peer's gateways were full, messages timed out and were not refused](bug-full-gateways-time-out.md) | Q3 |
| [Three liars that answer last keep the time in doubt](bug-late-liars-renew-the-doubt.md) | new |
| [A disk that is lost between two receipts can lose a tip with no warning](bug-loss-between-receipts.md) | new |
| [A mailbox on a lost or old disk loses confirmed mail](bug-mailbox-one-copy.md) | new |
| [A mailbox that was taking mail refused its reader](bug-mailbox-opens-late.md) | new |
| [After a restart, some destinations waited for a tunnel while others had several](bug-many-destinations-restart.md) | A7 |
| [One machine can tell whether an address is hosted on a given floodfill](bug-marked-floodfill.md) | new |
| [A router that finds no majority for the time waits an hour](bug-no-majority-for-an-hour.md) | new |
| [Promise 4 cannot be kept with too few relays, or with no live address](bug-no-route-at-all.md) | A9 |
| [`publish` gives a removal to hosts that cannot vouch for their roster](bug-publish-through-stale-hosts.md) | new |
| [A minority that answers first sets the clock for a moment](bug-quick-liars-set-the-clock.md) | new |
| [One machine finds the relay that hosts a known address, at its next restart](bug-relay-restart-unmasks.md) | new |
| [A restart among overloaded relays can take over 45 s](bug-restart-among-overloaded-relays.md) | K1 |
| [Failures that were seen once, and not explained](bug-seen-once.md) | K18 |
| [Filling destinations with streams shows which share a router](bug-shared-memory-links-destinations.md) | new |
| [An attacker in a router's own /16 can spend its shares at a relay](bug-shared-subnet.md) | new |
| [`publish` drops a silent host that has the last copy of confirmed mail](bug-silent-host-dropped.md) | new |
| [Small holes that a peer can still use](bug-small-holes.md) | K19 |
| [A source is told to try again for a reply's file that no host has](bug-source-not-told-of-lost-files.md) | new |
| [A spare stick's removal of one journalist can bring back another](bug-spare-removal-undoes-another.md) | new |
| [A message timed out although three later ones got through](bug-stream-misses-last-route.md) | new |
| [A surge stalls conversations](bug-surge-stalls-conversations.md) | K15 |
| [Two programs that send one upload at once share its files](bug-two-programs-share-files.md) | new |
| [A link to the web in a cleaned document can name the source](bug-web-links-name-source.md) | new |

## No fix is possible

| bug | findings |
| --- | --- |
| [A paused virtual machine kept a wrong time for minutes](bug-paused-machine-keeps-wrong-time.md) | A1, F6 |
| [A host with an old disk can release a held-back tip to a removed journalist](bug-provisional-tip-released.md) | new |

## Fixed

| bug | findings |
| --- | --- |
| [A stranger could make a relay drop, delay or ignore what it had accepted](bug-accepted-cells-dropped.md) | E6, E7, E8, E10 |
| [One peer could fill the heap with records of ACKs](bug-ack-records-fill-the-heap.md) | D3 |
| [A `.b32.i2p` name was not found while its owner was online](bug-alias-denied.md) | new |
| [The audit blamed a router for the time in which it was frozen](bug-audit-counts-frozen-time.md) | K21 |
| [Peer backups could be aimed at an address that the attacker had left](bug-backup-amplification.md) | new |
| [A killed backup left a copy of the desk in its folder](bug-backup-copy-left.md) | B16 |
| [Restoring the only desk lost confirmed tips](bug-backup-loses-tips.md) | B7 |
| [Two subnets could fill a holder of peer backups](bug-backup-quota.md) | new |
| [Two applications that both pipelined deadlocked](bug-blocked-acks.md) | H12 |
| [One address could stop all cells on a link of its choice](bug-builds-starve-a-link.md) | new |
| [One gateway could fail first contacts by saying "busy"](bug-busy-gateway-fails-first-contacts.md) | new |
| [Three lying floodfills captured a router's table for good](bug-captured-table.md) | F5 |
| [A floodfill could choose a digest, and so escape gossip](bug-chosen-digests.md) | new |
| [Lengths that junk claimed kept real files from a desk](bug-claimed-lengths.md) | G12 |
| [A file that was called cleaned still named the source](bug-cleaned-file-names-source.md) | G3, B6 |
| [Cleaning changed a document's words, and dropped pages](bug-cleaning-changes-content.md) | G2 |
| [A waiting frame kept its closed tunnel and link in memory](bug-closed-hops-in-memory.md) | E1 |
| [A closed destination could build tunnels for ever](bug-closed-pool-builds.md) | E11 |
| [A popular destination behind narrow relays collapsed with no fault](bug-collapse-on-narrow-gateways.md) | K2, Q1, Q2 |
| [Four small faults of the daemon](bug-daemon-small-things.md) | H15 |
| [Datagrams did not arrive in order](bug-datagram-order.md) | A11 |
| [Dead saved guards stopped a router for ten minutes at each start](bug-dead-saved-guards.md) | F1 |
| [Delivered messages stayed in memory](bug-delivered-messages-kept.md) | D5 |
| [A desk was cut off for good from new hosts or new routers](bug-desk-cut-off.md) | G6, B3, J4 |
| [One tunnel's dials took a router's whole thread](bug-dials-take-the-thread.md) | E3 |
| [Sending again, as the program advised, doubled a tip](bug-doubled-tip.md) | B12 |
| [A draft was lost if its page was left while it was being saved](bug-draft-lost-on-leaving.md) | new |
| [Two routers with the same keys could forget each other](bug-duplicate-keys-tie.md) | new |
| [A network time in 1970 put a floodfill into an endless loop](bug-early-time-loop.md) | F4 |
| [An ended stream answered ahead of all others](bug-ended-stream-flood.md) | D8 |
| [An endpoint dropped reserved datagrams for a recipient that worked](bug-endpoint-drops-reserved-datagrams.md) | new |
| [The epoch missed losses, invented others, and obeyed one host](bug-epoch.md) | G8, K8, K10 |
| [Sources were told untrue things about what the hosts had](bug-false-absence.md) | K9, Z2 |
| [`not_found` for an address that was online](bug-false-not-found.md) | A4, K14 |
| [A page said "Sent" for a message that was not sent, and lost a reply's text](bug-false-sent.md) | B4, G10 |
| [With half of a network up but under six relays, a restarted destination was never reached](bug-few-relays.md) | K3, Z3 |
| [`--client` turned client-only mode off](bug-flag-given-twice.md) | H7 |
| [Six subnets among fifty set every clock](bug-floodfills-set-every-clock.md) | F7 |
| [Hosts that could not write could not be read](bug-full-hosts-unread.md) | G9 |
| [A peer list that was dated in the future never expired](bug-future-peer-list.md) | K7 |
| [Garbage filled the larger heap](bug-garbage-fills-heap.md) | new |
| [Guides and packages did not do what they said](bug-guides-and-packages.md) | J2, J3, J5, J7 |
| [One visitor could close a site, and a site could hold its visitor](bug-half-closed-streams.md) | H1 |
| [Handshakes had bounds for each destination, and none for the router](bug-handshake-memory.md) | new |
| [Refusals and junk drove a router to new guards](bug-herding-to-new-guards.md) | V5 |
| [A full host never caught up, and one that could not erase froze its warnings](bug-host-upkeep.md) | G14, G17 |
| [A newsroom's host was a relay and a floodfill, so sources dialled it](bug-host-was-a-floodfill.md) | new |
| [Idle streams kept newcomers out, and filled the heap](bug-idle-streams.md) | D6, H5 |
| [One junk letter stopped every desk for minutes](bug-junk-stalls-desks.md) | G1 |
| [A kept reply was dropped in silence](bug-kept-reply-dropped.md) | B10 |
| [A kept reply was sent after a colleague who could open it had been removed](bug-kept-reply-for-removed-colleague.md) | new |
| [A router that was frozen just before a write handed a message over late](bug-late-hand-over.md) | A8, D10, K12 |
| [One contact card could still put a floodfill into a source's table](bug-late-marks.md) | new |
| [A thread that was starred after the question was erased](bug-late-star.md) | B13 |
| [Honest applications, within every limit, exhausted the router's heap](bug-local-buffers.md) | H6 |
| [Without a UTF-8 locale, texts were destroyed and passphrases lost their secret](bug-locale.md) | H3, B5 |
| [Opening a stranger's long thread ended the desk's program](bug-long-thread.md) | G11 |
| [A peer could use up a destination's lookups](bug-lookups-used-up.md) | D9 |
| [Lost files, and a source's full disk, were blamed on the hosts being down](bug-lost-files-misreported.md) | B15, K11 |
| [One lost packet ended a busy tunnel](bug-lost-lease-ends-tunnel.md) | E9 |
| [A mailbox lost confirmed mail that was only in SQLite's log](bug-mail-in-the-log.md) | A3, H9, H8 |
| [A large mailbox exhausted the heap of a Java reader](bug-mailbox-backlog.md) | H4 |
| [A wrong wall clock made a mailbox store a key twice](bug-mailbox-key-clock.md) | A5, H13 |
| [One address took a router's line with many links](bug-many-links-take-the-line.md) | E4 |
| [One floodfill tied a source's address to the newsroom](bug-marked-relay.md) | V1 |
| [A peer that confirmed nothing stopped all of a destination's answers](bug-memory-for-sending.md) | D4, H2 |
| [A session init could name two prekeys](bug-mixed-prekey-ids.md) | D1, X1, X2, D2 |
| [One address could push newcomers out of a full table of links](bug-newcomers-evicted-first.md) | new |
| [Newsroom files of an older version were called damaged](bug-older-files-called-damaged.md) | J6 |
| [One contact card chose a newcomer's floodfills](bug-one-contact-card.md) | V3, F8 |
| [One wrong bit locked a whole desk, and a damaged backup was accepted](bug-one-wrong-bit.md) | J1 |
| [One host could make a desk erase prekeys that tips still needed](bug-prekeys-erased-on-one-hosts-word.md) | G13 |
| [A router answered a private address](bug-private-address-answered.md) | E12 |
| [`publish` brought back a removed journalist, and dropped hosts whose files nobody had copied](bug-publish.md) | B14, B9 |
| [A server that was found reachable again did not register again](bug-reachable-again-but-unlisted.md) | F10 |
| [A host said that it had caught up while it lacked a file](bug-refused-chunk.md) | G4 |
| [Tips were sealed to a journalist whose removal had been published](bug-removed-journalist.md) | B2, G15 |
| [A replayed link initiation delivered frames twice](bug-replayed-refused-zero-rtt.md) | X3 |
| [A reply that was sent was reported as failed](bug-reply-reported-as-failed.md) | B11 |
| [Twelve datagrams a second kept long messages out](bug-reservations-held-by-waiting.md) | D7 |
| [A reset could cross a byte stream as a clean end](bug-reset-as-clean-end.md) | H14 |
| [A SAM datagram session with an IPv6 host stopped the router](bug-sam-ipv6-host.md) | H10 |
| [Records of confirmed messages were not weighed](bug-settled-fragments-not-weighed.md) | new |
| [Two letters that linked to the same files made them unreadable](bug-shared-files.md) | G5 |
| [Four guards that forwarded nothing stopped a router for good](bug-silent-guards.md) | new |
| [A dead host held a download for a minute, and a hostile one for days](bug-slow-download.md) | new |
| [A new network took 40 s to form](bug-slow-forming.md) | new |
| [One slow relay kept a small network from the time](bug-slow-relay-stops-the-clock.md) | F2 |
| [A source dialled every floodfill, the newsroom's own host too](bug-source-dials-floodfills.md) | V2 |
| [Whoever knew a `.b32.i2p` name could keep its application from starting](bug-squatted-alias.md) | H11 |
| [A recipient that took nothing jammed a tunnel for all others](bug-stalled-recipient-jams-tunnel.md) | E5 |
| [Reading a router's status changed what it did](bug-status-changes-the-run.md) | Q4 |
| [A router that was stopping blamed the site](bug-stopping-blames-site.md) | A10 |
| [Floodfills told any stranger the address of each router that started](bug-strangers-as-diallers.md) | F3 |
| [A stream stayed stuck for 52 s after many relays died](bug-stuck-stream.md) | Z1, K5 |
| [The bounds added up to more than the heap](bug-sum-of-bounds.md) | E2, K16 |
| [A surge made a destination refuse its ordinary messages](bug-surge-refuses-ordinary-streams.md) | A6 |
| [After a suspend, outcomes came late and messages were handed over late](bug-suspend-and-outcomes.md) | A2, K17 |
| [Warnings of a stolen desk, and of tips that could not be opened, were swallowed](bug-swallowed-warnings.md) | B8 |
| [One address could keep sources from starting](bug-sync-floods.md) | new |
| [With fewer than nine floodfill subnets, every router lost the time after 90 minutes](bug-time-lost-with-few-floodfills.md) | F9 |
| [A tip that nobody deleted moved to "Deleted by others"](bug-tip-set-aside.md) | G7 |
| [The two quickest peers could confirm a wrong time](bug-two-peers-confirm-a-wrong-time.md) | new |
| [Strangers captured a router whose bootstrap peers were silent](bug-uninvited-peers.md) | K4 |
| [`desk delete` erased a tip that nobody had seen](bug-unseen-tip-deleted.md) | B1, K6 |
| [A suspend of the machine excused failures that had nothing to do with it](bug-void-run-hides-failures.md) | new |
| [`tip send` advised coming back later, and sent at once](bug-warning-too-late.md) | G16 |
| [A relay that only watched learnt which published address writes to which](bug-watching-endpoint.md) | V4 |
| [Wrong verdicts on NAT after a wipe, and an invented guard](bug-wrong-nat-verdicts.md) | K13 |
