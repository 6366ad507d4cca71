# Every change until `179b17f6`

This was the changelog at that commit. Nothing had been released. Until 0.1.0 is, wire and disk formats change without notice, and routers of different commits may not work together.

## Unreleased

### Security

- Cleaning a PDF made white letters readable, and left out letters for which it had no font. Pages are now drawn on white, and a PDF that would lose letters, or is a dynamic XFA form, is held back.
- One address could take a listed router's thread with forged router infos, and use up its cookies or a floodfill's requests. Each is now shared among those who ask.
- One application could stop its router: by writing SAM commands without a pause, or with requests that waited. An `id` may now take 256 bytes, and a connection may have 1,024 lookups under way.
- A SAM client that shut its output and read its replies late could lose its last commands, and still see an orderly end.
- An unlisted router drew new guards and holders whenever its uplink stalled, and each outage showed it to two more relays. It also blamed relays for the stall, which in a small network shifted the roles and drew more.
- A source or a desk now counts every router that it has dialled as having seen its address, also a guard that was down and a peer that did not answer. A desk remembers them between starts, also if it is killed, and the source's pages between tries.
  So "there is no safe way" may last for ten minutes, and may follow an outage of over an hour.
- While relays of a small network are missing, a source or a desk does with as few as two guards, rather than draw one that would prevent its calls when they are back.
- A tip says which recent tips its source had seen, so a desk shows one that was sent again once, in its last place, and says so. `desk read --json` has `repeated`. Earlier desks still read such tips,
  but cannot open a desk's folder or backup that this version has written letters to. Earlier programs of sources cannot read the new tips' checkpoints.
- One sender could use up a mailbox's room for keys for eight days. There is now a reserve, so keys may take a quarter more of the disk.
- A mailbox that starts empty in place of a lost file tells its reader, with `restored`.
- A source or a desk never shows a lookup or a message to a router that it has dialled, and does not call at all if one of those may be a far end. It then says that there is no safe way. **Give sources the cards of all relays**: a list of three or four will often be refused.
- In a small network, an unlisted router that woke from sleep could take a far end for a guard, and a desk called through a guard that had become one. Sources and desks are refused far less often after a late line or the death of relays, and a desk no longer for good.
- An unlisted router whose guards do not answer at a start tries its peers one at a time, with a single packet each. A line that came up late showed it to as many as 32 relays, and to all of its cards.
- An unlisted router leaves no backup with a possible far end, and with no more relays than make two thirds of all with its cards. It stops measuring its line by its cards after ten minutes.
- Copies of acknowledged mail, and of what desks and hosts had deleted, could stay in their SQLite files. They are now overwritten, in older files too.
- `desk delete` said that a thread was erased though overwriting its copies had failed. It now fails, and the desk warns. A scrub whose sync has failed is written again.
- One flipped bit could make a host or a mailbox erase intact mail, or lock a whole desk. Hosts and desks now make a damaged database anew from the records that still verify, which needs free space for a copy of it.
  Without that space they change nothing. A host does not start on a folder in which nothing belongs to its key's newsroom, or whose roster is of a later version.
- A mailbox no longer writes onto a page that its disk has damaged, and its keys have checksums. Once it has stored such a key, earlier programs refuse its file. They call it damaged, which it is not: run this version again.
- A host could make desks say that a reply was missing. A reply's delete token now proves its thread, so a reply that an older program sealed leaves no such note.
- A stranger's files that did not decrypt made a desk warn of its own disk, and fetch them again after each backup.
- A PDF is also held back if a link in it has a visible border, as those that LaTeX makes do by default, or says nothing of its border.
- A cleaned PDF could lack a box that covered a name, or show a watermark that was only for paper. Such a PDF is now held back, and so is an encrypted one whose annotations cannot be read.
- A newsroom's only host could come back with an old or empty disk and be believed. **After it restarts, nobody can read until `newsroom publish` is run again**, and sources are asked whether to send unchecked.
- A removed host now forwards its mail to the present hosts, so nothing is lost that it had when `--abandon` dropped it, or confirmed before it heard of that. It is told of its removal every minute, and not just once.
- A newly added host could publish the roster in its key, and so remove another host before its mail was copied. Its key now has version 3, and opens that roster only once the one before it is published.
- A spare folder that shortened the retention could hide mail early. Rosters now list their renewals, so a renewal by another copy of the folder is a fork too. Such a roster has version 4, which earlier programs refuse.
- A spare folder no longer undoes the removal of a journalist that a roster of version 2 made after it was copied, and `adopt` removes again a first host that one removed. **Copy the spare anew after upgrading**, since [some of those changes can still be undone](../bugs/version-2-forks-unseen.md).
- A journalist or a first host that a roster of version 2 removed also stays removed if the spare had signed as high a number. A newsroom that has had such rosters now signs version 5, which earlier programs refuse. After upgrading, sign a roster before using `--abandon` or `--force`.
- A host that was added and removed under version 2 stays removed once the folder that removed it has signed again. If that folder is lost and a spare brings the host back, its receipts do not count, and the hosts ask for it to be replaced.
- `adopt` refuses if the two copies have removed every host between them, and names the hosts for which it has no room.
- `adopt`, or a merge with a lower roster, could bring back a host that version 2 had added and removed, and its receipts counted. They no longer do, and the newsroom is asked to replace it.
- Such a host is no longer the second copy of a removed host's mail, and the last host that counts is removed only once another has been added.
- A host with an empty disk could confirm a tip together with a removed host, and no desk was warned if both lost it. Its receipts now count only once it has heard from every other host.
- While a host is silent, a plain `publish` refuses a roster that an earlier program signed on top of version 2. Run `renew` first.
- After `adopt`, a host could have the number of another, so that `remove-host` removed the wrong one. Rosters now sign an added host's number, and then have version 4. A host that an earlier program adopted is listed under a number from 200 down.
- A full host could vouch for mail that it had no room for, so that a source was not warned of a lost reply.
- A tip with files that is sent again is shown once, even if the first try was only on a silent host. Preparing its files now reads them twice.
- An unlisted router that has guards no longer dials its contact cards, which saw each of its restarts. It fetches their peer lists through its guards, with a new type of signed call, which cards of older commits do not answer.
- When its line fails, an unlisted router draws no new guards, and tries at most two other peers at a time. None of those is a far end of its tunnels.
- A source or a desk prefers contact cards that are no far ends, and avoids a gateway or a floodfill on the machine of one of its cards or guards. "Not found" may take it 3 s.
- With three or four contact cards, a visit begins through the two that are least likely to be far ends.
- An unlisted router's tunnels no longer end at the holders of its backups, where there are enough other relays, and an outage adds no holders.
- Proofs of work are solved on worker threads, so hostile sites cannot fill the router's own.
- A peer that sent long messages slowly could keep other people's out, and four datagrams could make a crowd's messages fail. A message that has waited 20 s now gets memory of another kind.
- On a slow line, one contact card could drop honest answers until a minority set an unlisted router's clock. Pings now go through two at once.
- A few frames could make a cache node deny a live record for 30 s.
- **A router relays only with `--relay` or `--floodfill`, and a relay opens no destination without `--public-location`**, since anyone could find an address on a relay at its next restart. `--testnet` implies both.
  A data directory with a `router.key`, as every older one has, stays a relay's. If it also has addresses, the router asks [for a choice](../../docs/guides/run-a-relay.md#a-relay-does-nothing-else) and does not start. `status` has `listed`, and the socket the error `relay_only`.
- One address could use up its whole /16's memory at a relay, which then ignored its neighbours' builds. A router now keeps about 5,600 links.
- One machine could give a source a floodfill that only its contact cards knew. An unlisted router now checks its first table with other floodfills.
- Filling two addresses with streams showed which others shared their router. Each now has memory of its own, and a router publishes at most `--max-addresses`, which is 3. With 0, `--public-location` or `--testnet`, any number share it as before.
- An unlisted router's tunnels no longer end at the contact cards that it uses, where there are enough other relays. A source or a desk uses three of its cards.
- One floodfill, or a failure of its own line, could make an unlisted router dial many strangers, and so show them its address.
- A scanner could find unlisted routers by their port, and watch them restart. Unless `--listen` names an address or another port, they now take a port that others cannot guess.
- Two failures a day apart no longer unseat a guard, and a desk whose four guards carry nothing tries two reserves. The file of saved peers has version 5; older ones are still read.
- A router that does not relay dials only its contact cards, its guards and the holders of its backups, which it now saves with its peers.
- A flood of new streams could fail other people's first messages, and end streams that paused. Senders now pay their way past the published share, and renew their places, with proof of work. This adds two cloves, and an effort may be up to 28; older routers understand neither.
- One machine could leave a floodfill of its own in one router's table, by a chosen digest or a late answer. Digests are now salted; routers of older commits still work, but are sent whole tables.
- One address could use up a router's answers, so that no source could start through it, or have all floodfills fill a proxy's line. Both are now limited by subnet.
- A source's or a desk's router asks its own contact cards last in a lookup.
- A relay can no longer see one published address write to another. A published destination keeps a second pool of four tunnels for that, which `--max-tunnels` does not count.
- Local applications together can no longer exhaust the router's heap. Their queues share one budget.
- A visitor who keeps its connections open no longer closes a site, and a site can no longer keep its visitor's destination online.
- Neither a flood nor full relays can drive a router through guard after guard. It keeps to four, and two reserves; a very popular address needs the new option `--max-guards`.
- A cleaned office file loses the addresses behind its links, since one can name the source. So do the data of programs for citations, and Word's encoded copies of shapes. A web page or SVG picture that has links is held back, and so is a spreadsheet whose links have no stored words.
- A newsroom's host is neither a relay nor a floodfill, unless it has `--newsroom-relay` or `--floodfill`. A network that counted its hosts among its six routers needs others, and a host's contact card no longer works.
- Without a UTF-8 locale, texts were ruined and passphrases lost their secret. The launchers now choose one, output is always UTF-8, and input that cannot be decoded is refused. A desk that was made so asks for `desk repair-passphrase`.
- A flag such as `--client` no longer turns off what the configuration file has turned on.
- A source's or a desk's router dialled most floodfills, which could match its address with its lookup. It now dials only its contact cards and guards, and asks others through them. This adds the frames `FORWARD` and `SIGNED_CALL`.
- Whoever had left an address could aim peer backups at it. A holder now answers only a fresh cookie, and its offers are paid for by deposits.
- One contact card, or strangers that dialled a starting router, could choose its floodfills. Two subnets must now agree, and `waiting_for` is `second_opinion` until they do. `tip` and `desk` refuse a list of routers with under three subnets.
- A router whose table was captured by a few liars finds the others again. A peer list that is dated in the future is refused.
- One floodfill could mark a relay for one router, and so tie its address to a newsroom or a lease set. Relays now need two lists that agree. Registrars in crowded subnets, and the order of their lists, have changed.
- A cleaned file is searched for home folders and for the names that its original gave away, and an office file loses its settings. A file that cleaning would change, an office file inside an archive, and a tar archive are held back. A Word document's tables and the numbers of its lists stay, and so do an OpenDocument's formulas.
- A peer could stop any router by making it close one link twice.
- Floodfills told any stranger the address of each router that started, and one stranger could keep new servers from becoming relays.
- A few subnets of floodfills could set every clock. The time is now drawn evenly from relays and floodfills.
- One relay that told the time slowly could stop a small network, and peers that told a time in 1970 could hang a floodfill.
- A peer could stop any relay by filling the queues of many tunnels until its heap ran out.
- A few addresses could fill a router's heap, thread or line, or make a relay drop other people's cells. Memory is now divided by one plan and among subnets, and a relay ends no tunnel to make room.
  The largest heap is 448 MB instead of 192; a router uses no more than before unless it is attacked or very busy.
- Protocol: tunnels have no keepalives, and an idle tunnel keeps its reservation. An owner stores a lease at its endpoint again at every 64th use. Packets from private addresses are ignored, except in a testnet.
- One address could stop the cells on a link of its choice with builds, make an endpoint drop other people's datagrams, or push newcomers out of a full table of links.
- One address could stop any relay by leaving frames of closed tunnels on a link that took nothing.
- A source's router keeps to four guards under load, and tells no neighbour its clock.
- Invented relays no longer move the bounds between relay roles, and a stranger can no longer cause NACKs for another's lease.
- Junk, or one hostile host, can no longer keep a tip from the desks.
- Anyone could send a message as any sender, and a relay could have one delivered twice, while a destination had two live prekeys. A stranger could so list a newsroom's letters.
- A peer could fill a router's heap by asking for ACKs and sending none.
- One peer could stop all that a destination sends, keep newcomers or long messages out, drown its receipts, or use up its lookups. Streams and messages now have limits for the whole router, and the idlest or slowest holder is ended with `peer_full`.

### Fixed

- `adopt` dropped a spare's removal of a journalist who had been given a new desk since, and all changes of a spare that was 128 changes behind.
- A move never published if a new host was given up after the old ones' removals were signed. `publish` now refers to `adopt`, which signs them anew.
- `newsroom page` refuses an invitation that names a removed host, as a spare's does after `adopt`.
- The steps for a host's new machine could give up the last copy of mail. **Copy the folder `newsroom` along.**
- `desk recover` said that it had every message, though it copies no reply by a removed journalist. It now says so, and names those threads.
- A bad sector in one attachment made every backup fail, and the file was not fetched again. One in a partial download stopped that for good.
- After an outage at both ends, answers on a quiet stream could time out although the two could talk again.
- A `ping` could take almost two minutes under overload. It now fails with `timeout` after 55 s.
- A mailbox that was killed just after its disk had hung could show a message that it had stored after its 60 s. Each batch now takes two commits. After a crash between them, earlier programs refuse the file until this one has opened it.
- A reader of a mailbox that was still loading was told `in_use` if a later one had come and left.
- A backup that was killed left a copy of the desk. The next unlock erases it, or warns of it. Look for any `FILE.draft` that an earlier version left.
- On a disk without hard links, a kill during a repair could leave the damaged database in free blocks.
- Nobody was warned when mail was lost that a host which a spare folder had added shared with one that the spare never knew.
- A source who wrote just after the only host with their earlier tip had come back was not warned if that host then lost its disk.
- A host's new machine said after 20 s that it had caught up, though the other host still called the old one. A host has now caught up with a peer only once that peer has read from it.
- A send that lost its safe route during or after its files kept trying for half an hour, and blamed the connection. It now stops in about a minute, and says why.
- `tip send` did not ask for the phrase if its input or output was redirected, and began a new conversation. Secrets are now asked for at the terminal all the same, and it says so if it cannot ask.
- Files that were attached to an unsent reply outlasted the deletion of their thread, and were attached again if the source wrote before the desk was locked.
- A journalist who had joined in the middle of a thread was told that the hosts had erased it, though its earlier messages stayed. The desk now says so, and `desk delete --json` has `had_gap`.
- A desk did not keep the files of its own reply if the source deleted it before the next check, and went on saying that the hosts had files which had been deleted.
- A silent SAM stream ended as if complete if its router was killed while it looked up a name or waited for a call. It is now reset.
- A reply from a desk that had not fetched a colleague's replies, or from a restored one, was shown before them. A desk now fetches before it replies, and sources and desks are told if the order of replies is unknown.
- When the honest hosts had nothing but their keys, a hostile host could block `publish --force`, and `publish --abandon` waited for ever to remove a running host. It also took a host whose answers it could not read for a silent one.
- A desk that was restored from a backup made before its first check was not warned of lost mail. A tip that was sent while a host was catching up could hide from its source that earlier mail was lost.
- On a full disk, many acks held up all of a router's mailboxes for minutes. They now share syncs, and mail is stored in between.
- A reply did not bear its request's `id` if that was 2^63 or more, or held a null.
- A mailbox showed a message whose sync had ended too late, if its deletion then failed. On a full disk it now deletes such messages in steps.
- A mailbox that was restored under a clock far behind lost its warning when the clock was set. The warning now lasts until 7 days after the next mail.
- At a start, all of a router's mailboxes waited for the check of a large one. They now load smallest first, and take mail meanwhile.
- A host whose key is online on another machine too confirms no mail, and has not caught up until two minutes after that ends. Moving a host that way could lose confirmed tips with no warning.
- Such a host confirms no roster and no deletion either, and its new machine waits up to 20 s for the old one to stop signing before it says that it has caught up.
- A copy of a mailbox in use could go unnoticed beside the original's witness, and a whole copy could forget all its keys.
- A host that was restored from a copy of a running one, or had one bad page, could fetch a file for ever and never catch up.
- A mailbox that was restored from a copy made while mail came could confirm a message that was sent again, and not store it.
- On a narrow line, new streams to a peer could pass an accepted message until it timed out. They now pass ever more rarely as it grows older.
- A PDF that was malformed on purpose could lose a cover when it was cleaned. A file that can be read in more than one way is now held back.
- A tip with files and one receipt was shown twice if it was sent again after another upload had failed.
- A second browser or profile made an upload fail.
- A kill right after a damaged database was replaced left the old one's blocks as they were.
- `VACUUM` or `ANALYZE` on a host's or desk's database was taken for damage.
- A desk showed tips in a wrong order if their source had written on visits that could not see each other's. It now says that their order is unknown, and `desk read --json` has `order_unknown`.
- It also says so if a thread was deleted while its source's page stayed open. Both the source and the desk need this version.
- A backup that replaced a damaged key chain gave no warning that older backups are out of date.
- A desk erased other files in its `attachments` folder. A backup that was made after damage to the keys could not open later tips, and one that failed left its draft. `desk recover` refuses hard links.
- A tip that got no receipt could be shown after the next one of the same visit. Both the source and the desk need this version.
- `listen` and `tip replies --delete` sync the file that they print to before the other copy is erased. A power cut could lose both.
- A text or a name that began with `-h` or `-V` made any command print its help or version, do nothing, and exit with 0. `--help` beside an operand now exits with 2.
- While a service on an ephemeral port was down, `serve` could connect to itself, echo a visitor's bytes, and keep the service from starting.
- An address of an unlisted router reset streams once 43 readers had stalled, and not 64. Its windows now grow a quarter less.
- A visitor that half-closed after a long upload was reset if the service took over five minutes to read it. A proxy that is full still resets it, to make room.
- A page that reloaded itself after its program had been silent for 30 s lost what was typed meanwhile.
- A mailbox with a damaged message came online again at a restart, and confirmed mail that it could not show.
- A reader that connected during a restore started an empty mailbox, whose mail the copy then replaced. A mailbox whose file goes while the router runs now stays offline, until that is back or the router restarts.
- On a congested network, a router reset connections through SOCKS and SAM when it had no room for a frame.
- On Linux, a router took a narrow line for about four times as wide, and accepted more than it could carry.
- A router whose round trips took just over 2 s never had the time after a restart. Answers now count for up to 3 s.
- On a disk that its mail had filled, a mailbox refused all mail once many keys had expired, and could not delete many short messages at once.
- Among narrow, overloaded relays a restart usually took 90 s. It now usually takes 35, but can still miss the 45. A destination in that state keeps to about its reservations while it sees queues, and puts peers that have just started first.
- Datagrams to a peer that had opened the stream, and then restarted, were dropped for 52 s.
- Removing a journalist stranded the tips that only their desk could open. `desk recover` fetches them into a desk that is in the roster.
- A mailbox that could not delete its expired keys confirmed a new message with one of them, and dropped it. One that saw its backup half copied, or whose backup had the damaged file's size, stayed offline.
- `desk recover` followed links in the folder that it was given, and so could erase other files. It also skipped what an earlier version had failed to open.
- A desk was warned of a loss if a host restarted after another had been removed. A host that was removed during an upload counted as a second copy.
- A host that once failed to see a file disowned it for good, and two hosts with different damaged chunks could not mend each other.
- A renewal under a date far ahead hid mail of an earlier, longer retention. `publish` refuses such a roster, also as a step, and any change with the right date mends it.
- A desk erased any file in its folder whose name began with `desk.db.backup`. If an earlier program's killed backup left one of that name, delete it yourself.
- `newsroom init` overwrote a folder whose `root.key` was kept elsewhere.
- A host whose key had left the administrator's folder was not listed, and its number was used again, so `remove-host` removed the wrong one. The folder now also has `host-N.pub`.
- A failed `keys export` leaves no file. `keys import` replaces a damaged key, and `keys delete` gives a mailbox that has no usable key a new address.
- A source could be told that a tip was not sent after cancelling one that had arrived, or be shown a count that lacked the tip just sent.
- A draft was saved only once its author paused.
- A desk that was killed while sending kept the reply as a draft too, so it could be sent twice.
- A second tab made an upload fail, and a failed Save on a desk marked the thread as read.
- A tip could be doubled if another was refused between two tries, or be taken for an old one after the source had deleted a reply.
- Saving a file that had gone could save the page in its place, with a source's phrase or a desk's letters in it.
- A message that equalled an earlier one could be called sent, and not be: after one with a single receipt, or after a program was killed. It is now sent if anything has been written since.
- Enter on a checkbox of the pages could delete a reply, or send an unfinished message.
- A datagram could be lost if it was sent just as its stream was closed for being idle, or left by the peer after a silence.
- A mailbox whose open file was moved or replaced with `mv` refused all mail, and blamed a full disk.
- Interrupting a thread that made a request closed the Java `Client` for all threads.
- A mailbox with millions of keys took over a minute to start after a reboot.
- A desk or host could overwrite the journal of another program that was changing its database.
- The keys of messages that had been read could fill a mailbox's quota, so that it refused all mail for 8 days. Keys now have a quota of their own, so the file can grow to about twice `--mail-quota-mib`.
- An address that was opened twice within a second could be unreachable for a minute, and then be reported as `not_found`.
- A tip with files that a source meant to send a second time could be taken for a repeat, and hidden.
- Keys that differed only in an unpaired surrogate were taken for one, which lost mail. A label with one is now refused.
- A slow reader could be hung up on, and a mailbox could look empty for minutes after one failed read.
- `newsroom adopt` keeps the hosts' numbers, and of two `newsroom` commands at once the second is refused.
- A desk shows that a reply is missing if the source deleted it before that desk had fetched it. `desk read --json` has `reply_missing`.
- A desk that could not open a tip, such as a newcomer's, no longer ends the daily notice for it.
- A damaged file on a desk no longer stops `desk read`, and is fetched again. A desk mends a damaged index of its records. `desk backup` checks the files, and keeps those of a download that has not finished. `desk restore` and `desk init` refuse the folder of a desk whose `desk.db` was moved away.
- An `ack` could delete another stream's mail if a label was used again. A label that stored mail has, or that has the form of the router's own, now opens no new stream.
- A reader that is behind now gets `stopped` before its connection ends. `Client` throws `MailboxStopped` for it, and `listen` says `storage` and not `no_router`.
- `keys delete` zeroed hard-linked and symlinked copies of the key. It now leaves them, and says so.
- A name whose key file is lost no longer gets a new address, until `keys delete` frees it. A router notes its names in `used-names/`.
- A SAM session that closed while a name was looked up dropped what had been written. A new session waits for the place of one that is closing.
- An upload to a service that reads slowly but steadily is no longer reset.
- A message that was sent behind a mailbox's `open` never got an outcome if that `open` failed.
- An application that died under back-pressure kept its name for up to 52 s. The socket has a new event, `keepalive`.
- `send` says that the outcome is unknown if its router dies. No event comes before the reply to `open`.
- `desk read` and `tip replies --to` could replace a file that was the only copy. A name that is taken now gets a number.
- A source who deleted replies could have a new tip shown before an older reply, and the thread called answered.
- A SAM session with the keys of one that is still sending waits for it. A lookup that fails is no longer `KEY_NOT_FOUND`.
- A first message could be delivered twice if its receiver restarted just as most clocks, but not the sender's, went back. One that was sent to an earlier run now always fails with `peer_restarted`.
- Among only three relays, a far end with a slow line left other routers without a path.
- After every clock had gone back, a restarted address was unreachable for about 50 s, no `published` events came, and a first message could be delivered twice across a restart. A floodfill now answers a superseded store with the record that it holds.
- In a congested network, long messages were accepted and then timed out. They now wait for room, and may get `no_capacity`. The start of a surge no longer delays other people's conversations.
- A flood could end other people's streams without notice, by making its own grow or by filling three addresses of one router.
- In a small network, a router sometimes left its peer backups with nine relays and not ten.
- A host reads its mail back at each start, daily, and before another host is removed. If it finds damage it copies the mail again at once, and has not caught up until then. It mends a damaged row or index of its database, and copies a damaged tombstone again.
- `publish --abandon` drops only silent hosts, and waits for the mail of those that answer (a new request), which leave one at a time. Use `--force` for a seized host.
- New hosts tell removed ones of their removal. A host whose roster names no other waits 90 s after a restart before it answers readers.
- `publish --invitation` lets an old copy of the folder find hosts that have all been replaced.
- After every clock had gone back, an address that stayed online could be lost for a minute, and be reported as `not_found`.
- On a very busy computer, `tip` and `desk` could say that the connection had failed when their router was only slow.
- Among 48 to 127 floodfills, a few could get most of a popular address's lookups.
- A flood could end other people's streams by pulsing the price of a place, or by making its own streams grow. One gateway that said "busy" could slow all that was sent to a slow application.
- A `send` that has found no room for 55 s is refused with `no_capacity`. It was `timeout`.
- When the network shrank under a steady load, new streams timed out and their retries kept it jammed. What it cannot carry is now refused with `no_capacity`.
- A crowd's long messages stalled other people's conversations. Long transfers now slow down further under congestion, and tunnels share each link fairly.
- When far more was sent to an address than its tunnels could carry, accepted messages timed out. The excess now waits in front of `send`, and is refused there.
- A new stream to a busy address tried only three of its leases while floodfills could not be reached, and timed out although others worked. Another could wait 10 s for a lease set that its neighbours already had.
- After congestion, the transfers to one peer could take all of a destination's rate, so that a long message to another timed out. An open stream now falls back on the leases that new streams use, if floodfills are silent.
- Gateways that turned hostile and passed nothing on could keep an address silent for a minute. They are now replaced in about 20 s.
- A message whose peer has only dead leases looks for new ones every 5 s, and not up to 8. A link on a very long path keeps a shorter queue.
- A minority of peers could set a router's clock for an instant by answering first, or keep it in doubt by answering last. A router whose peers' clocks were evenly split went without the time for an hour. Where half of its peers are dead, a router now has the time up to 2 s later.
- A mailbox that is restored from a backup says so: in the log, in `status`, and to its reader with the event `restored` and with `unbroken_since` in the reply to `open`. Its file gains a table, and `NAME.db-change-N` appears beside it.
- A router says so if a mailbox has lost its mail file. It notes its mailboxes in `destinations/NAME.mailbox`.
- A restored desk opens the tips that came after its backup. In exchange, so does anyone who has a backup and its passphrase, until the journalist is removed.
- One damaged record no longer locks a desk. A damaged backup is refused, and the copy that a killed backup left is erased.
- A desk takes a newer `--invitation` when all hosts have been replaced, and uses the list of routers of the program that is installed now.
- A router that is short of CPU can use its whole line, and no longer spends most of its time on refused builds. It is reached sooner after a restart.
- A mailbox that is taking mail lets its reader in, and `not_ready` says when only the publication is missing.
- A source is again warned when the hosts may have lost a reply. A tip carries a checkpoint in one more slot, and the lineage in a listing has a new field, and is given to sources too.
- Messages still flow when only four or five relays are left. A router that opens many destinations gives each one tunnel each way first.
- `desk delete` no longer erases a message that was fetched but never shown, nor the page a thread that was starred meanwhile. A tip that nobody deleted is no longer set aside.
- A desk puts a tip that follows a colleague's deletion last, names its own failing disk when it cannot save files, sends a reply's files again if they were lost before its letter, and is not shown an erased tip again under one wrong clock.
- A page no longer says "Sent" for a message that was not sent, and says when a draft has not been saved. A long thread is shown in pages, and no longer ends the program.
- A source is told when no host has a reply's file, `--delete` leaves that reply, and `tip replies` leaves no `.draft` after a failure.
- An upload resumes while a host is down, and its tip is shown once. A desk gives notice before it erases files, so a second tip that links to them keeps them, or is not called sent.
- A letter or file counts as on two hosts only if both had it at the same time. A host's *progress* response now has its run. Requests and responses have version 3, so hosts, desks and sources must be updated together, and so must the computer that publishes. What they have stored is still read. Desks then warn once that mail may have been lost, since hosts of two versions cannot vouch for each other.
- A draft is no longer lost if its page is left while it is being saved. A kept reply is given up, with a warning, if a colleague who can open it has been removed.
- An upload resumes on a later visit only if every host answers and none has all of it. Otherwise it begins again, so that deleting an earlier tip cannot erase its files.
- A desk says when a kept reply has expired unconfirmed, and when no host has a message's files. A reply that was sent is no longer reported as failed because of the desk's disk.
- A popular destination behind narrow relays asks for larger tunnels, and no longer gives up good ones for worse.
- A wrong wall clock no longer makes a mailbox store a key twice, and a numeric label stays a number. `Client` reads a mailbox of any size, with the new request `credit`, and two that both pipeline no longer deadlock.
- A SAM session starts even if its name is squatted, and fails after 55 s without tunnels. Datagrams arrive in order. A reset is never passed on as a clean end. A router that is stopping answers `not_ready`.
- `card` and `keys`, run as the .deb's user, use the service's data. A rebuilt .deb has a higher version. `router` uses the package's list of routers. The guide to starting a network collects every server's card.
- Saved guards that have all left no longer stop a router for ten minutes at each start, or lock a desk out. Saved peers are now version 4, with each guard's down time; version 3 is converted.
- In a small network, a stream no longer stays stuck until it fails after many relays have died.
- The `message` event has a `deadline`. `Client` drops a message that is past it, with the rest of its stream, and applications on the bare socket should too.
- A mailbox has a rollback journal, so confirmed mail is always in `NAME.db`, and no damaged or missing `-wal` file can lose it. Older files are converted.
- A SAM datagram session with `HOST=::1` is refused. Its first datagram used to stop the router.
- One junk letter no longer stops every desk for minutes, and the lengths that junk claims no longer keep real files from a desk.
- Files that two letters link to stay readable, and are not erased with the earlier letter. One host can no longer make a desk erase keys that tips need.
- A desk reads from hosts whose disks are full. It keeps its warnings of a second copy, and of letters that it cannot open, until they have been shown.
- A peer backup no longer shows a destination's IP address to a thief of its key.
- A sender pauses a tunnel that has a long queue at a relay, so that lookups still get through an overloaded small network.
- A young network forms even if its floodfills share a hosting range. `status` says in `waiting_for` what a router lacks.
- A live destination is no longer reported as not found when floodfills return from a pause or a partition. `lookup` says `timeout`, and not `not_found`, for a minute after an address was last renewed.
- A `.b32.i2p` name is no longer reported as not found after its floodfills restart or fall silent. Its owner stores it every 10 s, and not every minute.
- A router that was paused with both clocks stopped finds the right time within seconds. `lookup` always asks floodfills.
- A suspend counts towards a message's 60 s even without a network. A network with few floodfills no longer loses the time after 90 minutes.
- A network of six subnets carries its messages even if half of them are slow lines.
- A wiped router behind NAT no longer stays a relay because its NAT remembered its earlier peers.
- A surge of transfers stalls conversations for less long. A first contact gets through a gateway that has room for one datagram at a time.
- A full relay no longer takes a tunnel with queued cells for idle, nor ends one whose keepalive is merely late.
- A host no longer says that it has caught up after a peer has refused it part of a file.
- Desks are warned when two hosts may have lost the same mail, and no single host can raise or hide that warning. A source sees how many of their messages are still stored. A desk keeps the warning until a journalist has seen it. Hosts' listings and a tip's memo have changed for this.
- Once `publish` has confirmed a removal, no tip is sealed to that journalist, also from a page that was open or after a long upload. `tip send` asks before it uses a list that could not be checked.
- If the list of journalists can no longer be checked when an upload ends, the source is warned before the tip is sent.
- `publish` needs `--abandon` to remove a host that does not answer, or to publish anything while only stale hosts answer. If it fails after it has sent a roster, it says so.
- A roster from an older copy of the folder no longer undoes a removal, even with `--abandon`. For this, rosters of version 3 list the changes that led to them. Version 2 is still read, but older programs cannot read version 3.
- A folder whose roster has run out, and that shortens the retention, keeps the former one in force as if it published on the new roster's last day.
- The file `roster` also holds a permit for each roster, with which `publish` asks hosts to catch up without showing them the roster. To remove a host with an earlier file, run `newsroom renew` first.
- Before `publish` removes a host, the others catch up with it afresh (a new request), so a tip that only it signed for is copied. Removing a host that was added but never started needs `--abandon`.
- `newsroom adopt` keeps the folder's own removals and new hosts, takes the shorter of the two present retentions, and names the journalists to add again. A roster from an older copy no longer drops a hiring or a retention unnoticed.
- A host with a full disk heeds a journalist's removal, and can be read after a restart. Hosts of another version are no longer called impostors.
- An added host answers no reader until it has been given a published roster. If the signer's clock is ahead, it is published only once that time has come, even with `--abandon`.
- A desk is no longer warned of a loss because a host restarted before another was added, or because the roster was changed several times.
- A document with a link or a field that names a folder is held back. The links in a Word document's footnotes are kept.
- An invitation names its roster, and no older one is believed. Earlier invitations still work.
- `publish` refuses a roster from an older copy of the folder (see `newsroom adopt`), and removes a running host only once the others have its mail (see `--abandon`). The file `roster` now also holds the earlier rosters.
- A tip that had arrived when `tip send` was killed is not doubled by sending it again.
- A download leaves a silent host after 10 s, and a slow one after two minutes.
- An abandoned upload no longer keeps a full host from catching up, and a host that cannot erase expired mail still updates its warnings.
- A source can send while the only host that answers has restarted, after a warning (`tip send --send-unchecked`).
- A host's daily notice goes on until a desk has a tip's files too. Deleting a thread also deletes a former colleague's replies.
- An upload leaves a dead host within about 6 s, also on a slow line. Neutral file names no longer show that a file was left out.
- The desk fetches small files first, also within one message, shows a download's progress, and warns of files that it cannot fetch before they expire.
- "No replies", "erased" and "not sent" are said only when every host that could say otherwise has answered.
- A delivered message no longer stays in memory because one of its datagrams was lost. A replayed link handshake no longer delivers frames twice.
- Retries for one peer, an earlier refusal, or a start during congestion no longer make a destination refuse its ordinary streams.
- A popular destination among narrow relays builds more small tunnels. A new stream that its full gateways keep out for 9 s fails with `peer_full`, and does not time out. One gateway that says "busy" cannot cause that.

### Added

- A router that lost its disk, and whose bootstrap peers are dead, rejoins by a list of peers that one of them signed. `status` has its age, as `peer_list_age_s`.
- A busy destination publishes the share of new streams that it can take, and verifies handshakes on other cores.
- The desk has search, stars, names, drafts, bulk deletion, replies with files and an idle lock. Hosts have metrics and `--newsroom-notify`. `newsroom page` writes a page to publish.
- In the lab: `sim --explore --calm --changing`, `lab newsroom`, and the scenarios `unsteady` and `strangers`. `./check quick` runs the fast tests.

### Changed

- The newsroom's formats are at version 2. Rosters, host keys, cards, hosts' mail, desks and backups of an earlier version are refused as such, and left as they are. Read them with that version, and make the newsroom anew.
- A dial-back is now one packet from a new UDP port, so a firewall must let a router send from any port. `PROBE` has a new format, and the frame `DIAL_BACK` is gone. Relays test their reachability again every 17.5 minutes.
- A router sends fewer keepalives, wakes less often, and needs about 4 MB less memory.
- In `status`, `clock.sure` is now `clock.synchronised`, and the metric `hollowmere_clock_sure` is `hollowmere_clock_synchronised`. Many messages are reworded.
- In a new network, the floodfills no longer stay everyone's guards once other relays are known.
- A busy destination on a narrow line keeps up with more messages, because its receipts take fewer bytes.
- `tip send` removes metadata and gives files neutral names, unless told `--keep-metadata` or `--keep-names`. `--remove-metadata` is gone.
- A network needs floodfills in two subnets, and routers in three for the time. `known_relays` and `known_floodfills` count subnets.
- All the routers of a subnet share its part of the relaying and of the records, where only one was used.
- A router measures its uplink with packet trains, and on Linux does not wake for keepalives and routine acks.
- With the shipped heap a destination has room for about 4,000 streams that peers opened, and 3,000 of its own. The limit was 65,536, and did not fit the heap. A larger heap allows more.
