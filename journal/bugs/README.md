# Bugs

Written by `scripts/journal-index`.

## Open

- [Behind bridges, ordinary messages time out while another bridge works](bridged-messages-time-out.md)
- [A busy mailbox with hosts takes minutes to open after a start](busy-mailbox-opens-slowly.md)
- [Someone writes to a leaver, because a change of members never reached its recipient](change-of-members-expires-unread.md)
- [Routers that share full cores do not recover from a large outage](collapse-on-full-cores.md)
- [A crowd that comes all at once waits longer than it did at b664abbb, for its first 10 to 20 s](crowd-waits-for-the-compiler.md)
- [The dead stay in a large table of floodfills for over a minute](dead-floodfills-leave-slowly.md)
- [A dead peer with very many messages waiting costs half a core, and some fail as `peer_full`](dead-peer-costs-half-a-core.md)
- [A failed reply, or a failed message of a program's last run, can be shown after later ones](failed-reply-is-overtaken.md)
- [On full cores a new stream can take 7 s to go round a failed slot](failover-is-slow-on-full-cores.md)
- [`fetch` gets no reply while mail keeps coming, or once the credit is used up](fetch-gets-no-reply.md)
- [Among few floodfills, a keeper serves over three times a floodfill's share of a popular address](few-keepers-carry-a-hot-key.md)
- [In a small network ten relays can find a published address at its restart](few-see-every-restart.md)
- [Many long messages to addresses that are restarting fail at once](files-to-a-restarting-peer-are-dropped.md)
- [A floodfill whose limit leaves it no room asks its tunnels to leave](floodfill-at-its-limit-sheds-tunnels.md)
- [Receipts fall to a quarter in the first 5 s of a surge](goodput-falls-as-a-surge-begins.md)
- [In a surge with restarts, a tenth of ordinary messages fail where mailboxes have hosts](hosted-mailbox-in-a-surge.md)
- [A busy address that falls behind is kept behind by its senders' retries](hot-addresses-fall-behind.md)
- [An idle mailbox loses its hosts if all three are replaced within a minute](idle-mailbox-never-learns-its-new-hosts.md)
- [An idle stream now and then brings a thrifty pool's spares back](idle-stream-passes-for-a-conversation.md)
- [No commit has had every plan of the harness](last-check-was-partial.md)
- [Three restarts in the last fault search missed promise 4](last-search-misses-restarts.md)
- [On a starved machine an outcome can come after its 60 s](late-outcomes-on-starved-machines.md)
- [A lying mail host can repeat or rename mail while another is silent](liar-beside-a-silent-host.md)
- [An address with no mailbox can be handed a failed message after a later one](live-address-shows-a-failed-message-late.md)
- [A backlog of over 32,768 records is fetched more than once](long-backlog-is-fetched-twice.md)
- [Long connections crawl for minutes after a lasting overload](long-connections-crawl-in-overload.md)
- [A narrow line may refuse every live address of a long list](long-list-on-a-narrow-line.md)
- [Hosts that have all lost a removal take tips for the journalist who left](lost-disks-forget-a-removal.md)
- [A restart takes too long when routers are starved of CPU](many-destinations-restart.md)
- [Bursts from several senders to one narrow downlink time out](many-senders-overfill-a-narrow-line.md)
- [With under six relays up, a tunnel's middle hop may be its recipient too](middle-hop-as-recipient.md)
- [Restarts and failures still show a hidden address's guards to more relays](middle-hops-are-unbounded.md)
- [A group stays closed if no host has room for what the others have](no-host-has-room-for-all.md)
- [An address on the other side of a long partition is `not_found`](not-found-in-a-partition.md)
- [A backup from bac96f4a brings back mail that was read under that release](old-backup-repeats-read-mail.md)
- [Hosts that b664abbb has filled with short keyed mail lack the room to read it](old-short-mail-cannot-all-be-read.md)
- [One unacknowledged message keeps the records of all later mail](one-unread-message-holds-all-floors.md)
- [An unlisted router waits for ten minutes if only its far ends are left](only-far-ends-are-left.md)
- [A partition that hides nearly all of the lower half still stops a desk for ten minutes](partition-hides-the-lower-half.md)
- [A burst on a very narrow line can still lose an accepted message to its deadline](rare-timeouts-on-the-narrowest-lines.md)
- [While one host is down, another's reboot closes the group](reboot-beside-a-dead-host.md)
- [Floodfills that restart forget that an address was lately online](restarted-floodfills-forget-their-doubt.md)
- [Machines that return with many routers are full, and some restarts miss 45 s](returning-machines-stay-full.md)
- [A revoked reader is told `no_capacity` in place of `not_found`](revoked-reader-gets-no-capacity.md)
- [A revoked reader can see whether a private site is online](revoked-reader-sees-uptime.md)
- [A router whose round trips take over 5 s is not back within 45 s of a restart](round-trips-over-five-seconds.md)
- [Failures that were seen once, and not explained](seen-once.md)
- [An attacker behind a router's own NAT can slow its link to a relay](shared-address.md)
- [A cut of under 14 s can leave an address with no fresh record](short-cut-lapses-a-record.md)
- [Under six floods at once, a router fails an honest user's messages and counts dropped cells](siege-fails-the-honest-user.md)
- [`status` names a line that drops long packets only after a message has failed](small-mtu-shows-only-in-use.md)
- [Whoever knows a `.b32.i2p` name can make its lookups time out](squatted-name-leads-nowhere.md)
- [A large database or very many streams cause stalls](stalls-under-large-loads.md)
- [Beside relays that are starved of CPU, builds time out, and one of those relays refuses none](starved-relay-answers-builds-late.md)
- [When most relays suddenly become 2 s slower, a few messages time out](sudden-delay-times-out-messages.md)
- [In a surge of newcomers, more than one ordinary message in a hundred fails](surge-fails-ordinary-messages.md)
- [A source whose cards may all be far ends has no safe way](three-cards-can-leave-no-way.md)
- [A relay that has only two others cannot be reached](three-relays.md)
- [Of twenty uploads to one address, some get almost nothing and time out](twenty-uploads-starve-one.md)
- [A router keeps about 29 tunnels, where the aim is 8 to 16](twice-the-tunnels.md)
- [In an outage, a router with two usable guards often puts every tunnel on one](two-guards-become-one.md)
- [Two hosts with old disks can have a tip sealed to a journalist who has left](two-old-disks-name-a-removed-journalist.md)
- [A server on a Unix socket takes a broken connection for a finished one](unix-server-sees-no-reset.md)
- [An address whose renewals are lost in an overload is called offline](unrenewed-address-is-not-found.md)
- [Full hosts of bac96f4a show no keyed mail after the upgrade, until they have room](upgraded-full-hosts-show-nothing.md)
- [A stranger who uploads makes a hidden address keep six tunnels, and not four](uploads-draw-more-middle-hops.md)
- [Filling two unpublished destinations shows whether a third shares their router](visitors-share-memory.md)
- [Two programs that run at once can date each other's calls, where there is no keyring](witnesses-are-forgotten.md)
- [The pace of proofs of work shows that many destinations share a machine](work-shows-shared-cores.md)

## No fix is possible

- [Hosts that know none of the present hosts are believed until one of those reaches them](host-cannot-know-its-successors.md)
- [A flood from many addresses has a mailbox's keyed messages refused while it lasts](key-flood-from-many-addresses.md)
- [Promise 4 cannot be kept with under three relays, or with no live address](no-route-at-all.md)
- [A mailbox with one copy loses its mail with its disk](one-copy-is-lost-with-its-disk.md)
- [A paused virtual machine kept a wrong time for minutes](paused-machine-keeps-wrong-time.md)
- [Readers can be warned of a loss that did not happen](power-cut-counts-as-a-break.md)
- [After a power cut, a one-copy mailbox warns that it may have lost mail](power-cut-passes-for-a-snapshot.md)
- [Unacknowledged answers on a label that is used again come back under another](reused-label-is-renamed.md)
- [Salvaging a mailbox with one copy can leave a gap](salvage-leaves-a-gap.md)
- [A source's card or guard can match times with a host or a floodfill](second-machine-matches-times.md)
- [A reboot into a snapshot of a stopped router gives no warning](snapshot-of-a-stopped-router.md)
- [After a double fault, a superseded machine can split the group without a warning](split-group-gives-no-warning.md)
- [The replicated store gave up two things that 179b17f6 kept](store-gave-up-two-claims.md)
- [Strangers who pay can fill their part of a drop](strangers-fill-a-drop.md)
- [Some advice has no default that could replace it](what-no-default-can-guard.md)
- [Whoever has most work or most subnets wins a flood](whoever-pays-most-wins-a-flood.md)

## Not a bug

- [An `ack` beyond a stream's end left stored mail that it was said to cover](ack-beyond-the-end-leaves-stored-mail.md)
- [Lasting congestion times out long messages, and keeps new streams out](congestion-shuts-some-messages-out.md)
- [A source who deletes a reply erases it for colleagues who have not fetched it](deleted-reply-lost-to-colleagues.md)
- [With another network's file in its data directory, a router refuses the right one](kept-network-file-wins.md)
- [`listen` with blocked output finishes printing a message after its deadline](listen-prints-late.md)
- [A very long pipeline to a slow reader is refused sooner](long-burst-is-now-refused.md)
- [An overloaded sender uses under three quarters of very narrow gateways](narrow-gateways-are-underused.md)
- [A failed message can appear late if the hosts could not take a closing](no-room-for-a-closing.md)
- [A stolen key or disk opens what was kept under it](stolen-keys-open-old-mail.md)

## Fixed

- [A word beside a name, with only a space or a comma between, hid it from the search](a-word-beside-a-name-still-hides-it.md)
- [`publish --abandon` dropped a healthy host before its mail was copied](abandon-drops-live-host.md)
- [`publish --abandon` dropped two running hosts at once, with a tip that they had just confirmed](abandon-drops-two-live-hosts.md)
- [Uploads that a browser had left shut the SOCKS proxy for hours](abandoned-uploads-fill-the-proxy.md)
- [A name with other accents than its author's field had was not found](accents-still-hide-a-name.md)
- [After an accepted loss, a revoked token worked again](accept-loss-forgets-revocation.md)
- [A loss was accepted without the third host, which then erased the last copy of a tip](accept-loss-forgets-the-third-host.md)
- [A stranger could make a relay drop, delay or ignore what it had accepted](accepted-cells-dropped.md)
- [On overloaded lines, some accepted messages never got their turn](accepted-messages-starve-in-queues.md)
- [An ack of mail that another router had shown was answered, and erased nothing](ack-at-other-router-is-ignored.md)
- [An ack from beyond a gap erased the resend of a letter that had expired unread](ack-beyond-a-gap-erases-a-resend.md)
- [An ack beyond a stream's end covers mail that is sent after it](ack-covers-later-mail.md)
- [An ack erased a repeat whose original had not been pinned](ack-erases-an-unpinned-repeat.md)
- [An old ack that failed hid its messages from that connection](ack-needs-all-hosts-after-an-upgrade.md)
- [The ack of a message that had expired or been taken back left its resend to be shown](ack-of-a-gone-copy-leaves-its-resend.md)
- [At the router that had taken a message back, its ack did not cover those before it](ack-of-taken-back-mail-covers-nothing.md)
- [One peer could fill the heap with records of ACKs](ack-records-fill-the-heap.md)
- [After a restart a resend took the place of a message that had been shown, and outlived its ack](ack-spares-a-shown-message.md)
- [An ack under a reader's label was ignored if only another router had shown the message](ack-under-readers-label-is-ignored.md)
- [The key of an acknowledged message was forgotten while its letter had others left](acked-key-forgotten-after-restart.md)
- [Acknowledged mail comes again, with no data](acked-mail-comes-again-empty.md)
- [Mail that was acknowledged at another router was shown from the cache](acked-mail-shown-from-cache.md)
- [A mail file can keep an acknowledged message's text in its resend](acked-text-stays-in-the-file.md)
- [After an interrupted move, an acknowledged message's resend was shown with no data](acked-tip-comes-again-empty.md)
- [On a full disk, a mailbox's acks held up all mail for minutes](acks-on-a-full-disk.md)
- [After a cut, a busy address refuses callers for half a minute though it has time to spare](address-reopens-slowly.md)
- [`adopt` doubted a host that the very next roster had added](adopt-doubts-a-good-host.md)
- [`adopt` said nothing when it kept a removed host, or left out an added one](adopt-drops-hosts.md)
- [`adopt` drops a spare's new host or retention that stayed unpublished for years](adopt-drops-long-unpublished-changes.md)
- [`adopt` brought back a host that version 2 had added and removed, and it counted](adopt-forgets-to-doubt.md)
- [`adopt` kept a removed journalist who had been given a new desk](adopt-misses-a-new-desk.md)
- [`adopt` signed a roster that `publish` refused for good](adopt-removes-hosts-at-once.md)
- [After `adopt`, `remove-host 5` removed host 6](adopt-renumbers-hosts.md)
- [`adopt` dropped the changes of a spare that was 128 changes behind](adopt-takes-new-changes-for-forgotten.md)
- [`adopt` could sign a retention that neither folder had](adopt-wrong-retention.md)
- [A second router showed a message without `again`](again-is-missing-at-second-router.md)
- [A `.b32.i2p` name was not found while its owner was online](alias-denied.md)
- [A cleaned animation kept what had been erased from it](animation-keeps-erased-pixels.md)
- [A desk or host overwrote the journal of another program's transaction](another-programs-journal-overwritten.md)
- [A mailbox cannot answer late, or far behind in its mail](answer-cannot-be-tried-again.md)
- [An answer on a stream that the peer had closed timed out, minutes after any fault](answer-on-a-closed-stream-times-out.md)
- [An answer was shown after its ack, if another router had erased it first](answer-shown-after-its-ack.md)
- [A flood that the application answers can end a stream without notice](answered-flood-ends-transfers.md)
- [Every user of the machine could use SOCKS and SAM](any-user-could-use-the-proxy.md)
- [The audit blamed a router for the time in which it was frozen](audit-counts-frozen-time.md)
- [The author of a reply did not keep its files, and was told that the hosts had them](author-lacks-own-files.md)
- [Going back ended a visit without a question](back-ends-the-visit.md)
- [`tip send` under `timeout` in a script stopped without a word](background-send-stops-unasked.md)
- [A drop's large backlog is read at only about 60 messages a second](backlog-is-read-slowly.md)
- [A bot read further ahead than its router could answer](backlog-outruns-the-answers.md)
- [Peer backups could be aimed at an address that the attacker had left](backup-amplification.md)
- [A backup could not open a tip that had waited for over 456 days](backup-cannot-open-an-old-tip.md)
- [A killed backup left a copy of the desk in its folder](backup-copy-left.md)
- [A backup of the operator's folder said that a revoked token was not](backup-issues-revoked-token.md)
- [A backup that was made after damage to the desk's keys could not open later tips](backup-lacks-replaced-keys.md)
- [Restoring the only desk lost confirmed tips](backup-loses-tips.md)
- [A backup left out files that had arrived before a larger one](backup-omits-arrived-files.md)
- [Two subnets could fill a holder of peer backups](backup-quota.md)
- [A hostile host could block `publish --force` while the others had only their keys](bad-answer-blocks-force.md)
- [A bad sector in one attachment blocked every backup](bad-sector-blocks-backups.md)
- [A bad sector in a partial download kept its files from ever arriving](bad-sector-stops-a-download.md)
- [On Linux, a router took its line for nearly four times as wide](batches-reorder-trains.md)
- [`bench` ran its unlisted routers as listed ones, so it could not judge promise 2 for them](bench-lists-its-unlisted-routers.md)
- [One benchmark in 256 lost every router at its start](benchmark-address-ends-in-255.md)
- [A large file filled a small drop, and never ended](big-file-jams-a-small-drop.md)
- [A name under a stroke, or in unseen shapes and cells, left without a question](blacked-out-name-goes-unasked.md)
- [A formula with a link and an empty result held its workbook back](blank-link-formula-is-refused.md)
- [A blacked-out or whitened name went without a question](blanked-name-goes-unasked.md)
- [An outage of 3 s at one slot fails its uploads](blink-of-a-slot-fails-its-uploads.md)
- [Two applications that both pipelined deadlocked](blocked-acks.md)
- [A bot kept its answers in memory without bound](bot-hoards-answers-without-bound.md)
- [Two bots could answer each other for ever](bots-answer-each-other-for-ever.md)
- [A long bridge file lost its proxy without a word](bridge-file-cut-short.md)
- [A bridge does not answer a Close frame](bridge-ignores-close.md)
- [With 15 of 16 bridges blocked, a restart took 47 s](bridge-list-is-tried-too-slowly.md)
- [A bridge's path answered unlike a missing page, and passed the site's rules on addresses](bridge-path-answers-differently.md)
- [One address could hold all of a bridge's sessions](bridge-quota-escaped-by-moving.md)
- [TLS tickets linked a device's calls to its bridge](bridge-tls-tickets-link-calls.md)
- [A tab that crashed left its address on the disk](browse-leaves-visits-on-disk.md)
- [The guide's browser command let a site go round the proxy](browser-went-round-the-proxy.md)
- [One address could stop all cells on a link of its choice](builds-starve-a-link.md)
- [The packages' Java lacked the old encodings of Arabic, Hebrew, Thai and Vietnamese](bundles-lack-old-encodings.md)
- [A burst of connections to one name was told that the router was not ready](burst-to-a-name-is-not-ready.md)
- [A router that was a little short of CPU overflowed its modem](bursts-overflow-modem.md)
- [One gateway could fail first contacts by saying "busy"](busy-gateway-fails-first-contacts.md)
- [On a crowded machine, an address with time to spare refuses most of its load](busy-machine-makes-an-address-refuse.md)
- [A busy mailbox closed the streams of askers who still waited](busy-mailbox-closes-its-askers-streams.md)
- [Beside uploads, a short message to a restarting address failed at once](busy-sender-drops-a-restarting-peer.md)
- [A site whose line was full did not notice a dead visitor](busy-site-misses-a-dead-visitor.md)
- [Byte streams hung under heavy load and faults](byte-streams-hang-under-faults.md)
- [A key that had been started could be cancelled](cancel-after-start-lifts-the-guard.md)
- [Cancelling a key of bac96f4a made its seat look vacant](cancel-forgets-healthy-host.md)
- [A handler that raised `CancelledError` kept its place for ever](cancelled-handler-hangs-the-bot.md)
- [A cancelled `on_request` erased mail that no handler had seen](cancelled-on-request-erases-unhandled-mail.md)
- [A web page's 105 became 10 to the 5th, and the reverse](cancelled-superscript-changes-a-number.md)
- [After Cancel, a tip that had arrived was called unsent](cancelled-tip-called-unsent.md)
- [Three lying floodfills captured a router's table for good](captured-table.md)
- [A contact card could also be the far end of a source's tunnel](card-as-far-end.md)
- [A source used a card that had a second role, if it could not do without](card-cannot-be-spared.md)
- [One contact card let a minority set an unlisted router's clock](card-chooses-the-clocks.md)
- [One machine could see a source start, and then its call to the newsroom](card-in-a-second-role.md)
- [Contact cards saw every restart, and an outage showed a router to most relays](cards-and-new-guards-see-restarts.md)
- [A hostile host could put a removal into effect before the mail was copied](catch-up-gives-roster-away.md)
- [Cells behind a picture left without a question](cells-behind-a-picture.md)
- [A chain of Opus streams kept its tags](chained-opus-keeps-its-tags.md)
- [A file that was saved again after it was attached arrived cut to its old length](changed-file-is-cut.md)
- [The chat's history was not encrypted](chat-is-not-encrypted.md)
- [`chat --json` did not say that a message had been overtaken](chat-json-hides-an-overtaken-message.md)
- [A chat kept a copy of each cleaned file in memory](chat-keeps-every-cleaned-file.md)
- [The chat said that the hosts keep a file whose first parts it had erased there](chat-says-hosts-keep-an-erased-file.md)
- [The chat gave words to people for whom they were not meant](chat-sends-to-the-wrong-people.md)
- [Two texts changed places in a history](chat-texts-change-places.md)
- [The checker dated a pause from before the router had stopped](checker-dates-a-pause-early.md)
- [The checker hid most pairs of address and record, and most false denials](checker-hid-pairs-and-denials.md)
- [A floodfill could choose a digest, and so escape gossip](chosen-digests.md)
- [Lengths that junk claimed kept real files from a desk](claimed-lengths.md)
- [A host that was stopped logged that it could not use its mail](clean-stop-blames-the-disk.md)
- [A file that was called cleaned still named the source](cleaned-file-names-source.md)
- [A cleaned web page joined separate figures into one](cleaned-page-joins-numbers.md)
- [A cleaned web page or drawing kept what its owner could not see](cleaned-page-keeps-hidden-text.md)
- [Cleaning a web page uncovered a blacked-out name, and a drawing kept one under a box](cleaned-page-uncovers-a-name.md)
- [A cleaned PDF arrived without some of its letters, and nobody was told](cleaned-pdf-loses-letters.md)
- [A cleaned video kept its location](cleaned-video-keeps-place.md)
- [Cleaning changed a document's words, and dropped pages](cleaning-changes-content.md)
- [Cleaning a PDF made a name in white letters readable](cleaning-shows-white-letters.md)
- [When the whole network's time goes back, an address is lost for a minute](clocks-go-back.md)
- [Routers from one image counted as one, so a repeated ack erased the other's answer](cloned-routers-share-their-labels.md)
- [Closed destinations stay in a router's memory for ever](closed-destinations-stay-for-ever.md)
- [A mailbox whose group is closed says nothing while its reader only waits](closed-group-is-silent-at-its-mailbox.md)
- [The last host of a closed group says that all is well](closed-group-looks-healthy.md)
- [A waiting frame kept its closed tunnel and link in memory](closed-hops-in-memory.md)
- [A closed destination could build tunnels for ever](closed-pool-builds.md)
- [Another user who knew a long SAM ID could send datagrams from it](closed-socket-sends-as-a-session.md)
- [A popular destination behind narrow relays collapsed with no fault](collapse-on-narrow-gateways.md)
- [Turning the optimising compiler on could hand the JVM a dead reference](compiler-gets-a-dead-reference.md)
- [A stream that only repeated acknowledged mail withdrew nothing](confirmed-repeat-forgets-a-withdrawal.md)
- [A reader's connection keeps rows for every stream that it was ever shown](connection-remembers-every-stream.md)
- [The console showed four times the line](console-overstates-the-line.md)
- [Copied AAC kept its encoder's version](copied-aac-keeps-its-data.md)
- [Files that a host copied took its room for text](copied-files-take-the-room-for-text.md)
- [After a restore, a discarded message was called received](copied-history-gives-false-receipt.md)
- [Copies of mail could take the room that acknowledging it needs](copies-take-the-room-for-acks.md)
- [A copy with another file's author in it was marked "cleaned"](copy-with-a-name-is-marked-cleaned.md)
- [Text behind a picture leaves without a question](covered-text-is-not-found.md)
- [Short messages overdrew a reader's credit by far more than 2 MiB](credit-overrun-by-short-messages.md)
- [A cropped picture in an OpenDocument file showed another piece after cleaning](cropped-picture-moves.md)
- [A router whose Java had been moved exited at its first crowd](crowd-kills-a-router-whose-java-was-moved.md)
- [In a surge, the crowd's own long messages timed out and were not refused](crowd-transfers-time-out.md)
- [A host that heard of a removal just after a tip's date had the other erase it too](cut-off-host-erases-a-waiting-tip.md)
- [A cell's unseen line passed if its letters were large](cut-off-line-is-missed.md)
- [Four small faults of the daemon](daemon-small-things.md)
- [A host with one damaged bit said that it had caught up, and the good copy was then removed](damaged-host-caught-up.md)
- [One flipped bit on one of two hosts had the other erase its sound copy of a tip](damaged-host-erases-the-sound-copy.md)
- [A damaged id makes a host erase a letter that is intact](damaged-id-erases-sound-mail.md)
- [A flipped bit in a mailbox's index made `ack` erase another message, or keep its own](damaged-index-erases-mailbox-mail.md)
- [A damaged index keeps a mailbox with one copy offline until it is salvaged](damaged-index-stops-a-mailbox.md)
- [A damaged JPEG 2000 picture keeps the cleaner busy](damaged-jpeg-2000-hangs-the-cleaner.md)
- [A damaged mailbox came back at a restart, and confirmed mail that it could not show](damaged-mailbox-comes-back.md)
- [A mailbox's damaged key could be neither imported over nor deleted](damaged-mailbox-key-is-stuck.md)
- [One flipped bit in SQLite's own structures locked a desk, or hid intact letters](damaged-page-locks-desk.md)
- [A damaged row number makes a host erase two letters, or never catch up](damaged-row-number.md)
- [Damage beside an item, in a host's database, went unnoticed](damaged-rows-unnoticed.md)
- [A mailbox stayed offline after its damaged spool had been replaced](damaged-spool-is-not-watched.md)
- [One flipped bit kept a host from listing or from catching up, or erased a sound letter](damaged-tombstone-stops-host.md)
- [An XML export was rewritten as a web page, and its numbers ran together](data-file-is-taken-for-a-web-page.md)
- [Without a home, data goes to `./?/.local`](data-goes-to-a-folder-named-question-mark.md)
- [A datagram was lost, with no fault, if it met the end of its idle stream](datagram-lost-to-idle-close.md)
- [A datagram was lost, with no fault, if both sides spoke after a silence](datagram-lost-when-peer-leaves-stream.md)
- [Datagrams did not arrive in order](datagram-order.md)
- [Datagrams did not reach a restarted destination for 52 s](datagrams-miss-a-restarted-peer.md)
- [A renewal under a date far ahead hid stored mail from its source](date-ahead-forgets-retention.md)
- [A busy address that died cost the network four times its packets](dead-address-multiplies-its-traffic.md)
- [A bridge that passed nothing on kept a router from a good one](dead-bridge-outruns-the-good-one.md)
- [Dead cards were blamed on a firewall](dead-cards-are-blamed-on-a-firewall.md)
- [Cards of dead relays can leave a source only the lowest two as guards](dead-cards-leave-two-guards.md)
- [A mailbox whose hosts are dead blames congestion, and answers 56 s after a restart](dead-hosts-called-congested.md)
- [While a hot address is down, its senders' lookups take a quarter of the network's bytes](dead-hot-address-floods-its-replicas.md)
- [The console blamed the network's size for a dead line](dead-line-blamed-on-size.md)
- [A wait for a dead peer was put down to our own line](dead-peer-is-blamed-on-the-line.md)
- [A dead peer with many streams held up the whole router](dead-peer-stalls-the-router.md)
- [Dead saved guards stopped a router for ten minutes at each start](dead-saved-guards.md)
- [A dead slot that owed only receipts kept a sender from the live one](dead-slot-blocks-the-live-one.md)
- [When relays die beside slow ones, more messages fail than before the cure of the collapse](deaths-among-slow-relays-fail-messages.md)
- [Deleting a mailbox at one router left its drop shut at another](delete-at-old-router-shuts-drop.md)
- [`delete_mailbox` brought back acknowledged mail](delete-brings-back-acked-mail.md)
- [`delete_mailbox` can be refused for a reader that has just left](delete-overtakes-a-close.md)
- [`delete_mailbox` succeeded though another router had stored mail](delete-trusts-a-stale-cache.md)
- [A deleted clause kept its number](deleted-clause-shifts-numbers.md)
- [A deleted footnote arrived in a cleaned document](deleted-footnote-arrives.md)
- [A source who deleted replies had a new tip shown before an older reply](deleted-replies-disorder-tips.md)
- [Deleting a reply made an older tip look like the last word](deleted-reply-hides-an-answer.md)
- [A reply that the source had deleted left no gap on a colleague's desk](deleted-reply-leaves-no-gap.md)
- [A merged cell swallowed the row after a deleted one](deleted-row-breaks-merged-cells.md)
- [Accepting a deleted row changed the sums below it](deleted-row-changes-sums.md)
- [Acknowledged mail and deleted records stayed in the database file](deleted-rows-stay-on-disk.md)
- [A deleted thread's unsent files came back](deleted-thread-keeps-unsent-files.md)
- [With no fault, a source was told that the order of their only reply is unknown](deleted-thread-restarts-reply-numbers.md)
- [Delivered messages stayed in memory](delivered-messages-kept.md)
- [A reader of a loading mailbox got `in_use` if a later one came and left](departed-reader-keeps-out-an-earlier.md)
- [An author with a department or an initial was not found in the text](department-hides-a-name-from-the-search.md)
- [A desk was cut off for good from new hosts or new routers](desk-cut-off.md)
- [One wrong bit on a desk lost a file or a letter that both hosts had](desk-damage-never-fetched-again.md)
- [A desk erased any file in its folder whose name began with `desk.db.backup`](desk-erases-own-backups.md)
- [A desk erased the journalist's own files in a folder called `attachments`](desk-erases-own-files.md)
- [A desk with four silent guards waited a day](desk-without-reserves.md)
- [`serve` could connect to itself while its service was down](dial-connects-to-itself.md)
- [One tunnel's dials took a router's whole thread](dials-take-the-thread.md)
- [A mailbox took different keys for one, and confirmed mail that it did not store](different-keys-taken-for-one.md)
- [The documents contradicted each other](documents-contradict-each-other.md)
- [Sending again, as the program advised, doubled a tip](doubled-tip.md)
- [Mail could be left to a host that may have been removed](doubted-host-takes-over.md)
- [After a downgrade the hosts erased their roster, and a tip was sealed to a removed journalist alone](downgrade-erases-roster.md)
- [After a downgrade a mailbox forgot its newest keys, and showed a message twice](downgrade-forgets-keys.md)
- [A download keeps the same address from uploading](download-starves-uploads.md)
- [A download to a line that had just been throttled was reset](download-to-a-throttled-line.md)
- [A draft was lost if its page was left while it was being saved](draft-lost-on-leaving.md)
- [`/file` did not find a file that was dragged onto the terminal](dragged-file-is-not-found.md)
- [A file that is dragged onto the chat without `/file` has its path sent](dragged-path-is-sent-as-a-text.md)
- [A replaced host said "erase its disk" while it had the only copy of a tip's files](drained-host-has-the-only-files.md)
- [A desk command printed a stack trace while another program tidied its temporary files](driver-tidies-temporary-files.md)
- [After a loss of several letters, a drop's stream was shown out of order](drop-is-reordered-after-a-loss.md)
- [A resend to a drop was called safe for 30 days, and keys lasted eight](drop-keys-end-before-their-letters.md)
- [A drop that full hosts could not open is called deleted, also once they have room](drop-of-full-hosts-is-called-deleted.md)
- [A message to a drop had its outcome 49 s after its machine woke](drop-outcome-late-after-a-suspend.md)
- [A drop showed a sender's next message before earlier ones that were stored](drop-reorders-confirmed-mail.md)
- [A message to a drop was charged with a suspend that had ended](drop-send-fails-after-a-suspend.md)
- [Anybody with a drop's address could ask when its owner was online](drop-shows-when-its-owner-is-online.md)
- [After a break, a stream to a drop was confirmed and never shown](drop-stream-is-stuck-after-a-loss.md)
- [A cleaned sheet lost its pivot table's filter, so its total changed on a refresh](dropped-filter-changes-totals.md)
- [Changes that `adopt` had dropped could take effect at any later time](dropped-roster-returns.md)
- [Drops had no verdict under their heaviest plan, with full hosts, or on expiry](drops-had-no-verdict.md)
- [Two routers with the same keys could forget each other](duplicate-keys-tie.md)
- [A host whose key ran on two machines lost confirmed tips, and no desk was warned](duplicated-host-loses-tips.md)
- [A tip that is confirmed by a machine which has not noticed its duplicate can be lost with no warning](duplicated-host-noticed-late.md)
- [A card of one visit can see the call of the next](earlier-visit-dates-a-call.md)
- [A desk restored from a backup made before its first check was not warned of lost mail](early-backup-hides-loss.md)
- [A network time in 1970 put a floodfill into an endless loop](early-time-loop.md)
- [The embedding guide's program took an answer for a failure](embedded-example-takes-an-answer-for-a-failure.md)
- [Hosts whose mail has all been read refuse new mail for good](emptied-hosts-stay-full.md)
- [A file that long mail has once grown has no room for its index](emptied-mailbox-has-no-room-for-its-index.md)
- [A group with arbiters closed for good when one of them lost its disk](empty-arbiter-closes-the-group.md)
- [An unlisted router with an empty disk stayed away if its cards and the lowest third had died](empty-disk-and-dead-holders.md)
- [A host with an empty disk confirmed a tip together with a removed host](empty-disk-confirms-with-removed-host.md)
- [A file that was written after it was listed as empty arrived empty](empty-file-hides-its-change.md)
- [Hosts that have all lost their disks say that they have caught up](empty-hosts-say-caught-up.md)
- [An empty list in the configuration file kept the router from starting](empty-list-stops-the-router.md)
- [An empty mailbox moved to a revoked token, and then refused all mail](empty-mailbox-moves-to-revoked-token.md)
- [The records of acknowledged mail keep an empty mailbox full for good](empty-mailbox-stays-full.md)
- [A mailbox that started empty in place of a lost file did not tell its reader](empty-mailbox-tells-nobody.md)
- [An upload through SOCKS or SAM was reset as it ended](end-of-upload-refused.md)
- [An ended stream answered ahead of all others](ended-stream-flood.md)
- [A file's ending decided whether it was cleaned, and was sent as part of its name](ending-decides-cleaning.md)
- [A handler that ended just as messages came was followed by the wrong one](ending-handler-picks-the-wrong-message.md)
- [An endpoint dropped reserved datagrams for a recipient that worked](endpoint-drops-reserved-datagrams.md)
- [Enter on a checkbox erased a reply, or sent an unfinished message](enter-presses-first-button.md)
- [The epoch missed losses, invented others, and obeyed one host](epoch.md)
- [A second, equal message was said to be sent, and never was](equal-tip-never-sent.md)
- [A run that had erased an expired letter hid its resend until it was restarted](erased-letter-hides-its-resend.md)
- [An erased message was written to the disk again](erased-message-comes-back.md)
- [One router's upkeep kept another's reader from its mail](erasing-picks-starves-a-reader.md)
- [A newcomer's deletion under an expired roster was never carried out](erasure-under-expired-roster-is-dropped.md)
- [Events came before the reply to `open`](events-before-open.md)
- [Files that were kept past their date were said to be erased, and were not](expired-files-outlive-their-deletion.md)
- [A key that could not be deleted made a mailbox confirm a new message and drop it](expired-key-swallows-mail.md)
- [A chat message expired unread, and nothing said so](expired-message-leaves-no-gap.md)
- [`publish` blamed the steps of a move for a roster that had expired](expired-roster-blamed-on-its-steps.md)
- [An erased tip came back under one wrong clock](expired-tip-comes-back.md)
- [`keys export` in a script writes the key unencrypted, in silence](export-writes-a-bare-key.md)
- [A fading gradient in a PDF may arrive in another colour](fading-gradient-changes-colour.md)
- [A backup that failed replaced a damaged key chain, and nobody was told](failed-backup-hides-new-chain.md)
- [A backup that failed left a copy of the desk](failed-backup-leaves-draft.md)
- [One failed check erased the key of a tip that was waiting](failed-check-erases-a-waiting-tips-key.md)
- [A failed `keys export` left an empty file, which blocked the next try](failed-export-blocks-retry.md)
- [One keyed message that could not pass failed every later one to its mailbox](failed-keyed-message-blocks-its-drop.md)
- [Without hard links, one failed sync left a replaced database in free blocks](failed-mark-leaves-old-database.md)
- [A reply that failed or was killed left files on the hosts that nobody could delete](failed-reply-leaves-its-files.md)
- [After a salvage had failed, a desk erased an intact letter, and a host wrote on or stayed closed](failed-salvage-spreads-damage.md)
- [A failed Save marked letters as read](failed-save-marks-read.md)
- [A script was told "nothing was sent", and its text went later](failed-script-sends-later.md)
- [A deletion was called erased though its scrub had failed](failed-scrub-called-erased.md)
- [A router whose start had failed could go on writing, without its lock](failed-start-goes-on-writing.md)
- [A tip with files and one receipt was shown twice after another upload had failed](failed-upload-doubles-a-tip.md)
- [A source's command that failed left the network right after its last call](failed-visit-ends-at-once.md)
- [A desk said that the hosts had erased an overdue tip which one of them could not erase](failed-write-passes-for-erased.md)
- [Sources were told untrue things about what the hosts had](false-absence.md)
- [One floodfill could silence the alarm for stolen keys](false-claim-hides-a-thief.md)
- [A letter after a long suspend was shown with a gap that was none](false-gap-after-a-suspend.md)
- [A letter that stayed only for a repeat leaves a false `gap` when it expires](false-gap-after-acked-letter.md)
- [A desk is warned of a loss that did not happen](false-loss-dated-in-the-future.md)
- [`not_found` for an address that was online](false-not-found.md)
- [Relays that invent queues make short messages fail](false-queues-slow-a-destination.md)
- [A page said "Sent" for a message that was not sent, and lost a reply's text](false-sent.md)
- [A desk was warned of a loss after disks and hosts were replaced one at a time](false-warning-after-new-host.md)
- [A desk is warned of a loss when one host is replaced and one then gets a new disk](false-warning-after-removal-and-new-disk.md)
- [A desk was warned of a loss when one host was replaced and one then restarted](false-warning-after-removal-and-restart.md)
- [Sources were warned of a loss when hosts had restarted one at a time, or not at all](false-warning-to-sources.md)
- [A break that a fast clock has dated moves on with each host that catches up](fast-clock-moves-a-break.md)
- [Duplicated hosts confirmed the removal of a journalist, who could then read new tips](fenced-host-confirms-a-removal.md)
- [A popular address can have too few cache nodes](few-cache-nodes.md)
- [Among three to five relays, a hop refused builds with most of its room free](few-relays-refuse-with-room-to-spare.md)
- [With half of a network up but under six relays, a restarted destination was never reached](few-relays.md)
- [Fields of a cleaned document arrived empty](fields-arrive-empty.md)
- [A file was split between two machines, and whole on neither](file-is-lost-between-two-machines.md)
- [A file's name froze the chat](file-name-freezes-the-chat.md)
- [A file never left a slow line, and held up every later text](file-never-leaves-a-slow-line.md)
- [Acks that were carried out are answered with an error if a later step fails](finished-acks-are-called-failed.md)
- [`get` saved everything, and then reported a disk error](finished-share-ends-in-a-disk-error.md)
- [A crowd of clients that started with a new network filled its few guards, and kept them](first-clients-fill-their-guards.md)
- [A reader's first mail can wait 10 s for a silent host](first-mail-waits-for-a-silent-host.md)
- [Among few relays, the first message to a restarted destination could fail though it was ready](first-message-meets-the-old-run.md)
- [A first message was delivered twice if the receiver's time went back and the sender's did not](first-message-twice.md)
- [Some of a router's destinations got eight tunnels, and others none](first-tunnels-lost-priority.md)
- [Some earlier fixes had no test](fixes-without-tests.md)
- [`--client` turned client-only mode off](flag-given-twice.md)
- [A flood made a hidden address draw more middle hops](flood-draws-middle-hops.md)
- [A flood makes the hosts erase an unfetched tip that is past its date](flood-ends-a-tips-grace.md)
- [A flood from many addresses could end streams that pause](flood-ends-paused-streams.md)
- [A flood of new streams failed other people's first messages](flood-of-new-streams.md)
- [A flood through a tunnel can spend its endpoint's share at a floodfill](flood-spends-endpoints-share.md)
- [A floodfill's records linked an unlisted router's IP address to its destination](floodfill-links-address-and-record.md)
- [Six subnets among fifty set every clock](floodfills-set-every-clock.md)
- [An editor's backup was sent if its name ended in a letter that is not ASCII](folder-sends-a-hidden-backup.md)
- [A folder or a ZIP sent the files that its `.hidden` lists](folder-sends-what-dot-hidden-lists.md)
- [A bot did not answer a follow-up that came through its drop](follow-up-is-erased-unanswered.md)
- [Forcing a new host past a wrong clock could hide the loss of two disks](forced-host-hides-loss.md)
- [A made-up invitation hides a live address from the destination that is given it](forged-invitation.md)
- [A host could make a desk say that a reply was missing](forged-missing-reply.md)
- [One hostile host could hide from a source what a removed host and another had lost](forged-takeover.md)
- [After `/forget`, a message that was read is called lost](forgetting-makes-up-a-loss.md)
- [A forgotten contact stayed in the chat's file](forgotten-contact-stays-in-the-file.md)
- [`publish` dropped a silent host that the others had forgotten](forgotten-host-dropped.md)
- [A forced spare folder dropped a hiring or a retention, and nobody was told](fork-drops-retention.md)
- [A cleaned form lost its dates](form-loses-its-dates.md)
- [A replaced host that was switched on again brought back a deleted tip](former-host-revives-a-deleted-tip.md)
- [Chromium tells Google of the pages' forms](forms-are-told-to-google.md)
- [A floodfill whose line had narrowed dropped forwarded lookups without a word](forwarded-lookups-are-dropped.md)
- [A relay with a forwarded port was called unreachable if its NAT changed outgoing ports](forwarded-relay-is-called-unreachable.md)
- [`mail-hosts found` from a backup hid the loss of all mail](found-again-hides-lost-mail.md)
- [Founding mail hosts in a network that had just started failed, with advice to wait an hour](founding-finds-no-safe-way.md)
- [A server's dead session kept it out of a full bridge](full-bridge-keeps-a-ghost.md)
- [A long encrypted chat needs free room for its upgrade](full-chat-cannot-be-upgraded.md)
- [A chat whose mail had filled its disk could erase nothing](full-chat-cannot-erase-anything.md)
- [On a full disk, a mailbox could not delete many short messages at once](full-disk-cannot-delete-short-mail.md)
- [A mailbox that had once filled its disk refused all mail when its keys expired](full-disk-cannot-expire-keys.md)
- [A token that a full disk had refused was never saved](full-disk-forgets-a-hosted-mailbox.md)
- [Acknowledged mail came again while the hosts could write nothing](full-disk-hides-a-tombstone.md)
- [Mail that has filled a disk cannot be read, since its index has no room](full-disk-locks-mail-in.md)
- [While other files fill two hosts' disks, the chat shows no mail behind a file](full-disks-hold-back-keyed-mail.md)
- [Full hosts refused the release that would have made room](full-disks-refuse-the-release.md)
- [A group's founder could not forget anyone on a full disk](full-founder-cannot-forget.md)
- [When a peer's gateways were full, messages timed out and were not refused](full-gateways-time-out.md)
- [A full host never copied a removal, and went on admitting that journalist](full-host-misses-a-removal.md)
- [A full host that had restarted kept expired mail, and so never caught up](full-host-never-expires.md)
- [One host that was full or down kept a deleted thread's files on all three](full-host-never-frees-deleted-files.md)
- [A host that was full when a tip was fetched kept it for good](full-host-never-hears-of-a-fetch.md)
- [A full host vouched for mail that it had no room for](full-host-takes-over.md)
- [At hosts that mail had filled, the chat showed nothing](full-hosts-jam-the-chat.md)
- [Hosts with unequal full disks stayed closed after a restart](full-hosts-never-open-again.md)
- [Full hosts refuse all mail, and report no trouble](full-hosts-report-no-trouble.md)
- [Hosts that could not write could not be read](full-hosts-unread.md)
- [A peer list that was dated in the future never expired](future-peer-list.md)
- [Fuzzing started from one input of each corpus](fuzzing-started-from-one-input.md)
- [The chat did not tell of a lost message if the next post was discarded](gap-is-dropped-with-its-post.md)
- [A gap was not told if only a repeat followed it](gap-is-lost-behind-a-repeat.md)
- [Garbage filled the larger heap](garbage-fills-heap.md)
- [`get` gave up at once if the sender paused during a long list](get-gives-up-during-a-long-list.md)
- [`get` refused a disk that reports no size](get-refuses-a-ram-disk.md)
- [A grey JPEG kept its colour profile](grey-jpeg-keeps-its-profile.md)
- [A grey scan with an RGB profile arrived garbled](grey-scan-arrives-garbled.md)
- [A flood's heavy streams outlived honest ones that had grown a little](growth-ends-light-streams.md)
- [A guard that kept a router's record could be dialled by it](guard-is-dialled-beside-its-record.md)
- [Two failures a day apart unseated a guard](guard-unseated-by-two-failures.md)
- [A command that started with its network could call nobody for twelve minutes](guards-of-a-forming-network.md)
- [A folder that had adopted under an earlier program still removed the wrong host](guessed-numbers-outlast-upgrade.md)
- [A desk showed a guessed order of tips as though it were known](guessed-order-shown-as-known.md)
- [The guide's steps for moving three hosts needed six](guide-exceeds-host-limit.md)
- [Guides and packages did not do what they said](guides-and-packages.md)
- [The guide's chat bot hung under a backlog, and lost what lay in its pipes](guides-bot-deadlocks.md)
- [Half of a recording passed for a whole one](half-a-recording-passes.md)
- [A SAM client that shut its output and read late lost commands](half-closed-sam-client-loses-replies.md)
- [One visitor could close a site, and a site could hold its visitor](half-closed-streams.md)
- [A half-closed upload to a slow but steady reader was reset after five minutes](half-closed-upload-reset.md)
- [A mailbox that looked at its backup while that was being copied stayed offline](half-copied-mailbox-stays-offline.md)
- [An unfinished file was a new message in every run](half-expired-file-is-new-at-every-start.md)
- [A file whose start had expired kept the mail behind it at the hosts](half-expired-file-jams-the-drop.md)
- [Mail that full hosts kept from a refused move can come again at another router](half-moved-mail-comes-again.md)
- [A mailbox's handler was given one sender's messages out of order](handler-gets-later-messages-first.md)
- [Handshakes had bounds for each destination, and none for the router](handshake-memory.md)
- [An application that died under back-pressure kept its name](hang-up-under-back-pressure.md)
- [A source is told that nothing is stored while the hosts keep their tip](held-tip-called-gone.md)
- [Refusals and junk drove a router to new guards](herding-to-new-guards.md)
- [Three seconds without a line failed uploads to healthy slots](hiccup-fails-uploads-to-slots.md)
- [Hidden content and unknown files left after a note, or none](hidden-content-leaves-unasked.md)
- [One .DS_Store stopped the share of its folder](hidden-file-blocks-a-share.md)
- [A source was told that a present journalist is not one](hidden-hiring-passes-for-a-removal.md)
- [A hidden router that listened on one address kept the well-known port](hidden-router-on-the-known-port.md)
- [Slow messages kept long ones out](hoarded-receive-memory.md)
- [Among a dozen relays, a holder of backups was also a far end](holder-as-far-end-among-few.md)
- [The holders of a router's backups were the far ends of its tunnels](holder-as-far-end.md)
- [A holder of backups that became a guard was counted twice](holder-counted-twice.md)
- [A relay behind a NAT without a hairpin cannot reach itself](home-relay-cannot-reach-itself.md)
- [A conflict over a host hid that a removal had missed a journalist](host-conflict-hides-failed-removal.md)
- [One failed look at a file made a host disown it for good](host-disowns-intact-file.md)
- [A new host's key could put a removal into effect before the mail was copied](host-key-gives-roster-away.md)
- [A host whose key had left the administrator's folder lost its number to the next](host-number-used-again.md)
- [A full host never caught up, and one that could not erase froze its warnings](host-upkeep.md)
- [A newsroom's host was a relay and a floodfill, so sources dialled it](host-was-a-floodfill.md)
- [A mailbox refuses mail, and blames its hosts, while all three serve](hosted-mailbox-refuses-while-hosts-serve.md)
- [Hosts that were started together stalled together, every day](hosts-check-at-the-same-time.md)
- [A mailbox with hosts keeps a message that was stored too late, if its router is killed first](hosts-keep-a-late-batch.md)
- [Hosts warned from 80% full, though the guide and desks say 75%](hosts-warn-later-than-desks.md)
- [A running host could not be removed once all hosts had nothing but their keys](hosts-with-only-keys-never-copy.md)
- [A huge file in place of a key, a roster or a configuration exhausted the memory](huge-file-exhausts-memory.md)
- [Idle connections that had each posted 40 kB slowed every other upload](idle-connections-keep-the-windows.md)
- [A router with no destination never fetched a newer network file](idle-router-never-gets-the-network-file.md)
- [Quiet SAM streams used up the buffers of all](idle-sam-streams-stay-charged.md)
- [Idle streams kept newcomers out, and filled the heap](idle-streams.md)
- [Ids that begin alike make a hash table slow](ids-collide-in-hash-tables.md)
- [Answers can time out while the two ends disagree about a gateway's role](ignored-lease-strands-answers.md)
- [Imported keys that were lost before their first use were silently replaced](imported-key-lost-unnoticed.md)
- [Importing lost keys ended a program that had opened its mailbox with `mailbox=True` alone](imported-keys-end-a-mailbox-program.md)
- [An imported revocation was ignored by a machine that had renewed that reader's invitation](imported-revocation-is-ignored.md)
- [The index's file keeps the disk after its mail has been read](index-keeps-the-disk-after-its-mail.md)
- [`newsroom init` overwrote a folder whose root key was kept elsewhere](init-overwrites-newsroom.md)
- [Interrupting one thread closed the Java client for all](interrupt-closes-client.md)
- [An interrupt left copies of deleted records in a journal](interrupt-stops-erasure.md)
- [An interrupted `close` freed the folder while the embedded router still ran](interrupted-close-leaves-the-router-running.md)
- [A move that was resumed lost keyed mail to its resends](interrupted-move-erases-unacked-mail.md)
- [The upload of a move that is never repeated keeps its token's quota](interrupted-move-keeps-the-quota.md)
- [A client with only IPv6 was ready, and could not send](ipv6-client-false-ready.md)
- [Of two recordings that were joined end to end, the second kept its tags or lost its sharpness](joined-recordings-change.md)
- [Deleted rows stayed on the disk if the database was a symbolic link](journal-of-a-linked-file.md)
- [A damaged JPEG 2000 picture held the cleaner](jpeg-2000-holds-the-cleaner.md)
- [The slots' judge failed a lookup that had joined an earlier search](judge-forgets-a-shared-search.md)
- [One junk letter stopped every desk for minutes](junk-stalls-desks.md)
- [A new keeper still had an address in its socket's batch](keeper-keeps-the-address-in-its-batch.md)
- [With `--keep-names`, an archive was not searched for a removed name](kept-names-switch-off-the-name-search.md)
- [A kept reply was dropped in silence](kept-reply-dropped.md)
- [A kept reply was sent after a colleague who could open it had been removed](kept-reply-for-removed-colleague.md)
- [A key that came both by address and by drop lasted only eight days](key-through-drop-lasts-eight-days.md)
- [A PDF whose link has two borders can lose a cover when it is cleaned](key-with-two-values-loses-a-cover.md)
- [A keyed message that failed as `unknown` could be shown after later ones, unless it went to a drop](keyed-message-to-an-address-is-overtaken.md)
- [A throwaway's keyed request is not answered when it is repeated after its router's restart](keyed-request-is-never-answered.md)
- [A throwaway's keyed resend was stored twice after its router restarted](keyed-resend-is-stored-twice.md)
- [`keys delete` promised to keep mail, and lost what hosts had](keys-delete-loses-hosted-mail.md)
- [`keys delete` zeroed linked copies of the key](keys-delete-zeroes-links.md)
- [An empty mailbox refused all mail, because old keys filled its quota](keys-fill-the-mailbox.md)
- [One sender's keys could shut out everybody's keyed messages for eight days](keys-shut-out-keyed-mail.md)
- [A kill right after a salvage left the old database in free blocks](kill-leaves-replaced-database.md)
- [A backup that was killed left a copy of the desk, and nobody was told](killed-backup-leaves-draft.md)
- [With `--allow-hidden`, a failed cleaning made `share` send the original](killed-cleaner-sends-the-original.md)
- [Without hard links, a kill right after a salvage left the old database in free blocks](killed-salvage-without-links.md)
- [A share that was killed at its last byte could never end](killed-share-never-ends.md)
- [An answer that another router stores changes its label on the reader's next connection](label-changes-between-connections.md)
- [A stream changes its label within one connection, and an ack covers what had the other](label-changes-within-a-connection.md)
- [An acknowledged answer comes again if another router uses its label in the same moment](label-reused-during-its-ack.md)
- [A label that is used again loses its answer](label-used-again-loses-answer.md)
- [Choosing a language emptied the form](language-empties-the-form.md)
- [A call that had been held back was sent when a dead relay's ban lapsed](lapsed-ban-frees-a-call.md)
- [A large file locked the form for minutes](large-file-locks-the-form.md)
- [A large mailbox with one copy refused mail until its file had been checked](large-file-refuses-mail-at-its-start.md)
- [A host with very many letters can take more than 45 s to come back](large-host-starts-late.md)
- [A large mailbox can take more than 45 s to come back](large-mailbox-starts-late.md)
- [A router does not come back while one floodfill is left and no relay may become one](last-floodfill.md)
- [Under a lasting overload, messages timed out and were not refused](lasting-overload.md)
- [A late ack at one router erased the next answer of another router's reader](late-ack-erases-twins-next-answer.md)
- [An ack that comes after a letter has expired leaves its resend to be shown](late-ack-leaves-a-resend.md)
- [A mailbox bot's late answer never came](late-answer-never-comes.md)
- [After a stalled sync on a full disk, a mailbox refused all mail](late-batch-blocks-a-full-disk.md)
- [A mailbox kept a message that it had stored too late, if it was killed before the undo](late-batch-outlives-a-crash.md)
- [A mailbox showed a message that it had stored too late, if the undo failed](late-batch-outlives-an-error.md)
- [A fast transfer stands still for seconds, though nothing was lost](late-datagrams-stall-a-transfer.md)
- [A router that was frozen just before a write handed a message over late](late-hand-over.md)
- [Three liars that answered last kept the time in doubt](late-liars-renew-the-doubt.md)
- [A line that came up just after a start showed the router to many relays](late-line-shows-a-start.md)
- [One contact card could still put a floodfill into a source's table](late-marks.md)
- [A reader that acknowledged late or in batches had its stream fail](late-or-batched-acks-fail.md)
- [A removal that is published late can hide a loss on a host that a spare folder added](late-published-removal-hides-a-loss.md)
- [A thread that was starred after the question was erased](late-star.md)
- [After a refusal, a library's later message overtook earlier ones](later-message-overtakes-earlier-ones.md)
- [A tip that was sent between two lost disks hid from its source that earlier mail was lost](later-tip-hides-loss.md)
- [After a break, a second machine with a host's key ousted the first, and never served](later-twin-never-serves.md)
- [An address's leases show when it begins to receive a transfer](leases-date-a-transfer.md)
- [The leases of an address on a relay show when it receives a transfer](leases-show-a-transfer.md)
- [Someone who had left a group went on getting its messages](leaver-stays-in-the-group.md)
- [`publish` removed a running host before its mail had been copied](leaving-host-not-copied.md)
- [A pasted ledger was refused for having a phrase in it](ledger-is-taken-for-a-phrase.md)
- [A source who left the tab before "Sent" doubled their tip](left-tab-doubles-a-tip.md)
- [A few stories of hosted mail show an acknowledged message again](letter-comes-again-at-full-hosts.md)
- [A hostile host beside a full one hides a drop's confirmed letter](liar-and-full-host-hide-a-letter.md)
- [A desk dated a break wrongly, after a liar had delayed its warning](liar-delays-a-warning.md)
- [One lying host could slip any record of its group into a listing](liar-slips-records-into-a-listing.md)
- [A hostile host, a silent one and an old ack can lose a keyed message that was sent twice](liar-splits-an-election.md)
- [One hostile host can have a `stored` message made void](liar-voids-stored-mail.md)
- [The libraries published a mailbox that was to be reached only by its drop](libraries-publish-a-drop-only-mailbox.md)
- [A message that was sent once was shown twice, by the library's own resend](library-resend-is-shown-twice.md)
- [Tunnels were replaced just as our own line came back](line-returns-tunnels-replaced.md)
- [A router whose line slowed after its start never got the time](line-that-slows-never-gets-the-time.md)
- [A router whose round trips took over 2.4 s could not join](line-too-slow-to-join.md)
- [A folder that was shared through a link was sent under its real name](linked-folder-gives-its-real-name.md)
- [A sum that used a name for another file's cell arrived as #NAME?](linked-name-becomes-an-error.md)
- [Messages to addresses that had lately gone held up all others](list-of-the-lately-gone-blocks-the-online.md)
- [`listen --mailbox` said that a sender would get no receipt, who had one](listen-misreports-refused-ack.md)
- [A live drop is called `not_found` on the word of an empty host](live-drop-called-not-found.md)
- [A full table evicted links that had tunnels' datagrams on them](loaded-link-is-evicted.md)
- [Honest applications, within every limit, exhausted the router's heap](local-buffers.md)
- [Without a UTF-8 locale, texts were destroyed and passphrases lost their secret](locale.md)
- [`localhost` meant only 127.0.0.1, and SAM refused good clients](localhost-was-only-ipv4.md)
- [Two locked chats showed who had written to whom](locked-histories-name-each-other.md)
- [A short lock on the mail file ended a reader that was connecting](locked-mail-ends-its-reader.md)
- [After a logout, a relay could start beside a hidden router](logout-deletes-the-machine-lock.md)
- [A host whose disk named only itself was believed at once, and yet said that it had not caught up](lone-host.md)
- [A failed letter that only one host had room for can come again after its ack](lone-letter-escapes-its-ack.md)
- [A long list of files never crossed a slow line](long-list-never-crosses-a-slow-line.md)
- [A stream with much to send timed out while new ones got through](long-message-lags-new-streams.md)
- [Shorter messages could keep a long one waiting until it was refused](long-message-passed-for-ever.md)
- [Long names lost their dates, and neither end was told](long-names-lose-their-middle.md)
- [Opening a stranger's long thread ended the desk's program](long-thread.md)
- [A transfer that lasts over a minute loses its peer's limits](long-transfer-loses-its-limits.md)
- [A long turn makes a link see a queue that is not there](long-turn-invents-a-queue.md)
- [On a narrow line, the longest messages fail beside a flow of shorter ones](longest-messages-lose-to-shorter.md)
- [A `lookup` can get `timeout` a moment after it was asked](lookup-times-out-early.md)
- [Lookups that filled a narrow line kept every stream from sending](lookups-starve-streams.md)
- [A peer could use up a destination's lookups](lookups-used-up.md)
- [A desk is not warned when a tip is lost that a removed host had confirmed unawares](loss-beside-a-removed-host.md)
- [A disk that was lost between two receipts could lose a tip with no warning](loss-between-receipts.md)
- [A reader who looks like a newcomer is not warned of mail that two hosts have lost](loss-with-no-earlier-checkpoint.md)
- [Lost files, and a source's full disk, were blamed on the hosts being down](lost-files-misreported.md)
- [A site whose key file was missing silently got a new address](lost-key-new-address.md)
- [One lost packet ended a busy tunnel](lost-lease-ends-tunnel.md)
- [A source was told that their last message had arrived, when it had not](lost-tip-is-said-to-have-arrived.md)
- [A busy mail host that is short of CPU takes minutes to catch up](mail-host-catches-up-slowly.md)
- [In a small network, `mail-hosts found` and `status` found no safe way for minutes](mail-hosts-finds-no-safe-way.md)
- [A mailbox lost confirmed mail that was only in SQLite's log](mail-in-the-log.md)
- [A large mailbox exhausted the heap of a Java reader](mailbox-backlog.md)
- [A mailbox's index reaches /var/tmp unencrypted](mailbox-index-reaches-var-tmp.md)
- [A wrong wall clock made a mailbox store a key twice](mailbox-key-clock.md)
- [An `ack` under a reused label could delete another stream's mail](mailbox-label-reused.md)
- [A mailbox lost its place at a restart](mailbox-loses-its-place.md)
- [A mailbox on a lost or old disk loses confirmed mail](mailbox-one-copy.md)
- [A mailbox that was taking mail refused its reader](mailbox-opens-late.md)
- [After one failed read, a mailbox showed its reader nothing for minutes](mailbox-silent-after-failed-read.md)
- [A mailbox wrote onto a damaged page, and a damaged key let a message in twice](mailbox-writes-on-damage.md)
- [Another program's `VACUUM` or `ANALYZE` was taken for damage](maintenance-taken-for-damage.md)
- [A PDF that is malformed on purpose could lose a cover when it is cleaned](malformed-pdf-hides-a-cover.md)
- [A router with 700 addresses starves itself, and does not come back after an outage](many-addresses-never-come-back.md)
- [One address took a router's line with many links](many-links-take-the-line.md)
- [One machine gave one router a floodfill that nobody else used](marked-floodfill.md)
- [One floodfill tied a source's address to the newsroom](marked-relay.md)
- [A tip that a source meant to send again was hidden as a repeat](meant-tip-taken-for-a-repeat.md)
- [A peer that confirmed nothing stopped all of a destination's answers](memory-for-sending.md)
- [A desk that had only its mended vault was taken for no desk](mended-vault-taken-for-no-desk.md)
- [A message to a drop and its resend could each be erased as a repeat of the other](message-and-resend-erase-each-other.md)
- [After a mistyped invitation the page forgot the bridge, and connected directly](mistyped-invitation-drops-the-bridge.md)
- [A session init could name two prekeys](mixed-prekey-ids.md)
- [A move to hosts drops the gap that a salvage has left](move-drops-a-gap.md)
- [Another router's compaction could erase old mail as it moved](move-falls-below-the-floor.md)
- [A file of very short messages cannot move to hosts](move-of-short-messages-fails.md)
- [A move never published if a new host was given up late](move-stuck-on-a-given-up-host.md)
- [A router that was running did not load the keys that a move brought](moved-keys-are-not-loaded.md)
- [Mail that was moved to hosts could be shown after later mail](moved-mail-shown-last.md)
- [A connected reader that does not publish is not shown old mail that another router moves](moved-mail-unseen-by-connected-reader.md)
- [After a move, an acknowledged message can come again with no text](moved-message-comes-again-empty.md)
- [A removed name was not found in a table from Russian Excel](name-search-misses-other-code-pages.md)
- [The search for names missed addresses and shares](name-search-misses-urls-and-shares.md)
- [A PDF's author stayed on its page, and a surname anywhere, without a question](name-stays-on-a-pdfs-page.md)
- [On a line of 128 kbit/s, downloads that run together are reset](narrow-line-resets-parallel-downloads.md)
- [A relay that has not measured its line accepted more tunnels than it carries](narrow-relays-accept-too-many-tunnels.md)
- [Sources were refused for no good reason, and a desk for good](needless-refusals.md)
- [A relay that became a floodfill handed out an old network file](new-floodfill-hands-out-an-old-file.md)
- [A new host charges a drop's letters to nobody, so a revoked token cannot read them](new-hosts-lock-a-revoked-drop.md)
- [Replacing a keeper lowered the threshold](new-keeper-lowers-the-threshold.md)
- [`share --new-link` printed a new link, and left the old one working](new-link-leaves-the-old-one.md)
- [`--new-link` spared a share of b664abbb that had named its files otherwise](new-link-spares-an-older-share.md)
- [A host's new machine said that it had caught up while the old one still confirmed tips](new-machine-catches-up-too-soon.md)
- [A host's new machine stopped waiting after 20 s, though its peer still called the old one](new-machine-catches-up-unread.md)
- [The steps for a host's new machine gave up the last copy](new-machine-gives-up-last-copy.md)
- [Programs that could no longer talk to each other had the same version](new-messages-old-version.md)
- [A server that had dialled most floodfills was not found](new-server-is-not-found.md)
- [A short message timed out while newer streams to the same peer passed it](new-streams-starve-older.md)
- [A thread that a newcomer deletes keeps its earlier letters on the hosts](newcomer-cannot-erase-earlier-letters.md)
- [A newcomer's desk ended the daily notice for tips that it could not open](newcomer-silences-the-notice.md)
- [A journalist who joined in the middle of a thread was told that the hosts had erased it](newcomer-told-thread-is-erased.md)
- [A new member of a group wrote to someone who had left](newcomer-writes-to-a-leaver.md)
- [One address could push newcomers out of a full table of links](newcomers-evicted-first.md)
- [A sender was sent to a dead run, though a floodfill had answered with the new one](newer-record-thrown-away.md)
- [The newest reply was shown before older ones](newest-reply-shown-first.md)
- [The newsroom's guide had its hosts set the package's network file aside](newsroom-guide-drops-the-network-file.md)
- [A newsroom host that was full, or whose disk had stalled, was not in trouble](newsroom-host-hides-a-full-or-stalled-disk.md)
- [A stream that began in the second of its sender's last receipt could be shown first](next-stream-in-the-same-second-passes.md)
- [Nine of 20,000 stories of hosted mail failed, one by a loss](nine-mail-stories-fail.md)
- [A router that found no majority for the time waited an hour](no-majority-for-an-hour.md)
- [A message got no outcome if its mailbox's `open` failed](no-outcome-after-failed-open.md)
- [A Node mailbox stopped after 4 MiB if it made a request during a restart](node-mailbox-stops-after-a-restart.md)
- [Addresses were called offline for a minute after their partition had healed](not-found-after-a-partition.md)
- [One `not_found` erased a stored question unanswered](not-found-erases-a-question.md)
- [On starved cores, an address that was online was `not_found`](not-found-on-starved-cores.md)
- [A removed desk's note of a backup could erase the desk that stays](note-of-backup-erases-a-desk.md)
- [One peer's notices stopped the proof of work for all others](notices-starve-other-work.md)
- [The comparison with LibreOffice failed on a busy machine](office-check-counts-pages-too-early.md)
- [An Office file from the web page arrived as a ZIP](office-file-arrives-as-zip.md)
- [Long messages to offline addresses held up those to online ones](offline-addresses-block-live-ones.md)
- [Writing to thousands of offline addresses failed the messages to online ones](offline-addresses-starve-live-ones.md)
- [An old ack erased a later stream with its label, at the router where that was opened](old-ack-names-a-reused-label.md)
- [An old disk can bring back a deleted tip after its date](old-disk-revives-an-expired-tip.md)
- [A message to a slot failed with `timeout` before it was sent](old-doubt-fails-a-message-unsent.md)
- [An old export, imported under another name, let a revoked reader back in](old-export-readmits-a-revoked-reader.md)
- [An invitation that an old folder made after a removal still believed a roster from before it](old-folder-invitation-names-leaver.md)
- [A backup of the folder could not oust a seized host](old-folder-keeps-seized-host.md)
- [An old copy of the operator's folder replaced a host without copying from it](old-folder-leaves-holder-uncopied.md)
- [The old program ran an upgraded host as an empty one](old-host-accepts-converted-store.md)
- [Hosts of an earlier release pass for a revoked token](old-hosts-pass-for-a-revocation.md)
- [Old questions blocked a mailbox's bot, and late answers never came](old-questions-block-a-mailbox-bot.md)
- [A router's start put the drop back under its old token](old-router-rebinds-the-drop.md)
- [An earlier release opens an upgraded mail file, and shows acknowledged mail empty](old-router-shows-acknowledged-mail-empty.md)
- [An old spare folder that shortens the retention could hide mail early](old-spare-shortens-retention.md)
- [An old copy of a newsroom's folder could not oust a seized host](old-stick-keeps-seized-newsroom-host.md)
- [An old copy of a newsroom's folder gave a removed host its seat back](old-stick-reseats-removed-host.md)
- [An older copy of a mail file brought the hosts mail that was read before the first move](older-copy-brings-read-mail.md)
- [Newsroom files of an older version were called damaged](older-files-called-damaged.md)
- [One address could take a router's thread, its cookies or a floodfill's requests](one-address-spends-shared-work.md)
- [One contact card chose a newcomer's floodfills](one-contact-card.md)
- [A one-copy mailbox cannot acknowledge on a disk that other files have filled](one-copy-cannot-acknowledge-on-a-filled-disk.md)
- [A mailbox with one copy showed a withdrawn message after later ones](one-copy-shows-a-withdrawn-message-late.md)
- [One message that could not be stored ended every wait for mail](one-dead-contact-ends-every-wait.md)
- [With one host down, a stream whose start had been compacted hid all mail](one-dead-host-hides-all-mail.md)
- [While one host is down, restarts or a new host leave a newsroom closed](one-dead-host-stops-reading.md)
- [One dead peer held up a library's messages to all others](one-dead-peer-stalls-a-library.md)
- [One hostile host of three could keep every letter at one copy](one-host-spoils-the-count.md)
- [Home relays fill up while a range of servers stands idle](one-hosting-range.md)
- [A failed message that one mail host has kept can appear later](one-hosts-copy-appears-later.md)
- [In a surge, one lookup that times out can make short messages fail for a minute](one-lookup-paces-a-surge.md)
- [An author's field with more than a name in it hid that name from the search](one-odd-sign-switches-off-the-name-search.md)
- [One subnet could use up a router's signature checks](one-subnet-spends-all-checks.md)
- [One wrong bit locked a whole desk, and a damaged backup was accepted](one-wrong-bit.md)
- [A server that a firewall cut off from most of its cards was `not_found`](online-address-is-called-offline.md)
- [Three more ways in which an address that was online was `not_found`](online-address-is-not-found.md)
- [An only host was believed after 90 s, whatever its disk](only-host-believed.md)
- [A newsroom with one host stays closed after a restart, until someone runs `publish`](only-host-waits-for-a-person.md)
- [A host that began alone was believed with an empty disk](only-host-with-empty-disk.md)
- [An open behind a deletion was planned before it](open-overtakes-a-deletion.md)
- [An open behind a deletion was not told in time that the hosts are down](open-waits-behind-a-deletion.md)
- [An address that was opened twice within a second was unreachable for a minute](opened-twice-in-a-second.md)
- [A small upload could use up a site's memory for windows](opening-credit-shows-other-uploads.md)
- [New checks held back or questioned four harmless kinds of file](ordinary-files-now-refused.md)
- [Ordinary scans were held back for a harmless complaint](ordinary-scan-is-held-back.md)
- [A picture in the unseen branch of a Word field appeared in the copy](other-branch-shows-its-picture.md)
- [What only an ousted twin had confirmed was lost with it](ousted-twin-keeps-confirmed-mail.md)
- [Among slow relays, a hidden router's own outages can draw more guards](outage-among-slow-relays-draws-guards.md)
- [After an outage of over ten minutes, an open desk called nobody for ten more](outage-stops-a-desks-calls.md)
- [Each outage showed an unlisted router to two more relays](outages-add-up.md)
- [On machines whose cores stay full, some outcomes came after 60 s](outcomes-late-on-full-cores.md)
- [A desk did not warn when it failed to fetch an overdue tip's files](overdue-files-fail-in-silence.md)
- [A message that had got its turn was ended for overflow memory](overflow-ends-reserved-message.md)
- [An overwritten value stays in SQLite's journal, and a check drops SQLite's locks](overwritten-values-stay-in-the-journal.md)
- [A router took its own answers for proof that its line worked](own-answers-hide-a-dead-line.md)
- [Packaged documents have dead links, and no list of licences](packages-have-dead-links.md)
- [An unconfirmed tip that a journalist had deleted could not be sent again](page-cannot-resend-a-deleted-tip.md)
- [A web page in a Windows encoding lost its minus signs, its currencies or all its words](page-loses-its-signs.md)
- ["Save" could write the page, with the phrase in it, to the disk](page-saved-as-file.md)
- [A web page's hidden or struck words arrived as plain ones](page-style-hides-words.md)
- [`newsroom page` printed an invitation to removed hosts](page-with-old-invitation.md)
- [The pages left people stuck, or told them the wrong thing](pages-left-people-stuck.md)
- [The pages lost typed text, and kept what was no longer true](pages-lose-typed-text.md)
- [The test of the pages crashed now and then, at 55 seconds](pages-test-crashes.md)
- [Parallel uploads on a narrow line were all accepted, and all timed out](parallel-uploads-all-time-out.md)
- [An address with memory of its own reset the 43rd stalled reader](part-resets-readers-early.md)
- [Routers that had just restarted were told that online addresses were offline](partial-table-is-denied.md)
- [After a short partition of a small network, a desk called nobody for ten minutes](partition-stops-a-desk.md)
- [A resent message can be shown after an ack that passed over it](passed-over-copy-comes-again.md)
- [One failed read put zeros in a backup, in place of a sound chunk](passing-read-error-zeroes-a-backup.md)
- [A paste that chose a recipient in its second line went to the last choice](paste-goes-to-the-last-choice.md)
- [Input as people paste and save it was refused, without the cause](pasted-input-refused.md)
- [The link that a newsroom publishes was refused as an invitation](pasted-link-is-refused.md)
- [A newsroom host that had been paused kept old warnings, and stopped its upkeep](paused-host-stops-its-upkeep.md)
- [A reader that paused lost the end of its answer](paused-reader-loses-the-end.md)
- [A paused stream misses its peer's restart, and calls the peer full](paused-stream-misses-a-restart.md)
- [A cleaned PDF could show a name that its source had covered](pdf-drawn-as-it-prints.md)
- [A PDF form's ticked box arrived blank, and its password in the clear](pdf-form-loses-its-ticks.md)
- [A name on a PDF's page was missed if it was turned, spaced out or in a form's field](pdf-search-misses-turned-and-filled-text.md)
- [The web page calls a phone "this computer"](phone-is-called-a-computer.md)
- [A phone's photograph arrived on its side](photograph-arrives-on-its-side.md)
- [A photographed page was enlarged eight times](photographed-page-swells.md)
- [A source could send their phrase as a message, unwarned](phrase-is-sent-as-a-message.md)
- [A phrase is sent if it has no spaces, or comes from a Turkish keyboard](phrase-passes-in-other-spellings.md)
- [Some pictures arrived in other tones](picture-arrives-in-other-tones.md)
- [`ping` failed while every slot stood aside](ping-fails-while-a-server-is-down.md)
- [A ping could take almost two minutes](ping-outlasts-a-minute.md)
- [One address can stop a floodfill's answers with pings](pings-stop-a-floodfills-answers.md)
- [While a host was silent, a resend took the place of a letter that had been shown](pinned-letter-counts-as-gone.md)
- [Hundreds of photographs kept a name from being searched for](places-crowd-out-a-name.md)
- [A flood could end some streams before they could pay](places-taken-without-notice.md)
- [A cleaned page split a figure, and ordinary pages were held back](plain-pages-are-refused-or-changed.md)
- [A PNG with a negative length kept its cleaner busy for half an hour](png-chunk-of-no-bytes.md)
- [One host could make a desk erase prekeys that tips still needed](prekeys-erased-on-one-hosts-word.md)
- [Print in a PDF's picture still blurred if it was light, or only one line](print-in-a-picture-blurs.md)
- [Mail was erased before its printed copy was on the disk](printed-mail-not-synced.md)
- [A router answered a private address](private-address-answered.md)
- [A new network promoted too many floodfills](promotion-draws-twice.md)
- [A host with an old disk can release a held-back tip to a removed journalist](provisional-tip-released.md)
- [A tip becomes provisional without the warning](provisional-without-warning.md)
- [`publish` failed just after an only host had restarted, and advised `--abandon`](publish-fails-after-only-host-restarts.md)
- [publish said that two empty hosts were catching up, which they never could](publish-succeeds-on-closed-newsroom.md)
- [`publish` gave a removal to hosts that could not vouch for their roster](publish-through-stale-hosts.md)
- [`publish` brought back a removed journalist, and dropped hosts whose files nobody had copied](publish.md)
- [A flood could end streams by pulsing the price of a place](pulsed-price.md)
- [After an outage, a reader was shown a sender's later stream before its earlier one](pushed-letter-passes-missed-ones.md)
- [The invitation's QR code was blank on a Persian computer](qr-code-is-blank-in-persian.md)
- [`on_request` erased a stored question whose answer had failed](question-erased-though-its-answer-failed.md)
- [Two commands that waited out the same visit began together](queued-visits-start-together.md)
- [A minority that answered first set the clock for a moment](quick-liars-set-the-clock.md)
- [After an outage, answers on a quiet stream timed out while the two ends could talk](quiet-stream-after-an-outage.md)
- [A server that was found reachable again did not register again](reachable-again-but-unlisted.md)
- [Acknowledged mail kept its room while a host waited for that room](read-mail-keeps-hosts-full.md)
- [A message that had been read stayed "stored"](read-message-is-never-received.md)
- [A reader doubts floodfills that are sure, for up to 27 s after its table has grown](reader-doubts-a-grown-table.md)
- [A reader that connected during a restore made a mailbox lose confirmed mail](reader-spoils-a-restore.md)
- [Readers at several routers keep each other from keyed mail](readers-outbid-each-other.md)
- [Reading short keyed mail uses up the room that full hosts have kept for it](reading-fills-the-full-hosts.md)
- [An owner counted as published by acknowledgements for tomorrow's key](ready-by-tomorrows-key.md)
- [On real processes an outage's p99 was ten times the floor](real-outage-is-slow.md)
- [A receipt could precede the erasure that it stands for](receipt-before-erasure.md)
- [A message that a block had discarded was called received](received-though-discarded.md)
- [A cleaned recording kept what players leave out](recording-keeps-what-is-not-played.md)
- [`desk recover` claimed every message, and had left out replies](recover-claims-every-message.md)
- [A hard link in a removed journalist's folder could erase the desk that stays](recover-follows-hard-links.md)
- [`desk recover` let a removed journalist erase the desk that stays](recover-follows-links.md)
- [`desk recover` said that it had every tip, and left one in the former desk](recover-leaves-tip-in-old-backup.md)
- [`desk recover` did not name a reply whose tip had expired](recover-omits-reply-of-expired-tip.md)
- [`desk recover` did not name a tip that a thief had deleted](recover-omits-tip-deleted-by-thief.md)
- [desk recover did not name a thread whose file only the removed desk had](recover-overlooks-files.md)
- [`desk recover` did not retry what an earlier version had passed over](recover-skips-earlier-items.md)
- [`tip send --message - < file` began a new thread without asking for the phrase](redirected-tip-starts-new-thread.md)
- [A gateway's refusals to a crowd could cost its tunnel the link](refusals-evict-a-tunnels-link.md)
- [Routers that are short of CPU refuse ordinary messages, with no surge or fault](refusals-without-a-surge.md)
- [A backup that the hosts refused took a mailbox away from them](refused-backup-unhosts-mailbox.md)
- [systemd restarts a bridge whose settings were refused](refused-bridge-is-restarted.md)
- [A host said that it had caught up while it lacked a file](refused-chunk.md)
- [A reader that came during a refused deletion was not shown the oldest mail](refused-delete-hides-mail.md)
- [A file that was too large was left out without its name](refused-file-is-not-named.md)
- [Mail that a refused move had copied came back after its mailbox was deleted](refused-move-leaves-mail-at-hosts.md)
- [The step that upgraders were told to take could lock their mail away](refused-move-locks-mailbox.md)
- [A move that the hosts refused left the mailbox offline](refused-move-strands-mailbox.md)
- [A refused `open` left a mailbox that kept a working one offline](refused-open-leaves-a-mailbox.md)
- [A message that two full hosts had refused could appear long after it had failed](refused-parcel-comes-from-a-silent-host.md)
- [At hosts with no room for a pin, a message and its resend still erased each other](refused-pin-loses-a-message.md)
- [A refused pin, and then an ack at another run, erased both copies of a message](refused-pin-then-ack-elsewhere.md)
- [A refused renewal had signed the release of unfetched tips](refused-renew-releases-tips.md)
- [systemd restarts a router whose settings were refused, every two seconds](refused-settings-are-retried-for-ever.md)
- [A refused start in the same process freed the running router's lock](refused-start-frees-the-lock.md)
- [A refused tip let the one before it be sealed twice](refused-tip-doubles-another.md)
- [One machine found the relay that hosted a known address, at its next restart](relay-restart-unmasks.md)
- [After a release, sources of bac96f4a saw no later removal](release-hides-removals-from-old-sources.md)
- [A page wiped typed text by reloading itself after a pause of its program](reload-wipes-typed-text.md)
- [A cleaning that failed was reported as a changed file](remade-copy-is-called-changed.md)
- [A removal from an old folder succeeded, and the journalist went on reading](removal-misses-a-new-key.md)
- [Removing a journalist stranded the tips that only their desk could open](removal-strands-tips.md)
- [A host that had just been removed counted as a second copy](removed-host-is-a-second-copy.md)
- [Mail that only a removed host had was never fetched, though that host was running](removed-host-keeps-its-mail.md)
- [A removed host said so up to a minute after it had heard](removed-host-warns-late.md)
- [Hosts that were all dropped at once went on confirming tips](removed-hosts-never-told.md)
- [Tips were sealed to a journalist whose removal had been published](removed-journalist.md)
- [A founder's restored chat put a removed member back, by itself](removed-member-is-let-back-in.md)
- [A thread does not show where a removed journalist's reply was](removed-reply-leaves-no-gap.md)
- [A deleted row's name stayed in a filter, a rule, a pivot table or a chart](removed-row-leaves-its-name.md)
- [After an accepted loss, a renewal lost to an expired roster of the same folder](renewal-loses-to-an-expired-roster.md)
- [After a renewal, earlier programs said that someone may be posing as the newsroom](renewal-taken-for-forgery.md)
- [A library went on under a new address when its router had lost its disk](reopened-library-takes-another-address.md)
- [A desk could not always tell a repeated tip from one that was meant twice](repeat-cannot-be-told.md)
- [An ack that is sent again after a restart can erase another router's stream with the same label](repeated-ack-erases-twins-mail.md)
- [A repeated click erased a second reply](repeated-click-erases-a-second-reply.md)
- [With a full quota, an old list of members that came again removed a member for good](repeated-list-removes-a-member.md)
- [A repeated `mail-hosts replace` forgets the first key, which still works](repeated-replace-hides-a-live-key.md)
- [A repeated keyed request erased an answer that no program had been given](repeated-request-erases-the-first-answer.md)
- [An uplink that stalls again and again still draws new guards](repeated-stalls-draw-guards.md)
- [Replacing a mail host could stop a tenant's router](replacement-crashes-tenants-router.md)
- [A replayed link initiation delivered frames twice](replayed-refused-zero-rtt.md)
- [While one host was down, a reply with a file kept all replies from being deleted](replies-cannot-be-deleted-while-a-host-is-down.md)
- [A reply to a request's answer failed, unless the asker was a mailbox](reply-after-request-fails.md)
- [A reply did not always bear its request's id](reply-changes-the-id.md)
- [`tip replies --to` saved two files under one name](reply-files-share-a-name.md)
- [A reply took the number of a colleague's confirmed one, though two hosts answered by then](reply-is-numbered-on-one-hosts-word.md)
- [A reply was shown before a colleague's earlier one, which the source had answered and deleted](reply-precedes-a-deleted-one.md)
- [A reply that was sent was reported as failed](reply-reported-as-failed.md)
- [Python's `request` erased an answer that came with its timeout](request-erases-an-answer-at-its-timeout.md)
- [A page that lacked a parcel hid earlier runs' mail until the next connection](reread-page-skips-earlier-mail.md)
- [The resend of a message that the hosts had lost was confirmed, and not stored](resend-after-a-loss-is-swallowed.md)
- [A resend to a drop was erased, and its original expired first](resend-expires-before-its-until.md)
- [A file that was sent again could never be finished](resend-fills-the-mailbox.md)
- [A reader that was behind was shown the resend of what another had acknowledged](resend-shown-after-ack-elsewhere.md)
- [Twelve datagrams a second kept long messages out](reservations-held-by-waiting.md)
- [A reset could cross a byte stream as a clean end](reset-as-clean-end.md)
- [A restart among overloaded relays can take over 45 s](restart-among-overloaded-relays.md)
- [After a restart, a resend of unread mail filled the mailbox](restart-and-resend-fill-the-mailbox.md)
- [While one host was down, a restart of another's router closed the group](restart-beside-a-dead-host.md)
- [A hidden router could draw a new guard as it restarted, though all four of its own answered](restart-draws-a-guard.md)
- [Half of a split group forgot in a restart that it had served](restart-forgets-a-farewell.md)
- [A client that restarts gets no long answers, while those for its earlier run are stuck](restarted-client-gets-no-answers.md)
- [A restore into the old folder was corrupted by the old journal](restore-beside-a-journal.md)
- [An upload resumed on a later visit only if every host answered](resume-needs-every-host.md)
- [A `get` that was resumed after an upgrade saved a stump as a whole file](resumed-get-saves-a-stump.md)
- [A tip that was sent again after a kill did not become the last word](resumed-tip-not-last-word.md)
- [A host resumed on a copy of its disk that lacked files](resumes-on-a-copy-with-fewer-chunks.md)
- [On a congested line, retries for peers that are away get streams to others refused](retries-crowd-out-new-streams.md)
- [After a start without a line, the next try was refused](retry-refused-after-no-line.md)
- [A desk that came back while a host was down let the hosts erase a colleague's unread tip](returning-desk-releases-colleagues-tip.md)
- [A host that had missed a removal erased a waiting tip's files](returning-host-erases-waiting-files.md)
- [A host that came back full of acknowledged mail never caught up](returning-host-never-catches-up.md)
- [A restart missed its 45 s when dead keepers came back](returning-keepers-miss-45-s.md)
- [A hosting range that returns can find the relays full of spare tunnels](returning-range-finds-no-room.md)
- [A revoked reader kept three ways into a private site](revocation-leaves-ways-in.md)
- [Under a revoked token, a keyed backlog could not be acknowledged](revoked-backlog-cannot-be-emptied.md)
- [A revoked token's drop could not be acknowledged to its end](revoked-drop-cannot-be-acked.md)
- [A revoked token's drop could not be emptied](revoked-drop-cannot-be-emptied.md)
- [A mailbox with many keys and a revoked token cannot be upgraded](revoked-mailbox-cannot-be-upgraded.md)
- [A rewritten file looked like the original at the desk](rewritten-file-looks-like-the-original.md)
- [A desk says that the order of replies is unknown after the source has deleted one](right-order-called-unknown.md)
- [A mailbox that was restored from a backup told nobody](rollback-unnoticed.md)
- [Commands that hold keys can dump core](routers-can-dump-core.md)
- [A running router never dialled the cards of a newer edition](running-router-ignores-new-cards.md)
- [The mail of two runs changed places if the network's time went back](runs-swap-when-time-goes-back.md)
- [Salvage kept nothing of an earlier release's mail file](salvage-empties-old-mailbox.md)
- [After a salvage, the next floor takes the gap away](salvage-gap-goes-with-the-next-floor.md)
- [A host that found damage after a crash kept a batch that may have been late](salvage-keeps-a-late-batch.md)
- [A restored or salvaged file calls acknowledged mail lost](salvage-makes-up-a-gap.md)
- [A salvage took what a sender had put in an index for rows](salvage-reads-forged-rows.md)
- [An old mail file with a damaged schema was taken for a later version's](salvage-refuses-damaged-schema.md)
- [After a salvage, acknowledged messages come again as empty ones](salvage-shows-empty-messages.md)
- [One flipped bit in an ack brings its messages back without their text](salvage-shows-messages-without-their-text.md)
- [After a salvage, the message behind a lost one has no gap](salvage-shows-no-gap.md)
- [A host that had salvaged a file's item never stored its chunks, and fetched them for ever](salvaged-file-never-copied.md)
- [Mail that was lost with a spool left no sign](salvaged-spool-loses-mail-silently.md)
- [A SAM client that wrote without a pause silenced its router](sam-client-keeps-the-thread.md)
- [A SAM session that closed during a name lookup dropped what was written](sam-close-during-lookup.md)
- [A SAM client that was run again was refused, since its old session still had the place](sam-closing-session-holds-place.md)
- [Thousands of SAM connections can fill a router's heap](sam-connections-fill-the-heap.md)
- [SAM called a name unknown when the lookup had only failed](sam-denies-on-timeout.md)
- [SAM connections that wrote early were reset](sam-early-bytes-reset-connections.md)
- [SAM said OK to access control, and then served anyone](sam-ignored-access-control.md)
- [A SAM datagram session with an IPv6 host stopped the router](sam-ipv6-host.md)
- [SAM publishes a session that asked not to be](sam-publishes-against-its-option.md)
- [A SAM client that was run again destroyed what its last run had written](sam-session-cuts-its-predecessor.md)
- [A mailbox stayed offline if its backup had the size of the damaged file](same-size-backup-stays-offline.md)
- [Two taps on Save left two copies on a phone](save-twice.md)
- [In a saved transcript, a source's text can pose as a colleague's reply](saved-text-poses-as-a-reply.md)
- [A scanner found unlisted routers by their port, and saw them restart](scanner-sees-restarts.md)
- [A screenshot on a PDF's page lost its detail](screenshot-in-pdf-is-blurred.md)
- [A relay cannot be dialled at its machine's second address](second-address-does-not-answer.md)
- [A second browser or profile made an upload fail](second-browser-fails-upload.md)
- [Deleting a thread a second time warns that the hosts may keep what this desk has erased](second-deletion-warns.md)
- [A second founding hid the loss of every disk](second-founding-hides-a-loss.md)
- [A member who missed a removal went on writing to the removed one](second-machine-swallows-a-removal.md)
- [Migrating the hosts' roster gave a seized host its seat back](second-migrate-reseats-seized-host.md)
- [After a move was taken back, the next one renamed a reader's stream](second-move-renames-a-label.md)
- [A mail file from before a move to hosts can bring back acknowledged mail](second-move-repeats-mail.md)
- [A second tab made an upload fail](second-tab-fails-upload.md)
- [A tip's arguments showed to other users, and exported keys were in the clear](secrets-in-arguments-and-exports.md)
- [A third host that was seized before its first start could take its seat](seized-added-host-takes-its-seat.md)
- [Hosts could copy from a seized holder after a second replacement](seized-holder-passes-for-overlooked.md)
- [Replacing a retired host as seized ousted its successor](seizing-a-retired-host-ousts-its-successor.md)
- [`send` did not say that its message might have arrived](send-hides-unknown-outcome.md)
- [A send that had lost its safe route waited for up to half an hour, and gave a wrong reason](send-outlasts-its-limit.md)
- [In Firefox, the web page could stall at a visit's first proof of work](send-stalls-in-firefox.md)
- [A sender never goes round a gap between two groups of relays](sender-never-goes-round-a-gap.md)
- [A stranger's files made a desk warn of its own disk](sender-raises-disk-alarm.md)
- [A reply that had gone out was still a draft](sent-reply-stays-a-draft.md)
- [In Node, a sender's next stream waited after a handler had failed](series-stalls-behind-a-failed-handler.md)
- [A hidden router in the packaged service dialled cards that it was not given](service-dials-cards-it-was-not-given.md)
- [A database that its owner had set aside as `desk.db-replaced` was erased](set-aside-database-erased.md)
- [Records of confirmed messages were not weighed](settled-fragments-not-weighed.md)
- [`share` did not ask about a file that it cannot clean](share-does-not-ask-about-a-file.md)
- [`share` published its address before it asked about a small network, and saved its guards only once](share-is-online-before-consent.md)
- [`share` kept every cleaned copy in memory](share-keeps-all-copies-in-memory.md)
- [Two letters that linked to the same files made them unreadable](shared-files.md)
- [A shared folder sent its hidden files, with the sender's name](shared-folder-names-its-sender.md)
- [Filling addresses with streams showed which shared a router](shared-memory-links-destinations.md)
- [A shared folder's pages arrived in the order 1, 10, 11, 2](shared-pages-arrive-shuffled.md)
- [An attacker in a router's own /16 could spend its shares at a relay](shared-subnet.md)
- [A cleaned workbook showed other values than its original](sheet-is-computed-again.md)
- [With a short list, a source dialled a card that had a second role](short-card-list.md)
- [Questions for short ids could keep a router on a wide line hashing](short-ids-cost-the-answerer.md)
- [With one host down and one restarted, a request could give up too early](short-wait-for-a-host-that-learns-the-view.md)
- [A new network's destinations lacked tunnels for minutes after there was room](shortage-outlasts-formation.md)
- [On a congested network, a router reset visits through SOCKS and SAM](shorter-frame-resets-visit.md)
- [After the retention was shortened, a newcomer's desk let the hosts erase an unread tip](shorter-retention-releases-unread-tip.md)
- [A copy that was shown without a pin came again once its resend had won](shown-copy-loses-the-election.md)
- [A signature line kept its signer's e-mail address, which no page shows](signature-line-names-its-signer.md)
- [Four guards that forwarded nothing stopped a router for good](silent-guards.md)
- [`publish` dropped a silent host that had the last copy of confirmed mail](silent-host-dropped.md)
- [A silent SAM stream ended as if complete when its router died early](silent-stream-ends-cleanly.md)
- [A router that was sent a packet did not always count as a witness](silent-witnesses.md)
- [A simulated router whose socket is behind loses the time](simulated-backlog-loses-the-time.md)
- [A document that is stored as text passed as plain, with its author](single-file-page-keeps-its-author.md)
- [A pool with one tunnel could have no route to a peer](single-tunnel-has-no-route.md)
- [In `browse`, a site could count its visitor's requests to other sites](sites-count-each-others-requests.md)
- [A sleeping router asked its mirror between calls](sleeper-asks-the-mirror-between-calls.md)
- [A sleeping router crashed when an upload had taken another destination's tunnels](sleeper-crashes-at-tunnel-limit.md)
- [After a long suspend, a sleeping router's streams to drops had a clock that stood still](sleeper-keeps-a-dead-clock.md)
- [A reader at a router that sleeps was not shown what another router stored](sleeper-never-sees-direct-mail.md)
- [A device that sleeps never ends its upgrade if one call cannot fetch all its mail](sleeping-device-never-finishes-upgrade.md)
- [On a device that sleeps, `open` waited for an earlier reader's ack](sleeping-open-waits-behind-an-ack.md)
- [A file whose start had expired during a sleep was called stored](slept-file-is-called-stored.md)
- [A tip whose upload slept for days lost its files](slept-upload-loses-its-files.md)
- [A presentation with a table was held back](slide-with-table-is-refused.md)
- [A slot whose web server was down refused its share of the visitors](slot-answers-for-a-dead-server.md)
- [Slow answers could confirm a time that was over 3 s off](slow-answers-confirm-a-wrong-time.md)
- [A mailbox that was found damaged while online stayed offline after a restore](slow-check-ignores-restored-file.md)
- [A dead host held a download for a minute, and a hostile one for days](slow-download.md)
- [A new network took 40 s to form](slow-forming.md)
- [Java's `Client` kept unread messages without bound while a reply was awaited](slow-java-reader-runs-out-of-heap.md)
- [On a line of 150 kbit/s a desk kept no byte of a file](slow-line-fetches-no-file.md)
- [A router whose round trips took just over 2 s was never reached after a restart](slow-line-has-no-time.md)
- [On a slow line, a router never finished fetching a large table](slow-line-never-gets-the-table.md)
- [A stall that follows another could still draw a guard](slow-link-hides-a-stall.md)
- [The router hung up on a slow reader](slow-reader-hung-up-on.md)
- [One slow relay kept a small network from the time](slow-relay-stops-the-clock.md)
- [Among slow but idle relays, senders waited for 25 s or were refused](slow-relays-trip-the-breaker.md)
- [A source or desk that is short of CPU gives up, with a false reason](slow-router-called-failed.md)
- [A site on a slow line reset downloads that began together](slow-site-resets-its-downloads.md)
- [An upload to a slow but steady reader was reset after five minutes](slow-upload-reset.md)
- [A slow visitor's downloads were reset while a fast one used the same site](slow-visitor-is-reset.md)
- [A small embedded router refused a burst that its client took to be allowed](small-embedded-router-refuses-a-burst.md)
- [Small holes that a peer could use](small-holes.md)
- [Six small faults that testers had only read](small-leads-of-the-clients.md)
- [At a start, a small mailbox waited for the check of a large one](small-mailbox-waits-for-large.md)
- [Where long packets vanish, a failed message is blamed on the peer](small-mtu-is-blamed-on-the-peer.md)
- [Print under a point became a smear](small-print-is-unreadable.md)
- [A one-copy mailbox did not notice that its disk had gone back to a snapshot](snapshot-gives-no-warning.md)
- [A host resumed on a snapshot from the middle of a write, and lost that mail](snapshot-in-mid-write-resumes.md)
- [The UDP socket does not notice a capped buffer, or a card that refuses runs](socket-ignores-what-the-kernel-says.md)
- [SOCKS and `browse` ignored an invitation that its site had not signed](socks-ignores-a-forged-invitation.md)
- [Source code and logs that begin as a web page were rewritten](source-code-is-taken-for-a-web-page.md)
- [A source dialled every floodfill, the newsroom's own host too](source-dials-floodfills.md)
- [A source was told to try again for a reply's file that no host had](source-not-told-of-lost-files.md)
- [A source could not tell that a reply was lost](source-not-warned-of-lost-reply.md)
- [A spare folder could not publish once all its hosts had been replaced](spare-knows-no-host.md)
- [A spare stick's removal of one journalist could bring back another](spare-removal-undoes-another.md)
- [With only the root key and one host, a newsroom could never be opened again](spare-root-key-cannot-replace.md)
- [After an upgrade, a spare folder undid an earlier removal for good](spare-undoes-unlisted-removal.md)
- [A host that a spare folder had added hid the loss of confirmed tips](spares-host-hides-a-loss.md)
- [A spool that no longer fitted on the disk kept its mailbox from being read](spool-locks-a-full-mailbox.md)
- [One short message in a spool kept all mail from being read on a full disk](spool-locks-mail-on-a-full-disk.md)
- [A sound database could be reported as damaged](sqlite-error-is-not-damage.md)
- [Whoever knew a `.b32.i2p` name could keep its application from starting](squatted-alias.md)
- [A router showed a failed message that another had long since found absent](stale-closing-admits-a-failed-message.md)
- [Beside "Sent", the page showed a count that lacked that tip](stale-count-beside-receipt.md)
- [A sweep erased records that another router's mail needed, and so lost a resend](stale-sweep-loses-a-resend.md)
- [After a stall, a source could call although a far end had seen it start](stall-hides-a-far-end.md)
- [A mail host whose disk does not answer says that it serves](stalled-host-says-it-serves.md)
- [A recipient that took nothing jammed a tunnel for all others](stalled-recipient-jams-tunnel.md)
- [An uplink that stalled made an unlisted router draw new guards](stalled-uplink-draws-guards.md)
- [An uplink that stalled made an unlisted router replace its holders](stalled-uplink-draws-holders.md)
- [In a small network, an uplink that stalled still drew new guards](stalls-shift-the-roles.md)
- [A stand-in could be the far end of an open tunnel](stand-in-as-far-end.md)
- [Simulated routers found stamps twice as fast as real ones](stand-in-stamps-too-easy.md)
- [A floodfill, or a failed line, made an unlisted router dial strangers](stand-ins-unmask.md)
- [A source's program called the newsroom as soon as it had started](start-dates-the-tip.md)
- [A host that copied a roster while it started went on waiting for a removed host](starting-host-misses-a-roster.md)
- [With a third of the CPU that they need, routers accept messages and let them time out](starved-routers-accept-and-time-out.md)
- [Reading a router's status changed what it did](status-changes-the-run.md)
- [A steady but slow reader had accepted messages fail, with no fault](steady-reader-fails-its-stream.md)
- [An upload to a reader of 500 bytes a second was reset](steady-slow-reader-is-reset.md)
- [A draft that was typed without a pause was not kept](steady-typing-unsaved.md)
- [`publish` hid stored mail with a step that had been signed after a wrong date](step-forgets-retention.md)
- [While a bridge was stopped or full, its site logged its users](stopped-bridge-logs-its-users.md)
- [A `get` that had been stopped for a quarter of an hour gave up at once](stopped-get-gives-up-at-once.md)
- [A reader did not learn why its mailbox had stopped](stopped-never-heard.md)
- [A router that was stopping blamed the site](stopping-blames-site.md)
- [A stranger could take the name of a chat's group](stranger-takes-a-groups-name.md)
- [Floodfills told any stranger the address of each router that started](strangers-as-diallers.md)
- [A full quota for strangers hid a member's removal, and a block lifted the quota](strangers-quota-and-groups.md)
- [Strangers could take all of a mail host's watches](strangers-take-all-watches.md)
- [A connection that had forgotten a label changed it, or gave it to another stream](stream-changes-its-label.md)
- [A message timed out although three later ones got through](stream-misses-last-route.md)
- [Streams that began during an outage of the floodfills time out, while newer ones pass](streams-wait-while-newer-pass.md)
- [A stuck message did not look its peer up every five seconds](stuck-message-no-lookup.md)
- [Three applications that do not read keep long messages from the others](stuck-readers-block-long-messages.md)
- [A connection's only stream could block it for 51 s](stuck-stream-blocks-the-connection.md)
- [A stream stayed stuck for 52 s after many relays died](stuck-stream.md)
- [A PDF whose font is not embedded can lose letters without a word](substitute-font-loses-letters.md)
- [The bounds added up to more than the heap](sum-of-bounds.md)
- [The start of a surge could delay conversations](surge-onset-delays.md)
- [A surge made a destination refuse its ordinary messages](surge-refuses-ordinary-streams.md)
- [A surge stalled conversations](surge-stalls-conversations.md)
- [The search took the wrong word for a surname, and missed near spellings](surname-is-the-wrong-word.md)
- [A question about a surname was asked again for ever](surname-question-never-ends.md)
- [After a suspend, outcomes came late and messages were handed over late](suspend-and-outcomes.md)
- [Warnings of a stolen desk, and of tips that could not be opened, were swallowed](swallowed-warnings.md)
- [Gateways that swallowed datagrams kept their tunnels for a minute](swallowing-gateways.md)
- [A sweep erased the key of a resend that another router had stored](sweep-erases-key-of-waiting-resend.md)
- [One address could keep sources from starting](sync-floods.md)
- [A tab's router stopped for good at a gateway's refusal](tab-router-stops-at-a-nack.md)
- [A PHP template under another ending lost its code](template-loses-its-code.md)
- [`desk delete` erased a starred thread without a word](terminal-deletes-a-starred-thread.md)
- [A reply from a terminal was kept past its date](terminal-reply-outlives-its-date.md)
- [A test's virtual clock ran on while the kernel still held its bytes](test-clock-outran-the-kernel.md)
- [Three tests believed that they held a mailbox's loading up](test-held-no-loader.md)
- [The relays of one test shared a cipher, and now and then crashed](test-relays-share-a-cipher.md)
- [With `--testnet`, the source's pages joined an invitation's public routers with their waits off](testnet-page-joins-public-routers.md)
- [`--testnet` switched safeguards off on a real network too](testnet-was-consent.md)
- [A file that began as text passed with whatever followed](text-hides-a-picture.md)
- [A stranger's text drew a row that was exactly a contact's message](text-poses-as-a-contact.md)
- [`send` exited with 0 and sent nothing if its text began with -h](text-taken-for-help.md)
- [Stolen keys in a free slot raise no alarm, for any address](thief-in-a-free-slot.md)
- [A cleaned PDF could show small print that a link's thin border covered](thin-link-border-covers-a-name.md)
- [Three tests passed only on their own draws](three-checks-passed-by-their-draws.md)
- [Three ways to lose confirmed mail were known only from reading](three-losses-by-reading.md)
- [With fewer than nine floodfill subnets, every router lost the time after 90 minutes](time-lost-with-few-floodfills.md)
- [A tip from a visit that had missed a host hid the loss of an earlier one, though that host was back](tip-after-a-partial-reading-hides-loss.md)
- [The same words, meant again weeks later, hid the earlier letter](tip-meant-again-is-folded.md)
- [`tip send` runs out of memory with a file of a few megabytes](tip-runs-out-of-heap.md)
- [With consent, a tip was sealed on one host's word, even to a journalist who had left](tip-sealed-on-one-hosts-word.md)
- [`tip send` can go on without consent, if a host comes back just after its warning](tip-sent-without-consent.md)
- [A tip that nobody deleted moved to "Deleted by others"](tip-set-aside.md)
- [Two confirmed tips are shown in the wrong order](tips-shown-in-the-wrong-order.md)
- [A surname that begins like a title was not searched for](title-eats-a-surname.md)
- [Digits of full size at the top of their line were raised in a page's copy](top-aligned-digits-are-raised.md)
- [A mailbox restored from a copy of a running one confirmed messages that it lacked](torn-copy-confirms-lost-mail.md)
- [A torn copy of a mailbox, put beside the original's witness, lacked confirmed mail and said nothing](torn-copy-goes-unnoticed.md)
- [A plain copy of a mailbox in use is often of no use as a backup](torn-mailbox-copy.md)
- [`desk read` overwrote the only copy of a source's earlier messages](transcript-overwritten.md)
- [Transfers leave a slow line idle, and at 128 kbit/s a chat's file hardly moves](transfers-leave-a-slow-line-idle.md)
- [A long message times out if congestion grows after it was accepted](transfers-overtaken-by-congestion.md)
- [A reader at another router was shown a stream with a hole, and its ack erased what was missing](twin-reader-skips-a-message.md)
- [Two routers each erased the other's copy of a message](twins-erase-each-others-copy.md)
- [An ack erased another router's stream with the same label](twins-labels-collide.md)
- [A mailbox's handler and its sender waited for each other](two-bots-wait-for-each-other.md)
- [Of two `newsroom` commands at once, one undid the other's removal](two-commands-undo-a-removal.md)
- [Two disks that lacked a waiting tip had the third erase it](two-disks-outvote-an-unfetched-tip.md)
- [Two guards whose builds all failed kept a source from drawing a third](two-failing-guards-stop-a-source.md)
- [With two mail hosts gone for good, the hints went in a circle](two-gone-mail-hosts-cannot-be-replaced.md)
- [The two quickest peers could confirm a wrong time](two-peers-confirm-a-wrong-time.md)
- [Two programs that sent one upload at once shared its files](two-programs-share-files.md)
- [Readers at two routers can be shown different copies of one keyed message](two-readers-see-two-copies.md)
- [With two hosts, a deleted tip can come back after its date](two-restarts-revive-a-deleted-tip.md)
- [Two routers that drew the same ballot showed different copies of a keyed message](two-runs-draw-one-ballot.md)
- [Several streams to one slow reader had accepted messages fail](two-senders-fail-a-steady-reader.md)
- [Two stories fail the newsroom's search](two-stories-fail-the-search.md)
- [A send that was never accepted was answered with `timeout`](unaccepted-send-timed-out.md)
- [A personal router said "not found" without asking its cards](unasked-cards-false-denial.md)
- [A tip without a receipt was shown after the next one](unconfirmed-tip-shown-last.md)
- [Strangers captured a router whose bootstrap peers were silent](uninvited-peers.md)
- [A library's later messages were shown before one that had failed as `unknown`](unknown-message-is-overtaken.md)
- [An unlisted router's address could be called offline while it was online](unlisted-address-is-not-found.md)
- [A desk that an earlier version made, and never opened, warns falsely of lost mail](unopened-desk-warns-after-upgrade.md)
- [A keyed message that was shown while the hosts were full could come again after its ack](unpinned-copy-comes-again.md)
- [A reader at a router that does not publish was not shown what another router stored](unpublished-reader-never-sees-mail.md)
- [A network file that could not be saved was never saved](unsaved-network-file-is-forgotten.md)
- [Failed mail that no connected reader is shown fills the quota](unseen-mail-fills-the-quota.md)
- [A reply that a desk could not fetch can be shown after that desk's reply](unseen-reply-shown-last.md)
- [`desk delete` erased a tip that nobody had seen](unseen-tip-deleted.md)
- [A tip that a later visit could not see can be shown after that visit's tip](unseen-tip-shown-last.md)
- [More words that no page shows left without a question](unseen-words-go-unasked.md)
- [A Word variable, and a cell's line below its row, went with no question](unseen-words-pass.md)
- [A message that had never left "may or may not have arrived"](unsent-message-may-have-arrived.md)
- [A header that no page shows went with no question](unshown-header-goes-unasked.md)
- [An unshown header went unasked behind a frame, or if it was a picture](unshown-header-still-passes.md)
- [A key that was never started ousted a healthy host](unused-replacement-key.md)
- [Debian's `unzip` garbled a cleaned ZIP's names](unzip-garbles-utf8-names.md)
- [A member who had left and come back was dropped by the upgrade](upgrade-drops-a-returned-member.md)
- [The upgrade of a full mail file uses up the room for acks](upgrade-eats-the-room-for-acks.md)
- [No plan upgraded a released newsroom under kills](upgrade-had-no-plan.md)
- [The upgrade uses up the reserve of full hosts, and the mailbox never opens](upgrade-locks-mail-on-full-hosts.md)
- [After an upgrade, a chat called a message lost that it had fetched](upgraded-chat-makes-up-a-loss.md)
- [An upgraded desk never opened a tip that was too new for it before](upgraded-desk-never-opens-a-newer-tip.md)
- [A tip that was sent again arrived twice if its upload was only on a silent host](upload-on-silent-host-doubles.md)
- [Uploads of several applications on one line all time out](uploads-of-several-applications-all-time-out.md)
- [A variable that a formula spelt in other capitals was dropped](variable-in-other-case-is-dropped.md)
- [A host that version 2 had added and removed gave the second receipt again](version-2-added-host-counts.md)
- [A spare folder that had outnumbered a removal under version 2 brought a first host back](version-2-first-host-outnumbered.md)
- [A spare folder's roster that an earlier program signed can undo a removal of version 2](version-2-forks-unseen.md)
- [A spare folder that had outnumbered a removal under version 2 brought the journalist back](version-2-hirings-unlisted.md)
- [A lower roster of a spare folder brought back a host that version 2 had removed](version-2-lower-spare-adds-host.md)
- [After the whole network's time has gone back, a restart is slow](versions-ahead-of-the-clock.md)
- [A cleaned video had no picture](video-arrives-without-picture.md)
- [A cleaned recording kept its encoder's words, and what was trimmed off](video-header-keeps-sei.md)
- [A cleaned video kept its colour profile](video-keeps-its-profile.md)
- [A cleaned video showed what was masked or cropped away](video-uncovers-what-was-masked.md)
- [A visitor's router behaved as a server](visitor-was-no-client.md)
- [Only advice kept a source's next visit away from those who saw the last](visits-follow-too-closely.md)
- [A suspend of the machine excused failures that had nothing to do with it](void-run-hides-failures.md)
- [An old ack that waited for the hosts erased a new answer with its label](waiting-ack-erases-a-new-answer.md)
- [One application's requests could fill its router's heap](waiting-requests-fill-the-heap.md)
- [A laptop that woke took far ends for guards](waking-laptop-dials-far-ends.md)
- [`tip send` advised coming back later, and sent at once](warning-too-late.md)
- [A relay that only watched learnt which published address writes to which](watching-endpoint.md)
- [A WAV file of unstated length still carried a name as sound](wav-keeps-other-tags.md)
- [`sdk/web` told nobody that its router had stopped, and a send could wait for ever](web-library-loses-errors.md)
- [A link to the web in a cleaned document could name the source](web-links-name-source.md)
- [A web application's messages could pass each other in a mailbox](web-sender-names-no-series.md)
- [A WebP with too few pixels was filled up with invented ones, slowly](webp-decoded-past-its-end.md)
- [What follows a resend can be shown before its original](what-follows-a-resend-overtakes.md)
- [One lying gateway held back what was sent to a slow application](window-counts-the-application.md)
- [A link's window grew for one round too many](window-overshoots.md)
- [A withdrawn message was shown after the stream that withdrew it](withdrawn-message-is-shown.md)
- [Withdrawn messages were shown late, if they were stored with a keyed one](withdrawn-message-rides-with-a-keyed-one.md)
- [A source is told that no reply is waiting while one is held back](withheld-reply-called-absent.md)
- [Hostile destinations could fill a caller's thread with proof of work](work-fills-the-thread.md)
- [An Error on a worker's thread left its caller waiting for good](worker-error-loses-the-callback.md)
- [A clock that said 1970 let a host with an empty disk count at once](wrong-clock-ends-recovery.md)
- [Setting a wrong clock ended a mailbox's warning that it had been restored](wrong-clock-ends-restore-warning.md)
- [A name whose key was lost took any keys, and then refused its own](wrong-import-locks-out-the-right-keys.md)
- [A host that was started once with another newsroom's key erased all its mail](wrong-key-erases-host.md)
- [One flipped bit in a desk's index could leave it unable to store anything](wrong-length-blocks-salvage.md)
- [Wrong verdicts on NAT after a wipe, and an invented guard](wrong-nat-verdicts.md)
- [After a deletion, a desk showed tips in a wrong order with no mark](wrong-order-after-a-deletion.md)
- [Two tests wanted `not_found` from a network that was too young to say it](young-network-in-tests.md)
- [A visible file was left out of a ZIP with Japanese names](zip-drops-a-japanese-file.md)
- [A visible folder was left out of a ZIP](zip-drops-a-visible-folder.md)
- [Kept names in a Russian ZIP arrived as other letters](zip-names-arrive-garbled.md)
- [A cleaned ZIP named its maker in a lock file](zip-names-its-maker.md)
- [A ZIP with backslashes and Russian names sent its hidden files](zip-sends-its-hidden-folder.md)
- [A ZIP with backslashes and Russian names sent `.log` and `.env`](zip-sends-short-dot-files.md)
- [A ZIP's pages were numbered in a false order](zip-shuffles-its-pages.md)
