# The promise checkers' special plans, and how their rules changed

The two lists of promises and their checkers were written at 557cbaf4, independently of the code.
This was in their README until they became parts of [the harness](../../verify/harness/README.md). [One harness](one-harness.md) gives today's names for their rules and commands.

## Hostile routers and hosts, and a popular address

An attacker runs a program of their own. So [`hostile/build`](../../verify/harness/hostile/build) compiles a copy of the router or the host with one line changed, which puts the lab's liar in front of it.

| row | run | what happens | what must hold |
| --- | --- | --- | --- |
| R60 | `router/record hostile`, a default plan | 4 of 24 routers, two of them floodfills, keep all that they see. They go on to replay, serve old records, alter cells and records, deny, and drop. Routers with applications are killed meanwhile | Every other rule, with no excuse but that a hostile router's own drops are not counted under R44. Nothing that it saw has plain text or an address. No destination is silent for 60 s |
| | | A stranger names bystanders and private addresses to a floodfill, in six ways | The firewall counts nothing to a private address, and no more to a bystander than the stranger sent, plus the stated 10 KB |
| T54 | `newsroom/record --parts hostile`, a default part | One of three hosts keeps all that it is sent, and tells each of the eleven lies of [the fault search](../../docs/lab.md#the-newsrooms-fault-search) to every caller | Every tip and reply arrives whole and once. Nothing deleted returns. An old roster brings a warning. The host can neither raise the warning of loss nor hide it |
| R37 | `router/record hot-key`, **only when named**: it has 68 routers | 24 readers each look one address up every second, among 50 floodfills | 99 in 100 are answered, and the eight busiest floodfills serve at most 60% of the requests |

These liars do not work together, and know only the lies that someone has thought of. Floods are in [the siege](../../verify/harness/README.md).

## A crowd, and power cuts

A process for each command allows only a few dozen letters in a run. In two parts that run **only when named**, 24 sources and three desks stay open in one JVM, on seven routers, and call the classes that the commands do.
The relays, the hosts and the judge are those of the other loads. Proofs of work take most of their four cores.

```
verify/promises/newsroom/record --parts crowd --seed 7                        # the usual faults, but no person's program is killed
sudo verify/promises/newsroom/record --parts power --seed 7                   # T55
sudo verify/promises/newsroom/record --parts power --seconds 20 --plant no-sync    # the control, which must fail
```

In `power` each host has an ext4 image. All three are shut down at once without being flushed, again and again.

## Behind bridges

In the plans `bridges` and `bridged-restarts`, every router with applications reaches the network only through three bridges, each behind nginx. In the first, the busiest bridge is killed or
paused, and connections are reset all the while. None of that excuses anything. Only while all three are down do the ends count as cut off. In the second, the ends are killed and wiped,
at last with every bootstrap peer dead. Both also need `nginx` and `openssl`.

## What has changed since 557cbaf4

No row has changed, but for the words that the second table gives. A rule may change only where the sentence that it judged is gone, and must then judge the new behaviour as strictly.

| row | was | is | why |
| --- | --- | --- | --- |
| R26 | After a restart, one message by the sender's old lease set had to show that there is room | The sender first looks the address up, which must succeed. There is still one try | [A first message is no longer sent again](../bugs/first-message-twice.md), so it rightly fails with `peer_restarted` |
| R29 | After a kill, a byte of `NAME.db-wal` was changed, or the file was halved. A missing file was skipped | The same is done to `NAME.db`, and a third mailbox's `-journal` is filled with junk. A missing file is an error | There is no log, and confirmed mail is in `NAME.db` |
| R30 | A stated limit, and a gap in a stream was excused after a lost disk | Judged like any other, on mailboxes with hosts. No gap is excused | Mail is on hosts |
| R13, R38 to R43 | Only a receipt showed that a mailbox was reached | So does `mailbox_unavailable`, but only if the recorded faults had two of its hosts out together. Its failures then do not count in R13 | [Promise 4](../../docs/promises.md#4-reachable-within-45-s-of-a-restart) now says so |
| R22, R30 | The run ended when no ack had come for 2 s, or after 60 s | It also waits until all `stored` mail is read, within the same 60 s | A reader may be waiting for a page from its hosts |
| R6, R15, R16 | | Each receipt's `as` must be the true one, and `mailbox_unavailable` needs a fault that explains it | New fields |
| R32, R33 | Lookups in the 15 s after a pause of both clocks were excused, or a stated limit | They are judged like all others | `lookup` now always asks floodfills |
| R44 | A missing counter counted as zero | `cells_dropped_in_reservation` must be there | Other counters have gone, and this one must not go unnoticed |
| R56 | Order was judged only while a document promised it | It is always judged | The row is fixed |
| R8 | Mail that arrived while its router's disk was stalled counted as stored too late | Not for a mailbox with hosts. A paused router still counts | That disk does not hold its mail. **No plan stalls the hosts' disks** |
| R35 | A router that was to be killed at a write counted as down at once | If it makes no such write, it is down from when it is killed | One whose mail is on hosts seldom writes |
| R59 | Only 127.0.0.1 counted as loopback | So does `::1` | SOCKS and SAM now listen on both |
| T8 | A failed command whose letter arrives had to say "may have arrived" or "has been kept" | "If the reply is there, it will be sent" also counts | It is a new sentence for the same doubt |
| T15 | After a loss, a source had to be told "may have lost" | They must also be given the true count of their stored tips | The warning went with [the epoch](../bugs/epoch.md), and [is back](../bugs/source-not-warned-of-lost-reply.md) |
| T15 | A desk could say "have lost mail" or "may have lost" | It must say the second | The first is gone |
| T16 | "The hosts have lost mail" was a false alarm unless a disk was lost | So is "No host has all the files" | It is now the only sentence that calls a loss certain |
| T22 | A receipt always named its readers | "This message had already arrived" is read as a receipt that names none. Under the load it breaks T12, since no text is sent twice there | A new sentence |
| T31 | A restored desk had to say that it "could not open" a later tip | It must read that tip, and not say so | [Backups open later tips](../bugs/backup-loses-tips.md) |
| T41 | After a theft, the desk had to report a tip that it could not open | It must read that tip. A new story makes the old claim, for a tip that came while a journalist was out of the roster | The same |
| T41 | The idle lock's story took its warning from a restored desk, and passed if there was none | It takes it from a newcomer's desk, and requires it | The same |
| T4 | Any mention of "reply" counted as saying that a kept reply had expired | The desk must say "expired before two hosts had confirmed it" | There is now a sentence for it |
| T36 | The spare stick's roster was renewed, as `publish` advised | That stays. Then `newsroom adopt` is used, and both removals must hold | The advice has changed |
| T36 | After `adopt`, the spare stick's removal was made again | It must hold without that | `adopt` now keeps it |
| T19, T38 | A dead or destroyed host was removed by a plain `publish` | With `--abandon`, as the guide now says. The same mail must survive | [Silence is no longer taken for death](../bugs/silent-host-dropped.md) |
| T38 | Replacing both hosts at once passed if `publish` refused | `publish` is repeated as it advises, must succeed, and the new hosts must have the files | It now refuses at first, which left nothing to judge |
| T38 | A desk whose hosts had all gone only needed an option for a new invitation | It must also read a new tip with it | The option now exists |

These changed when the newsroom moved to the replicated store. A story with `_of_three` in its name is new, and repeats one with three hosts.

| row | was | is | why |
| --- | --- | --- | --- |
| T19 | With one of three hosts down and another restarted, a tip had to be confirmed, and not provisional | It must be taken, and its receipt must say "on two disks, not yet confirmed". The desk must still read it. **This asks less of the product** | A host that has restarted now confirms nothing until it has heard both others. [The store](../../docs/protocol/store.md) gives that up on purpose |
| T19, T15, T38 | A host was removed, if need be with `--abandon`. The rows said "removing" | It is replaced, and switched off only when its `status` says so. The same mail must survive | `remove-host` and newsrooms of one host are gone |
| T38 | `publish` had to refuse to drop a silent host | Its successor starts at once. Meanwhile no desk may be told that all is there, and when it is back its mail must arrive. With both silent, `publish` must still refuse | There is no `--abandon` to wait for |
| T38 | Both hosts were replaced in one roster | The second must be refused until the first has caught up. Both new disks must hold the files | Hosts are not in the roster |
| T20 | One restarted host took a provisional tip | Two restarted hosts of three do, under the same claims. One alone must refuse (T57) | One host is never believed alone |
| T13, T21, T22, T38 | Four stories wrote to or read from one of two hosts while the other was silent | They have a third host, or the other's disk is full | The same |
| T38 | A tip was confirmed by an old host and one that was added while the other was down, and the new one was then forgotten | The third is added first, and both others go back to disks from before it. Writing to the old host and the new one is a story of its own, under T19 | An empty host now takes no tip, which left nothing to lose |
| T54 | The liar was one of two hosts | It is one of three, under the same claims and two more lies. As one of two it may stop mail, but hide none unnoticed. **With two hosts this asks less of the product** | The same |
| T36 | Both removals held after `adopt`, or after a forced `publish` | They must hold without either | Both are gone |
| T37 | `add-host` was killed, and ran out of space | `replace-host` is killed too, and runs out of space | `add-host` works only once |
| T33, T41 | A removed journalist's card was added again | They come back with a new desk | A removal is final (T59) |
| T15, T17 | Empty hosts opened by themselves | They open after `publish --accept-loss`. The same warning and recovery are required | T58 |
| T39 | The row said that mail is erased after its date | "once a desk has fetched it". The story's tip always had been | T56 |
| T13 | A source was refused by a lone host with an old disk, even with consent | Only without consent. **This asks less of the product.** Another story gives consent, and breaks T33 | [Writing to one host](../decisions/writing-to-one-host.md) |
| T7 | Only stories checked the order | The load does too | |

R48 still allows 300 MiB, although the largest heap has grown to 448 MB. R8 already accepted a late `message` whose `deadline` shows that it is late.
