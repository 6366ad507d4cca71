# The bugs found since `557cbaf4`

The ids are those of the review of that commit. A bug that was found later is "new".

## Open

| bug | findings |
| --- | --- |
| [`adopt` drops a spare's new host or retention that stayed unpublished for years](bug-adopt-drops-long-unpublished-changes.md) | new |
| [A flood that the application answers can end a stream without notice](bug-answered-flood-ends-transfers.md) | new |
| [Cards of dead relays can leave a source only the lowest two as guards](bug-dead-cards-leave-two-guards.md) | new |
| [A tip that is confirmed by a machine which has not noticed its duplicate can be lost with no warning](bug-duplicated-host-noticed-late.md) | new |
| [A card of one visit can see the call of the next](bug-earlier-visit-dates-a-call.md) | new |
| [Hosts that have all lost their disks say that they have caught up](bug-empty-hosts-say-caught-up.md) | new |
| [Relays that invent queues make short messages fail](bug-false-queues-slow-a-destination.md) | new |
| [In a small network ten relays can find a published address at its restart](bug-few-see-every-restart.md) | new |
| [A flood through a tunnel can spend its endpoint's share at a floodfill](bug-flood-spends-endpoints-share.md) | new |
| [Answers can time out while the two ends disagree about a gateway's role](bug-ignored-lease-strands-answers.md) | new |
| [A host with very many letters can take more than 45 s to come back](bug-large-host-starts-late.md) | new |
| [A large mailbox can take more than 45 s to come back](bug-large-mailbox-starts-late.md) | new |
| [A router does not come back while one floodfill is left and no relay may become one](bug-last-floodfill.md) | new |
| [A removal that is published late can hide a loss on a host that a spare folder added](bug-late-published-removal-hides-a-loss.md) | new |
| [A router whose round trips take over 2.4 s cannot join](bug-line-too-slow-to-join.md) | new |
| [On a narrow line, the longest messages fail beside a flow of shorter ones](bug-longest-messages-lose-to-shorter.md) | new |
| [A desk is not warned when a tip is lost that a removed host had confirmed unawares](bug-loss-beside-a-removed-host.md) | new |
| [A reader who looks like a newcomer is not warned of mail that two hosts have lost](bug-loss-with-no-earlier-checkpoint.md) | new |
| [A mailbox on a lost or old disk loses confirmed mail](bug-mailbox-one-copy.md) | new |
| [A restart takes too long when routers are starved of CPU](bug-many-destinations-restart.md) | A7 |
| [A thread that a newcomer deletes keeps its earlier letters on the hosts](bug-newcomer-cannot-erase-earlier-letters.md) | new |
| [In a surge, one lookup that times out can make short messages fail for a minute](bug-one-lookup-paces-a-surge.md) | K18 |
| [A partition that hides nearly all of the lower half still stops a desk for ten minutes](bug-partition-hides-the-lower-half.md) | new |
| [One address can stop a floodfill's answers with pings](bug-pings-stop-a-floodfills-answers.md) | new |
| [A thread does not show where a removed journalist's reply was](bug-removed-reply-leaves-no-gap.md) | new |
| [An uplink that stalls again and again still draws new guards](bug-repeated-stalls-draw-guards.md) | new |
| [A restart among overloaded relays can take over 45 s](bug-restart-among-overloaded-relays.md) | K1 |
| [On a congested line, retries for peers that are away get streams to others refused](bug-retries-crowd-out-new-streams.md) | K18 |
| [Thousands of SAM connections can fill a router's heap](bug-sam-connections-fill-the-heap.md) | new |
| [Failures that were seen once, and not explained](bug-seen-once.md) | K18 |
| [An attacker behind a router's own NAT can slow its link to a relay](bug-shared-address.md) | new |
| [Three applications that do not read keep long messages from the others](bug-stuck-readers-block-long-messages.md) | new |
| [A PDF whose font is not embedded can lose letters without a word](bug-substitute-font-loses-letters.md) | new |
| [A relay that has only two others cannot be reached](bug-three-relays.md) | new |
| [A plain copy of a mailbox in use is often of no use as a backup](bug-torn-mailbox-copy.md) | new |
| [A long message times out if congestion grows after it was accepted](bug-transfers-overtaken-by-congestion.md) | new |
| [Two stories fail the newsroom's search](bug-two-stories-fail-the-search.md) | new |
| [A desk that an earlier version made, and never opened, warns falsely of lost mail](bug-unopened-desk-warns-after-upgrade.md) | new |
| [A reply that a desk could not fetch can be shown after that desk's reply](bug-unseen-reply-shown-last.md) | new |
| [A tip that a later visit could not see can be shown after that visit's tip](bug-unseen-tip-shown-last.md) | new |
| [A spare folder's roster that an earlier program signed can undo a removal of version 2](bug-version-2-forks-unseen.md) | new |
| [Filling two unpublished destinations shows whether a third shares their router](bug-visitors-share-memory.md) | new |
| [The pace of proofs of work shows that many destinations share a machine](bug-work-shows-shared-cores.md) | new |

## No fix is possible

| bug | findings |
| --- | --- |
| [A desk is warned of a loss when one host is replaced and one then gets a new disk](bug-false-warning-after-removal-and-new-disk.md) | new |
| [Hosts that know none of the present hosts are believed until one of those reaches them](bug-host-cannot-know-its-successors.md) | new |
| [A flood from many addresses has a mailbox's keyed messages refused while it lasts](bug-key-flood-from-many-addresses.md) | new |
| [Promise 4 cannot be kept with under three relays, or with no live address](bug-no-route-at-all.md) | A9 |
| [A newsroom with one host stays closed after a restart, until someone runs `publish`](bug-only-host-waits-for-a-person.md) | new |
| [A paused virtual machine kept a wrong time for minutes](bug-paused-machine-keeps-wrong-time.md) | A1, F6 |
| [A host with an old disk can release a held-back tip to a removed journalist](bug-provisional-tip-released.md) | new |
| [A source's card or guard can match times with a host or a floodfill](bug-second-machine-matches-times.md) | new |

## Not a bug

| bug | findings |
| --- | --- |
| [A source who deletes a reply erases it for colleagues who have not fetched it](bug-deleted-reply-lost-to-colleagues.md) | new |
| [`listen` with blocked output finishes printing a message after its deadline](bug-listen-prints-late.md) | new |

## Fixed

| bug | findings |
| --- | --- |
| [`publish --abandon` dropped a healthy host before its mail was copied](bug-abandon-drops-live-host.md) | new |
| [`publish --abandon` dropped two running hosts at once, with a tip that they had just confirmed](bug-abandon-drops-two-live-hosts.md) | new |
| [Uploads that a browser had left shut the SOCKS proxy for hours](bug-abandoned-uploads-fill-the-proxy.md) | new |
| [A stranger could make a relay drop, delay or ignore what it had accepted](bug-accepted-cells-dropped.md) | E6, E7, E8, E10 |
| [One peer could fill the heap with records of ACKs](bug-ack-records-fill-the-heap.md) | D3 |
| [On a full disk, a mailbox's acks held up all mail for minutes](bug-acks-on-a-full-disk.md) | new |
| [`adopt` doubted a host that the very next roster had added](bug-adopt-doubts-a-good-host.md) | new |
| [`adopt` said nothing when it kept a removed host, or left out an added one](bug-adopt-drops-hosts.md) | new |
| [`adopt` brought back a host that version 2 had added and removed, and it counted](bug-adopt-forgets-to-doubt.md) | new |
| [`adopt` kept a removed journalist who had been given a new desk](bug-adopt-misses-a-new-desk.md) | new |
| [`adopt` signed a roster that `publish` refused for good](bug-adopt-removes-hosts-at-once.md) | new |
| [After `adopt`, `remove-host 5` removed host 6](bug-adopt-renumbers-hosts.md) | new |
| [`adopt` dropped the changes of a spare that was 128 changes behind](bug-adopt-takes-new-changes-for-forgotten.md) | new |
| [`adopt` could sign a retention that neither folder had](bug-adopt-wrong-retention.md) | new |
| [A `.b32.i2p` name was not found while its owner was online](bug-alias-denied.md) | new |
| [A desk or host overwrote the journal of another program's transaction](bug-another-programs-journal-overwritten.md) | new |
| [The audit blamed a router for the time in which it was frozen](bug-audit-counts-frozen-time.md) | K21 |
| [The author of a reply did not keep its files, and was told that the hosts had them](bug-author-lacks-own-files.md) | new |
| [`tip send` under `timeout` in a script stopped without a word](bug-background-send-stops-unasked.md) | new |
| [Peer backups could be aimed at an address that the attacker had left](bug-backup-amplification.md) | new |
| [A killed backup left a copy of the desk in its folder](bug-backup-copy-left.md) | B16 |
| [A backup that was made after damage to the desk's keys could not open later tips](bug-backup-lacks-replaced-keys.md) | new |
| [Restoring the only desk lost confirmed tips](bug-backup-loses-tips.md) | B7 |
| [A backup left out files that had arrived before a larger one](bug-backup-omits-arrived-files.md) | new |
| [Two subnets could fill a holder of peer backups](bug-backup-quota.md) | new |
| [A hostile host could block `publish --force` while the others had only their keys](bug-bad-answer-blocks-force.md) | new |
| [A bad sector in one attachment blocked every backup](bug-bad-sector-blocks-backups.md) | new |
| [A bad sector in a partial download kept its files from ever arriving](bug-bad-sector-stops-a-download.md) | new |
| [On Linux, a router took its line for nearly four times as wide](bug-batches-reorder-trains.md) | new |
| [Two applications that both pipelined deadlocked](bug-blocked-acks.md) | H12 |
| [One address could stop all cells on a link of its choice](bug-builds-starve-a-link.md) | new |
| [A router that was a little short of CPU overflowed its modem](bug-bursts-overflow-modem.md) | new |
| [One gateway could fail first contacts by saying "busy"](bug-busy-gateway-fails-first-contacts.md) | new |
| [After Cancel, a tip that had arrived was called unsent](bug-cancelled-tip-called-unsent.md) | new |
| [Three lying floodfills captured a router's table for good](bug-captured-table.md) | F5 |
| [A contact card could also be the far end of a source's tunnel](bug-card-as-far-end.md) | new |
| [A source used a card that had a second role, if it could not do without](bug-card-cannot-be-spared.md) | new |
| [One contact card let a minority set an unlisted router's clock](bug-card-chooses-the-clocks.md) | new |
| [One machine could see a source start, and then its call to the newsroom](bug-card-in-a-second-role.md) | new |
| [Contact cards saw every restart, and an outage showed a router to most relays](bug-cards-and-new-guards-see-restarts.md) | new |
| [A hostile host could put a removal into effect before the mail was copied](bug-catch-up-gives-roster-away.md) | new |
| [The checker dated a pause from before the router had stopped](bug-checker-dates-a-pause-early.md) | new |
| [A floodfill could choose a digest, and so escape gossip](bug-chosen-digests.md) | new |
| [Lengths that junk claimed kept real files from a desk](bug-claimed-lengths.md) | G12 |
| [A file that was called cleaned still named the source](bug-cleaned-file-names-source.md) | G3, B6 |
| [A cleaned PDF arrived without some of its letters, and nobody was told](bug-cleaned-pdf-loses-letters.md) | new |
| [Cleaning changed a document's words, and dropped pages](bug-cleaning-changes-content.md) | G2 |
| [Cleaning a PDF made a name in white letters readable](bug-cleaning-shows-white-letters.md) | new |
| [When the whole network's time goes back, an address is lost for a minute](bug-clocks-go-back.md) | new |
| [A waiting frame kept its closed tunnel and link in memory](bug-closed-hops-in-memory.md) | E1 |
| [A closed destination could build tunnels for ever](bug-closed-pool-builds.md) | E11 |
| [A popular destination behind narrow relays collapsed with no fault](bug-collapse-on-narrow-gateways.md) | K2, Q1, Q2 |
| [In a surge, the crowd's own long messages timed out and were not refused](bug-crowd-transfers-time-out.md) | new |
| [Four small faults of the daemon](bug-daemon-small-things.md) | H15 |
| [A host with one damaged bit said that it had caught up, and the good copy was then removed](bug-damaged-host-caught-up.md) | new |
| [A damaged id makes a host erase a letter that is intact](bug-damaged-id-erases-sound-mail.md) | new |
| [A flipped bit in a mailbox's index made `ack` erase another message, or keep its own](bug-damaged-index-erases-mailbox-mail.md) | new |
| [A damaged mailbox came back at a restart, and confirmed mail that it could not show](bug-damaged-mailbox-comes-back.md) | new |
| [A mailbox's damaged key could be neither imported over nor deleted](bug-damaged-mailbox-key-is-stuck.md) | new |
| [One flipped bit in SQLite's own structures locked a desk, or hid intact letters](bug-damaged-page-locks-desk.md) | new |
| [A damaged row number makes a host erase two letters, or never catch up](bug-damaged-row-number.md) | new |
| [Damage beside an item, in a host's database, went unnoticed](bug-damaged-rows-unnoticed.md) | new |
| [One flipped bit kept a host from listing or from catching up, or erased a sound letter](bug-damaged-tombstone-stops-host.md) | new |
| [A datagram was lost, with no fault, if it met the end of its idle stream](bug-datagram-lost-to-idle-close.md) | new |
| [A datagram was lost, with no fault, if both sides spoke after a silence](bug-datagram-lost-when-peer-leaves-stream.md) | new |
| [Datagrams did not arrive in order](bug-datagram-order.md) | A11 |
| [Datagrams did not reach a restarted destination for 52 s](bug-datagrams-miss-a-restarted-peer.md) | new |
| [A renewal under a date far ahead hid stored mail from its source](bug-date-ahead-forgets-retention.md) | new |
| [Dead saved guards stopped a router for ten minutes at each start](bug-dead-saved-guards.md) | F1 |
| [A source who deleted replies had a new tip shown before an older reply](bug-deleted-replies-disorder-tips.md) | new |
| [Deleting a reply made an older tip look like the last word](bug-deleted-reply-hides-an-answer.md) | new |
| [A reply that the source had deleted left no gap on a colleague's desk](bug-deleted-reply-leaves-no-gap.md) | new |
| [Acknowledged mail and deleted records stayed in the database file](bug-deleted-rows-stay-on-disk.md) | new |
| [A deleted thread's unsent files came back](bug-deleted-thread-keeps-unsent-files.md) | new |
| [Delivered messages stayed in memory](bug-delivered-messages-kept.md) | D5 |
| [A reader of a loading mailbox got `in_use` if a later one came and left](bug-departed-reader-keeps-out-an-earlier.md) | new |
| [A desk was cut off for good from new hosts or new routers](bug-desk-cut-off.md) | G6, B3, J4 |
| [One wrong bit on a desk lost a file or a letter that both hosts had](bug-desk-damage-never-fetched-again.md) | new |
| [A desk erased any file in its folder whose name began with `desk.db.backup`](bug-desk-erases-own-backups.md) | new |
| [A desk erased the journalist's own files in a folder called `attachments`](bug-desk-erases-own-files.md) | new |
| [A desk with four silent guards waited a day](bug-desk-without-reserves.md) | new |
| [`serve` could connect to itself while its service was down](bug-dial-connects-to-itself.md) | new |
| [One tunnel's dials took a router's whole thread](bug-dials-take-the-thread.md) | E3 |
| [A mailbox took different keys for one, and confirmed mail that it did not store](bug-different-keys-taken-for-one.md) | new |
| [Sending again, as the program advised, doubled a tip](bug-doubled-tip.md) | B12 |
| [Mail could be left to a host that may have been removed](bug-doubted-host-takes-over.md) | new |
| [After a downgrade the hosts erased their roster, and a tip was sealed to a removed journalist alone](bug-downgrade-erases-roster.md) | new |
| [After a downgrade a mailbox forgot its newest keys, and showed a message twice](bug-downgrade-forgets-keys.md) | new |
| [A draft was lost if its page was left while it was being saved](bug-draft-lost-on-leaving.md) | new |
| [A desk command printed a stack trace while another program tidied its temporary files](bug-driver-tidies-temporary-files.md) | new |
| [Changes that `adopt` had dropped could take effect at any later time](bug-dropped-roster-returns.md) | new |
| [Two routers with the same keys could forget each other](bug-duplicate-keys-tie.md) | new |
| [A host whose key ran on two machines lost confirmed tips, and no desk was warned](bug-duplicated-host-loses-tips.md) | new |
| [A desk restored from a backup made before its first check was not warned of lost mail](bug-early-backup-hides-loss.md) | new |
| [A network time in 1970 put a floodfill into an endless loop](bug-early-time-loop.md) | F4 |
| [A host with an empty disk confirmed a tip together with a removed host](bug-empty-disk-confirms-with-removed-host.md) | new |
| [A mailbox that started empty in place of a lost file did not tell its reader](bug-empty-mailbox-tells-nobody.md) | new |
| [An ended stream answered ahead of all others](bug-ended-stream-flood.md) | D8 |
| [An endpoint dropped reserved datagrams for a recipient that worked](bug-endpoint-drops-reserved-datagrams.md) | new |
| [Enter on a checkbox erased a reply, or sent an unfinished message](bug-enter-presses-first-button.md) | new |
| [The epoch missed losses, invented others, and obeyed one host](bug-epoch.md) | G8, K8, K10 |
| [A second, equal message was said to be sent, and never was](bug-equal-tip-never-sent.md) | new |
| [Events came before the reply to `open`](bug-events-before-open.md) | new |
| [A key that could not be deleted made a mailbox confirm a new message and drop it](bug-expired-key-swallows-mail.md) | new |
| [`publish` blamed the steps of a move for a roster that had expired](bug-expired-roster-blamed-on-its-steps.md) | new |
| [An erased tip came back under one wrong clock](bug-expired-tip-comes-back.md) | new |
| [A backup that failed replaced a damaged key chain, and nobody was told](bug-failed-backup-hides-new-chain.md) | new |
| [A backup that failed left a copy of the desk](bug-failed-backup-leaves-draft.md) | new |
| [A failed `keys export` left an empty file, which blocked the next try](bug-failed-export-blocks-retry.md) | new |
| [Without hard links, one failed sync left a replaced database in free blocks](bug-failed-mark-leaves-old-database.md) | new |
| [After a salvage had failed, a desk erased an intact letter, and a host wrote on or stayed closed](bug-failed-salvage-spreads-damage.md) | new |
| [A failed Save marked letters as read](bug-failed-save-marks-read.md) | new |
| [A deletion was called erased though its scrub had failed](bug-failed-scrub-called-erased.md) | new |
| [A router whose start had failed could go on writing, without its lock](bug-failed-start-goes-on-writing.md) | new |
| [A tip with files and one receipt was shown twice after another upload had failed](bug-failed-upload-doubles-a-tip.md) | new |
| [Sources were told untrue things about what the hosts had](bug-false-absence.md) | K9, Z2 |
| [`not_found` for an address that was online](bug-false-not-found.md) | A4, K14 |
| [A page said "Sent" for a message that was not sent, and lost a reply's text](bug-false-sent.md) | B4, G10 |
| [A desk was warned of a loss after disks and hosts were replaced one at a time](bug-false-warning-after-new-host.md) | new |
| [A desk was warned of a loss when one host was replaced and one then restarted](bug-false-warning-after-removal-and-restart.md) | new |
| [Sources were warned of a loss when hosts had restarted one at a time, or not at all](bug-false-warning-to-sources.md) | new |
| [Duplicated hosts confirmed the removal of a journalist, who could then read new tips](bug-fenced-host-confirms-a-removal.md) | new |
| [A popular address can have too few cache nodes](bug-few-cache-nodes.md) | new |
| [With half of a network up but under six relays, a restarted destination was never reached](bug-few-relays.md) | K3, Z3 |
| [A first message was delivered twice if the receiver's time went back and the sender's did not](bug-first-message-twice.md) | new |
| [Some of a router's destinations got eight tunnels, and others none](bug-first-tunnels-lost-priority.md) | new |
| [Some earlier fixes had no test](bug-fixes-without-tests.md) | K20 |
| [`--client` turned client-only mode off](bug-flag-given-twice.md) | H7 |
| [A flood from many addresses could end streams that pause](bug-flood-ends-paused-streams.md) | new |
| [A flood of new streams failed other people's first messages](bug-flood-of-new-streams.md) | new |
| [Six subnets among fifty set every clock](bug-floodfills-set-every-clock.md) | F7 |
| [Forcing a new host past a wrong clock could hide the loss of two disks](bug-forced-host-hides-loss.md) | new |
| [A host could make a desk say that a reply was missing](bug-forged-missing-reply.md) | new |
| [One hostile host could hide from a source what a removed host and another had lost](bug-forged-takeover.md) | new |
| [`publish` dropped a silent host that the others had forgotten](bug-forgotten-host-dropped.md) | new |
| [A forced spare folder dropped a hiring or a retention, and nobody was told](bug-fork-drops-retention.md) | new |
| [On a full disk, a mailbox could not delete many short messages at once](bug-full-disk-cannot-delete-short-mail.md) | new |
| [A mailbox that had once filled its disk refused all mail when its keys expired](bug-full-disk-cannot-expire-keys.md) | new |
| [When a peer's gateways were full, messages timed out and were not refused](bug-full-gateways-time-out.md) | Q3 |
| [A full host vouched for mail that it had no room for](bug-full-host-takes-over.md) | new |
| [Hosts that could not write could not be read](bug-full-hosts-unread.md) | G9 |
| [A peer list that was dated in the future never expired](bug-future-peer-list.md) | K7 |
| [Garbage filled the larger heap](bug-garbage-fills-heap.md) | new |
| [A flood's heavy streams outlived honest ones that had grown a little](bug-growth-ends-light-streams.md) | new |
| [Two failures a day apart unseated a guard](bug-guard-unseated-by-two-failures.md) | new |
| [A folder that had adopted under an earlier program still removed the wrong host](bug-guessed-numbers-outlast-upgrade.md) | new |
| [A desk showed a guessed order of tips as though it were known](bug-guessed-order-shown-as-known.md) | new |
| [The guide's steps for moving three hosts needed six](bug-guide-exceeds-host-limit.md) | new |
| [Guides and packages did not do what they said](bug-guides-and-packages.md) | J2, J3, J5, J7 |
| [A SAM client that shut its output and read late lost commands](bug-half-closed-sam-client-loses-replies.md) | new |
| [One visitor could close a site, and a site could hold its visitor](bug-half-closed-streams.md) | H1 |
| [A half-closed upload to a slow but steady reader was reset after five minutes](bug-half-closed-upload-reset.md) | new |
| [A mailbox that looked at its backup while that was being copied stayed offline](bug-half-copied-mailbox-stays-offline.md) | new |
| [Handshakes had bounds for each destination, and none for the router](bug-handshake-memory.md) | new |
| [An application that died under back-pressure kept its name](bug-hang-up-under-back-pressure.md) | new |
| [Refusals and junk drove a router to new guards](bug-herding-to-new-guards.md) | V5 |
| [Slow messages kept long ones out](bug-hoarded-receive-memory.md) | new |
| [Among a dozen relays, a holder of backups was also a far end](bug-holder-as-far-end-among-few.md) | new |
| [The holders of a router's backups were the far ends of its tunnels](bug-holder-as-far-end.md) | new |
| [A holder of backups that became a guard was counted twice](bug-holder-counted-twice.md) | new |
| [One failed look at a file made a host disown it for good](bug-host-disowns-intact-file.md) | new |
| [A new host's key could put a removal into effect before the mail was copied](bug-host-key-gives-roster-away.md) | new |
| [A host whose key had left the administrator's folder lost its number to the next](bug-host-number-used-again.md) | new |
| [A full host never caught up, and one that could not erase froze its warnings](bug-host-upkeep.md) | G14, G17 |
| [A newsroom's host was a relay and a floodfill, so sources dialled it](bug-host-was-a-floodfill.md) | new |
| [A running host could not be removed once all hosts had nothing but their keys](bug-hosts-with-only-keys-never-copy.md) | new |
| [Idle streams kept newcomers out, and filled the heap](bug-idle-streams.md) | D6, H5 |
| [Imported keys that were lost before their first use were silently replaced](bug-imported-key-lost-unnoticed.md) | new |
| [`newsroom init` overwrote a folder whose root key was kept elsewhere](bug-init-overwrites-newsroom.md) | new |
| [Interrupting one thread closed the Java client for all](bug-interrupt-closes-client.md) | new |
| [An interrupt left copies of deleted records in a journal](bug-interrupt-stops-erasure.md) | new |
| [Deleted rows stayed on the disk if the database was a symbolic link](bug-journal-of-a-linked-file.md) | new |
| [One junk letter stopped every desk for minutes](bug-junk-stalls-desks.md) | G1 |
| [A kept reply was dropped in silence](bug-kept-reply-dropped.md) | B10 |
| [A kept reply was sent after a colleague who could open it had been removed](bug-kept-reply-for-removed-colleague.md) | new |
| [`keys delete` zeroed linked copies of the key](bug-keys-delete-zeroes-links.md) | new |
| [An empty mailbox refused all mail, because old keys filled its quota](bug-keys-fill-the-mailbox.md) | new |
| [One sender's keys could shut out everybody's keyed messages for eight days](bug-keys-shut-out-keyed-mail.md) | new |
| [A kill right after a salvage left the old database in free blocks](bug-kill-leaves-replaced-database.md) | new |
| [A backup that was killed left a copy of the desk, and nobody was told](bug-killed-backup-leaves-draft.md) | new |
| [Without hard links, a kill right after a salvage left the old database in free blocks](bug-killed-salvage-without-links.md) | new |
| [Under a lasting overload, messages timed out and were not refused](bug-lasting-overload.md) | new |
| [After a stalled sync on a full disk, a mailbox refused all mail](bug-late-batch-blocks-a-full-disk.md) | new |
| [A mailbox kept a message that it had stored too late, if it was killed before the undo](bug-late-batch-outlives-a-crash.md) | new |
| [A mailbox showed a message that it had stored too late, if the undo failed](bug-late-batch-outlives-an-error.md) | new |
| [A router that was frozen just before a write handed a message over late](bug-late-hand-over.md) | A8, D10, K12 |
| [Three liars that answered last kept the time in doubt](bug-late-liars-renew-the-doubt.md) | new |
| [A line that came up just after a start showed the router to many relays](bug-late-line-shows-a-start.md) | new |
| [One contact card could still put a floodfill into a source's table](bug-late-marks.md) | new |
| [A thread that was starred after the question was erased](bug-late-star.md) | B13 |
| [A tip that was sent between two lost disks hid from its source that earlier mail was lost](bug-later-tip-hides-loss.md) | new |
| [`publish` removed a running host before its mail had been copied](bug-leaving-host-not-copied.md) | new |
| [Tunnels were replaced just as our own line came back](bug-line-returns-tunnels-replaced.md) | new |
| [`listen --mailbox` said that a sender would get no receipt, who had one](bug-listen-misreports-refused-ack.md) | new |
| [Honest applications, within every limit, exhausted the router's heap](bug-local-buffers.md) | H6 |
| [Without a UTF-8 locale, texts were destroyed and passphrases lost their secret](bug-locale.md) | H3, B5 |
| [A short lock on the mail file ended a reader that was connecting](bug-locked-mail-ends-its-reader.md) | new |
| [A host whose disk named only itself was believed at once, and yet said that it had not caught up](bug-lone-host.md) | new |
| [A stream with much to send timed out while new ones got through](bug-long-message-lags-new-streams.md) | new |
| [Shorter messages could keep a long one waiting until it was refused](bug-long-message-passed-for-ever.md) | new |
| [Opening a stranger's long thread ended the desk's program](bug-long-thread.md) | G11 |
| [A peer could use up a destination's lookups](bug-lookups-used-up.md) | D9 |
| [A disk that was lost between two receipts could lose a tip with no warning](bug-loss-between-receipts.md) | new |
| [Lost files, and a source's full disk, were blamed on the hosts being down](bug-lost-files-misreported.md) | B15, K11 |
| [A site whose key file was missing silently got a new address](bug-lost-key-new-address.md) | new |
| [One lost packet ended a busy tunnel](bug-lost-lease-ends-tunnel.md) | E9 |
| [A mailbox lost confirmed mail that was only in SQLite's log](bug-mail-in-the-log.md) | A3, H9, H8 |
| [A large mailbox exhausted the heap of a Java reader](bug-mailbox-backlog.md) | H4 |
| [A wrong wall clock made a mailbox store a key twice](bug-mailbox-key-clock.md) | A5, H13 |
| [An `ack` under a reused label could delete another stream's mail](bug-mailbox-label-reused.md) | new |
| [A mailbox lost its place at a restart](bug-mailbox-loses-its-place.md) | new |
| [A mailbox that was taking mail refused its reader](bug-mailbox-opens-late.md) | new |
| [After one failed read, a mailbox showed its reader nothing for minutes](bug-mailbox-silent-after-failed-read.md) | new |
| [A mailbox wrote onto a damaged page, and a damaged key let a message in twice](bug-mailbox-writes-on-damage.md) | new |
| [Another program's `VACUUM` or `ANALYZE` was taken for damage](bug-maintenance-taken-for-damage.md) | new |
| [A PDF that is malformed on purpose could lose a cover when it is cleaned](bug-malformed-pdf-hides-a-cover.md) | new |
| [One address took a router's line with many links](bug-many-links-take-the-line.md) | E4 |
| [One machine gave one router a floodfill that nobody else used](bug-marked-floodfill.md) | new |
| [One floodfill tied a source's address to the newsroom](bug-marked-relay.md) | V1 |
| [A tip that a source meant to send again was hidden as a repeat](bug-meant-tip-taken-for-a-repeat.md) | new |
| [A peer that confirmed nothing stopped all of a destination's answers](bug-memory-for-sending.md) | D4, H2 |
| [A desk that had only its mended vault was taken for no desk](bug-mended-vault-taken-for-no-desk.md) | new |
| [A session init could name two prekeys](bug-mixed-prekey-ids.md) | D1, X1, X2, D2 |
| [A move never published if a new host was given up late](bug-move-stuck-on-a-given-up-host.md) | new |
| [Sources were refused for no good reason, and a desk for good](bug-needless-refusals.md) | new |
| [A host's new machine said that it had caught up while the old one still confirmed tips](bug-new-machine-catches-up-too-soon.md) | new |
| [A host's new machine stopped waiting after 20 s, though its peer still called the old one](bug-new-machine-catches-up-unread.md) | new |
| [The steps for a host's new machine gave up the last copy](bug-new-machine-gives-up-last-copy.md) | new |
| [Programs that could no longer talk to each other had the same version](bug-new-messages-old-version.md) | new |
| [A short message timed out while newer streams to the same peer passed it](bug-new-streams-starve-older.md) | new |
| [A newcomer's desk ended the daily notice for tips that it could not open](bug-newcomer-silences-the-notice.md) | new |
| [A journalist who joined in the middle of a thread was told that the hosts had erased it](bug-newcomer-told-thread-is-erased.md) | new |
| [One address could push newcomers out of a full table of links](bug-newcomers-evicted-first.md) | new |
| [The newest reply was shown before older ones](bug-newest-reply-shown-first.md) | new |
| [A router that found no majority for the time waited an hour](bug-no-majority-for-an-hour.md) | new |
| [A message got no outcome if its mailbox's `open` failed](bug-no-outcome-after-failed-open.md) | new |
| [A removed desk's note of a backup could erase the desk that stays](bug-note-of-backup-erases-a-desk.md) | new |
| [One peer's notices stopped the proof of work for all others](bug-notices-starve-other-work.md) | new |
| [An old spare folder that shortens the retention could hide mail early](bug-old-spare-shortens-retention.md) | new |
| [Newsroom files of an older version were called damaged](bug-older-files-called-damaged.md) | J6 |
| [One address could take a router's thread, its cookies or a floodfill's requests](bug-one-address-spends-shared-work.md) | new |
| [One contact card chose a newcomer's floodfills](bug-one-contact-card.md) | V3, F8 |
| [One hostile host of three could keep every letter at one copy](bug-one-host-spoils-the-count.md) | new |
| [One subnet could use up a router's signature checks](bug-one-subnet-spends-all-checks.md) | new |
| [One wrong bit locked a whole desk, and a damaged backup was accepted](bug-one-wrong-bit.md) | J1 |
| [An only host was believed after 90 s, whatever its disk](bug-only-host-believed.md) | new |
| [A host that began alone was believed with an empty disk](bug-only-host-with-empty-disk.md) | new |
| [An address that was opened twice within a second was unreachable for a minute](bug-opened-twice-in-a-second.md) | new |
| [After an outage of over ten minutes, an open desk called nobody for ten more](bug-outage-stops-a-desks-calls.md) | new |
| [Each outage showed an unlisted router to two more relays](bug-outages-add-up.md) | new |
| [A message that had got its turn was ended for overflow memory](bug-overflow-ends-reserved-message.md) | new |
| ["Save" could write the page, with the phrase in it, to the disk](bug-page-saved-as-file.md) | new |
| [`newsroom page` printed an invitation to removed hosts](bug-page-with-old-invitation.md) | new |
| [The test of the pages crashed now and then, at 55 seconds](bug-pages-test-crashes.md) | new |
| [An address with memory of its own reset the 43rd stalled reader](bug-part-resets-readers-early.md) | new |
| [After a short partition of a small network, a desk called nobody for ten minutes](bug-partition-stops-a-desk.md) | new |
| [One failed read put zeros in a backup, in place of a sound chunk](bug-passing-read-error-zeroes-a-backup.md) | new |
| [A cleaned PDF could show a name that its source had covered](bug-pdf-drawn-as-it-prints.md) | new |
| [A ping could take almost two minutes](bug-ping-outlasts-a-minute.md) | new |
| [A flood could end some streams before they could pay](bug-places-taken-without-notice.md) | new |
| [One host could make a desk erase prekeys that tips still needed](bug-prekeys-erased-on-one-hosts-word.md) | G13 |
| [Mail was erased before its printed copy was on the disk](bug-printed-mail-not-synced.md) | new |
| [A router answered a private address](bug-private-address-answered.md) | E12 |
| [A new network promoted too many floodfills](bug-promotion-draws-twice.md) | new |
| [`publish` failed just after an only host had restarted, and advised `--abandon`](bug-publish-fails-after-only-host-restarts.md) | new |
| [`publish` gave a removal to hosts that could not vouch for their roster](bug-publish-through-stale-hosts.md) | new |
| [`publish` brought back a removed journalist, and dropped hosts whose files nobody had copied](bug-publish.md) | B14, B9 |
| [A flood could end streams by pulsing the price of a place](bug-pulsed-price.md) | new |
| [A minority that answered first set the clock for a moment](bug-quick-liars-set-the-clock.md) | new |
| [After an outage, answers on a quiet stream timed out while the two ends could talk](bug-quiet-stream-after-an-outage.md) | new |
| [A server that was found reachable again did not register again](bug-reachable-again-but-unlisted.md) | F10 |
| [A reader that connected during a restore made a mailbox lose confirmed mail](bug-reader-spoils-a-restore.md) | new |
| [`desk recover` claimed every message, and had left out replies](bug-recover-claims-every-message.md) | new |
| [A hard link in a removed journalist's folder could erase the desk that stays](bug-recover-follows-hard-links.md) | new |
| [`desk recover` let a removed journalist erase the desk that stays](bug-recover-follows-links.md) | new |
| [`desk recover` did not retry what an earlier version had passed over](bug-recover-skips-earlier-items.md) | new |
| [`tip send --message - < file` began a new thread without asking for the phrase](bug-redirected-tip-starts-new-thread.md) | new |
| [A host said that it had caught up while it lacked a file](bug-refused-chunk.md) | G4 |
| [A refused tip let the one before it be sealed twice](bug-refused-tip-doubles-another.md) | new |
| [One machine found the relay that hosted a known address, at its next restart](bug-relay-restart-unmasks.md) | new |
| [A page wiped typed text by reloading itself after a pause of its program](bug-reload-wipes-typed-text.md) | new |
| [Removing a journalist stranded the tips that only their desk could open](bug-removal-strands-tips.md) | new |
| [A host that had just been removed counted as a second copy](bug-removed-host-is-a-second-copy.md) | new |
| [Mail that only a removed host had was never fetched, though that host was running](bug-removed-host-keeps-its-mail.md) | new |
| [A removed host said so up to a minute after it had heard](bug-removed-host-warns-late.md) | new |
| [Hosts that were all dropped at once went on confirming tips](bug-removed-hosts-never-told.md) | new |
| [Tips were sealed to a journalist whose removal had been published](bug-removed-journalist.md) | B2, G15 |
| [After a renewal, earlier programs said that someone may be posing as the newsroom](bug-renewal-taken-for-forgery.md) | new |
| [A desk could not always tell a repeated tip from one that was meant twice](bug-repeat-cannot-be-told.md) | new |
| [A replayed link initiation delivered frames twice](bug-replayed-refused-zero-rtt.md) | X3 |
| [A reply did not always bear its request's id](bug-reply-changes-the-id.md) | new |
| [`tip replies --to` saved two files under one name](bug-reply-files-share-a-name.md) | new |
| [A reply was shown before a colleague's earlier one, which the source had answered and deleted](bug-reply-precedes-a-deleted-one.md) | new |
| [A reply that was sent was reported as failed](bug-reply-reported-as-failed.md) | B11 |
| [Twelve datagrams a second kept long messages out](bug-reservations-held-by-waiting.md) | D7 |
| [A reset could cross a byte stream as a clean end](bug-reset-as-clean-end.md) | H14 |
| [A restore into the old folder was corrupted by the old journal](bug-restore-beside-a-journal.md) | new |
| [An upload resumed on a later visit only if every host answered](bug-resume-needs-every-host.md) | new |
| [A tip that was sent again after a kill did not become the last word](bug-resumed-tip-not-last-word.md) | new |
| [After a start without a line, the next try was refused](bug-retry-refused-after-no-line.md) | new |
| [A mailbox that was restored from a backup told nobody](bug-rollback-unnoticed.md) | new |
| [A salvage took what a sender had put in an index for rows](bug-salvage-reads-forged-rows.md) | new |
| [A host that had salvaged a file's item never stored its chunks, and fetched them for ever](bug-salvaged-file-never-copied.md) | new |
| [A SAM client that wrote without a pause silenced its router](bug-sam-client-keeps-the-thread.md) | new |
| [A SAM session that closed during a name lookup dropped what was written](bug-sam-close-during-lookup.md) | new |
| [A SAM client that was run again was refused, since its old session still had the place](bug-sam-closing-session-holds-place.md) | new |
| [SAM called a name unknown when the lookup had only failed](bug-sam-denies-on-timeout.md) | new |
| [A SAM datagram session with an IPv6 host stopped the router](bug-sam-ipv6-host.md) | H10 |
| [A SAM client that was run again destroyed what its last run had written](bug-sam-session-cuts-its-predecessor.md) | new |
| [A mailbox stayed offline if its backup had the size of the damaged file](bug-same-size-backup-stays-offline.md) | new |
| [A scanner found unlisted routers by their port, and saw them restart](bug-scanner-sees-restarts.md) | new |
| [A second browser or profile made an upload fail](bug-second-browser-fails-upload.md) | new |
| [A second tab made an upload fail](bug-second-tab-fails-upload.md) | new |
| [`send` did not say that its message might have arrived](bug-send-hides-unknown-outcome.md) | new |
| [A send that had lost its safe route waited for up to half an hour, and gave a wrong reason](bug-send-outlasts-its-limit.md) | new |
| [A stranger's files made a desk warn of its own disk](bug-sender-raises-disk-alarm.md) | new |
| [A reply that had gone out was still a draft](bug-sent-reply-stays-a-draft.md) | new |
| [A database that its owner had set aside as `desk.db-replaced` was erased](bug-set-aside-database-erased.md) | new |
| [Records of confirmed messages were not weighed](bug-settled-fragments-not-weighed.md) | new |
| [Two letters that linked to the same files made them unreadable](bug-shared-files.md) | G5 |
| [Filling addresses with streams showed which shared a router](bug-shared-memory-links-destinations.md) | new |
| [An attacker in a router's own /16 could spend its shares at a relay](bug-shared-subnet.md) | new |
| [With a short list, a source dialled a card that had a second role](bug-short-card-list.md) | new |
| [On a congested network, a router reset visits through SOCKS and SAM](bug-shorter-frame-resets-visit.md) | new |
| [Four guards that forwarded nothing stopped a router for good](bug-silent-guards.md) | new |
| [`publish` dropped a silent host that had the last copy of confirmed mail](bug-silent-host-dropped.md) | new |
| [A silent SAM stream ended as if complete when its router died early](bug-silent-stream-ends-cleanly.md) | new |
| [A router that was sent a packet did not always count as a witness](bug-silent-witnesses.md) | new |
| [Slow answers could confirm a time that was over 3 s off](bug-slow-answers-confirm-a-wrong-time.md) | new |
| [A dead host held a download for a minute, and a hostile one for days](bug-slow-download.md) | new |
| [A new network took 40 s to form](bug-slow-forming.md) | new |
| [A router whose round trips took just over 2 s was never reached after a restart](bug-slow-line-has-no-time.md) | new |
| [The router hung up on a slow reader](bug-slow-reader-hung-up-on.md) | new |
| [One slow relay kept a small network from the time](bug-slow-relay-stops-the-clock.md) | F2 |
| [A source or desk that is short of CPU gives up, with a false reason](bug-slow-router-called-failed.md) | new |
| [An upload to a slow but steady reader was reset after five minutes](bug-slow-upload-reset.md) | new |
| [Small holes that a peer could use](bug-small-holes.md) | K19 |
| [At a start, a small mailbox waited for the check of a large one](bug-small-mailbox-waits-for-large.md) | new |
| [A source dialled every floodfill, the newsroom's own host too](bug-source-dials-floodfills.md) | V2 |
| [A source was told to try again for a reply's file that no host had](bug-source-not-told-of-lost-files.md) | new |
| [A source could not tell that a reply was lost](bug-source-not-warned-of-lost-reply.md) | new |
| [A spare folder could not publish once all its hosts had been replaced](bug-spare-knows-no-host.md) | new |
| [A spare stick's removal of one journalist could bring back another](bug-spare-removal-undoes-another.md) | new |
| [After an upgrade, a spare folder undid an earlier removal for good](bug-spare-undoes-unlisted-removal.md) | new |
| [A host that a spare folder had added hid the loss of confirmed tips](bug-spares-host-hides-a-loss.md) | new |
| [Whoever knew a `.b32.i2p` name could keep its application from starting](bug-squatted-alias.md) | H11 |
| [Beside "Sent", the page showed a count that lacked that tip](bug-stale-count-beside-receipt.md) | new |
| [After a stall, a source could call although a far end had seen it start](bug-stall-hides-a-far-end.md) | new |
| [A recipient that took nothing jammed a tunnel for all others](bug-stalled-recipient-jams-tunnel.md) | E5 |
| [An uplink that stalled made an unlisted router draw new guards](bug-stalled-uplink-draws-guards.md) | new |
| [An uplink that stalled made an unlisted router replace its holders](bug-stalled-uplink-draws-holders.md) | new |
| [In a small network, an uplink that stalled still drew new guards](bug-stalls-shift-the-roles.md) | new |
| [A stand-in could be the far end of an open tunnel](bug-stand-in-as-far-end.md) | new |
| [Simulated routers found stamps twice as fast as real ones](bug-stand-in-stamps-too-easy.md) | new |
| [A floodfill, or a failed line, made an unlisted router dial strangers](bug-stand-ins-unmask.md) | new |
| [A host that copied a roster while it started went on waiting for a removed host](bug-starting-host-misses-a-roster.md) | new |
| [Reading a router's status changed what it did](bug-status-changes-the-run.md) | Q4 |
| [A draft that was typed without a pause was not kept](bug-steady-typing-unsaved.md) | new |
| [`publish` hid stored mail with a step that had been signed after a wrong date](bug-step-forgets-retention.md) | new |
| [A reader did not learn why its mailbox had stopped](bug-stopped-never-heard.md) | new |
| [A router that was stopping blamed the site](bug-stopping-blames-site.md) | A10 |
| [Floodfills told any stranger the address of each router that started](bug-strangers-as-diallers.md) | F3 |
| [A message timed out although three later ones got through](bug-stream-misses-last-route.md) | new |
| [A stuck message did not look its peer up every five seconds](bug-stuck-message-no-lookup.md) | new |
| [A stream stayed stuck for 52 s after many relays died](bug-stuck-stream.md) | Z1, K5 |
| [The bounds added up to more than the heap](bug-sum-of-bounds.md) | E2, K16 |
| [The start of a surge could delay conversations](bug-surge-onset-delays.md) | new |
| [A surge made a destination refuse its ordinary messages](bug-surge-refuses-ordinary-streams.md) | A6 |
| [A surge stalled conversations](bug-surge-stalls-conversations.md) | K15 |
| [After a suspend, outcomes came late and messages were handed over late](bug-suspend-and-outcomes.md) | A2, K17 |
| [Warnings of a stolen desk, and of tips that could not be opened, were swallowed](bug-swallowed-warnings.md) | B8 |
| [Gateways that swallowed datagrams kept their tunnels for a minute](bug-swallowing-gateways.md) | new |
| [One address could keep sources from starting](bug-sync-floods.md) | new |
| [The relays of one test shared a cipher, and now and then crashed](bug-test-relays-share-a-cipher.md) | new |
| [`send` exited with 0 and sent nothing if its text began with -h](bug-text-taken-for-help.md) | new |
| [A cleaned PDF could show small print that a link's thin border covered](bug-thin-link-border-covers-a-name.md) | new |
| [With fewer than nine floodfill subnets, every router lost the time after 90 minutes](bug-time-lost-with-few-floodfills.md) | F9 |
| [A tip from a visit that had missed a host hid the loss of an earlier one, though that host was back](bug-tip-after-a-partial-reading-hides-loss.md) | new |
| [A tip that nobody deleted moved to "Deleted by others"](bug-tip-set-aside.md) | G7 |
| [A mailbox restored from a copy of a running one confirmed messages that it lacked](bug-torn-copy-confirms-lost-mail.md) | new |
| [A torn copy of a mailbox, put beside the original's witness, lacked confirmed mail and said nothing](bug-torn-copy-goes-unnoticed.md) | new |
| [`desk read` overwrote the only copy of a source's earlier messages](bug-transcript-overwritten.md) | new |
| [Of two `newsroom` commands at once, one undid the other's removal](bug-two-commands-undo-a-removal.md) | new |
| [Two guards whose builds all failed kept a source from drawing a third](bug-two-failing-guards-stop-a-source.md) | new |
| [The two quickest peers could confirm a wrong time](bug-two-peers-confirm-a-wrong-time.md) | new |
| [Two programs that sent one upload at once shared its files](bug-two-programs-share-files.md) | new |
| [A send that was never accepted was answered with `timeout`](bug-unaccepted-send-timed-out.md) | new |
| [A personal router said "not found" without asking its cards](bug-unasked-cards-false-denial.md) | new |
| [A tip without a receipt was shown after the next one](bug-unconfirmed-tip-shown-last.md) | new |
| [Strangers captured a router whose bootstrap peers were silent](bug-uninvited-peers.md) | K4 |
| [`desk delete` erased a tip that nobody had seen](bug-unseen-tip-deleted.md) | B1, K6 |
| [A tip that was sent again arrived twice if its upload was only on a silent host](bug-upload-on-silent-host-doubles.md) | new |
| [A host that version 2 had added and removed gave the second receipt again](bug-version-2-added-host-counts.md) | new |
| [A spare folder that had outnumbered a removal under version 2 brought a first host back](bug-version-2-first-host-outnumbered.md) | new |
| [A spare folder that had outnumbered a removal under version 2 brought the journalist back](bug-version-2-hirings-unlisted.md) | new |
| [A lower roster of a spare folder brought back a host that version 2 had removed](bug-version-2-lower-spare-adds-host.md) | new |
| [After the whole network's time has gone back, a restart is slow](bug-versions-ahead-of-the-clock.md) | new |
| [A suspend of the machine excused failures that had nothing to do with it](bug-void-run-hides-failures.md) | new |
| [One application's requests could fill its router's heap](bug-waiting-requests-fill-the-heap.md) | new |
| [A laptop that woke took far ends for guards](bug-waking-laptop-dials-far-ends.md) | new |
| [`tip send` advised coming back later, and sent at once](bug-warning-too-late.md) | G16 |
| [A relay that only watched learnt which published address writes to which](bug-watching-endpoint.md) | V4 |
| [A link to the web in a cleaned document could name the source](bug-web-links-name-source.md) | new |
| [One lying gateway held back what was sent to a slow application](bug-window-counts-the-application.md) | new |
| [A link's window grew for one round too many](bug-window-overshoots.md) | new |
| [Hostile destinations could fill a caller's thread with proof of work](bug-work-fills-the-thread.md) | new |
| [A clock that said 1970 let a host with an empty disk count at once](bug-wrong-clock-ends-recovery.md) | new |
| [Setting a wrong clock ended a mailbox's warning that it had been restored](bug-wrong-clock-ends-restore-warning.md) | new |
| [A host that was started once with another newsroom's key erased all its mail](bug-wrong-key-erases-host.md) | new |
| [One flipped bit in a desk's index could leave it unable to store anything](bug-wrong-length-blocks-salvage.md) | new |
| [Wrong verdicts on NAT after a wipe, and an invented guard](bug-wrong-nat-verdicts.md) | K13 |
| [After a deletion, a desk showed tips in a wrong order with no mark](bug-wrong-order-after-a-deletion.md) | new |
| [Two tests wanted `not_found` from a network that was too young to say it](bug-young-network-in-tests.md) | new |
