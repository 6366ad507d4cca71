# From four checkers to one harness

This maps the checkers of 39c36426 to [the harness](../../verify/harness/README.md), so that someone else can check that none is weaker. [The decision](../decisions/one-harness.md) has the reasons. The counts and tables were made by a script that imports both.

| was | is `verify/harness/run` | rules | forgeries | plans |
| --- | --- | --- | --- | --- |
| `verify/promises/router/record` | `router` | 82, under the same names | 82 | 36, with the same options; 72 faults; 60 facts |
| `verify/audit/run` | `audit` | 48; see below | 76, and 4 harmless records, 6 cases of freezes and suspends, and the search's own test | 10 |
| `verify/audit/small --mode M` | `small M` | the audit's, and its bound | 3 cases of the bound | 2 |
| `verify/audit/cost` | `cost` | | | 1 |
| `verify/promises/newsroom/record --parts P` | `newsroom P` | 33, under the same names | 36 | 10, with 80 stories and their 227 claims; 11 faults |
| `verify/newsroom/run --hosts N`, and `--scripted` | `newsroom roundsN`, and `scriptedN` | 27; see below | 40 | 4 |
| `verify/bridges/run CHECK` | `bridges --only CHECK` | 12 checks | | 1 |
| `verify/siege/run` | `siege` | 4 | none, now 3 | 1 |
| `verify/powercut/mailboxes`, and `run` | `powercut`, and `powercut-by-hand` | 6 | none, now 7 | 2 |

The audit's and the first newsroom checker's forgeries were rewritten by hand in the one format, in the same order. The two promise checkers' old histories are judged as they are, with `--judge`.

## The audit's rules

A star marks a rule that the router's checker also had. It is now one function, which judges both workloads and is tested by both sets of forgeries.

| was | is | forgeries |
| --- | --- | --- |
| `delivery.send_is_answered` | `R11 send-unanswered` | 2 |
| `delivery.numbered_in_order` | `R9 passed-a-refused-message`* | 1 |
| `delivery.one_outcome` | `R1 two-outcomes`*, `R1 outcome-for-nothing`* | 2 |
| `delivery.outcome_in_time` | `R2 no-outcome-in-time`* | 2 |
| `delivery.failure_ends_the_stream` | `R9 delivered-after-failure`* | 1 |
| `delivery.nothing_passes_a_refusal` | `R9 passed-a-refused-message`* | 1 |
| `delivery.closed_comes_last` | `R10 event-after-closed`* | 1 |
| `delivery.receipt_means_acknowledged` | `R6 receipt-without-ack`* | 1 |
| `delivery.not_delivered_is_certain` | `R7 not-delivered-but-arrived`*, `R7 refused-but-arrived`* | 2 |
| `delivery.right_bytes_and_ends` | `R5 wrong-bytes-or-ends`* | 2 |
| `delivery.at_most_once` | `R3 duplicate`* | 1 |
| `delivery.unbroken_prefix` | `R4 order-or-gap`* | 2 |
| `delivery.never_handed_over_late` | `R8 handed-over-late`* | 5 |
| `delivery.failing_is_rare` | `R13 failing-is-common` | 1 |
| `mailboxes.confirmed_is_kept` | `R22 mail-lost`* | 2 |
| `mailboxes.key_is_stored_once` | `R25 key-stored-twice`* | 1 |
| `mailboxes.repeats_are_marked` | `R24 repeat-unmarked`* | 2 |
| `mailboxes.gone_stays_gone` | `R23 mail-back-after-ack`*, `R30 old-disk-forgets`* | 2 |
| `mailboxes.in_order_without_gaps` | `R4 order-or-gap`* | 2 |
| `linkage.nothing_found` | `R57 secret-found` | 1 |
| `linkage.search_works` | `R57 search-is-blind` | 2 |
| `freshness.no_expired_lease` | `R32 expired-lease`* | 1 |
| `freshness.no_superseded_version` | `R33 stale-version`* | 1 |
| `freshness.versions_grow` | `R34 version-fell`* | 1 |
| `freshness.the_dead_vanish` | `R35 dead-still-found`* | 1 |
| `freshness.streams_open_on_fresh_records` | `R33 stream-opened-on-old-record` | 1 |
| `freshness.wrong_clock_is_told` | `R50 wrong-clock-untold` | 1 |
| `restart.within_45_s` | `R38 restart-slow` | 2 |
| `restart.wiped_relay_rejoins` | `R40 wiped-relay-stays-out` | 2 |
| `restart.quick_when_healthy` | `R38 healthy-restart-slow` | 1 |
| `admission.nothing_reserved_is_dropped` | `R44 dropped-in-reservation`* | 1 |
| `admission.reserved_cells_arrive` | `R44 reserved-cells-lost` | 5 |
| `admission.strangers_are_answered` | `R44 stranger-unanswered` | 1 |
| `admission.overload_is_refused` | `R44 overload-not-refused` | 1 |
| `admission.builds_are_answered` | `R44 builds-unanswered` | 1 |
| `admission.short_of_cpu_refuses` | `R44 short-of-cpu-accepts` | 1 |
| `admission.goodput_holds` | `R45 goodput-falls` | 5 |
| `admission.waits_recover` | `R46 waits-stay-long` | 2 |
| `admission.a_crowd_spares_others` | `R45 crowd-fails-others` | 1 |
| `admission.memory_is_bounded` | `R48 memory`* | 1 |
| `health.no_crash` | `R47 crashed`* | 1 |
| `health.connections_are_kept` | `R21 hung-up-on`* | 1 |
| `health.open_is_answered_first` | `R12 event-before-reply`* | 1 |
| `health.reasons_are_documented` | `R15 undocumented-code`* | 1 |
| `health.status_says_what_it_waits_for` | `R50 status-untrue`* | 3 |
| `health.socket_is_private` | `R59 local-only`* | 1 |
| `health.garbage_gets_no_answer` | `R60 garbage-answered` | 1 |
| `health.the_audit_ran` | `R46 nothing-happened` | 1 |

Six limits differ between the two workloads, and each keeps its own (`RouterRecord`, `AuditRecord`): the time to answer on waking (5 s, 0), memory (300 MiB, 272), the codes that a message may get, waiting for a `bridge` or a `route`, the shortest stall of the harness that counts (0.4 s, 0.25), and what excuses a hang-up.
An old or empty disk excuses what it lacks only for a mailbox that was opened with `one_copy`, as the audit's are.

Stricter for the router's plans: a late message is excused by its `deadline` only if the router was frozen across that or the reader was not reading; a stall of the harness counts only at the deadline; a lease is compared with the time of waking;
a destination whose application has gone must vanish; `waiting_for` must be a documented value; a stream must arrive as one stream; `send-unanswered` applies; and memory counts swap.
Stricter for the audit's: a crash no longer excuses mail that comes back after its `ack`; a new reader may not be told the same version again; a reader that has stopped reading may not be hung up on; and `as`, `storage` and a name's address are judged.

The audit let an `ack` cover earlier messages of its stream. That now holds only for its slow readers, which acknowledge out of order. The first version allowed it for all, and the mutations below showed that this was weaker.

## The first newsroom checker's rules

A star marks a rule that the other also had.

| was | is | forgeries |
| --- | --- | --- |
| `confirmed_letters_reach_desks` | `T1 lost`* | 1 |
| `confirmed_replies_reach_sources` | `T3 lost`* | 1 |
| `files_arrive_or_are_warned_of` | `T2 files-missing-without-warning`* | 1 |
| `letters_are_shown_once` | `T5 shown-twice`* | 1 |
| `letters_are_intact` | `T2 file-not-intact`*, `T5 not-intact`* | 3 |
| `receipts_name_the_readers` | `T12 sealed-to-few`* | 2 |
| `what_was_not_sent_never_arrives` | `T8 not-sent-but-arrived`* | 1 |
| `what_may_arrive_is_said_to` | `T8 failed-but-arrived`* | 1 |
| `a_listing_without_a_warning_is_complete` | `T9 missing-without-warning`* | 1 |
| `replies_without_a_warning_are_complete` | `T10 missing-without-warning`* | 1 |
| `a_source_is_told_how_many_tips_arrived` | `T10 nothing-stored-is-false`*, `T11 wrong-count`* | 2 |
| `what_the_hosts_erased_is_never_fetched` | `T25 deleted-came-back`* | 3 |
| `what_a_desk_erased_stays_gone` | `T26 back-on-the-desk`* | 1 |
| `only_its_owner_erases_from_a_desk` | `T26 erased-by-another` | 1 |
| `a_removed_journalist_is_not_sealed_to_or_heard` | `T33 sealed-to-someone-removed`* | 1 |
| `a_provisional_tip_needs_consent_and_a_warning` | `T20 provisional-without-warning`, `T20 provisional-without-consent`* | 2 |
| `a_removed_journalist_never_fetches_a_later_tip` | `T64 removed-journalist-fetches` | 1 |
| `a_source_is_told_how_many_tips_are_stored` | `T11 wrong-count`* | 3 |
| `the_loss_of_every_copy_is_warned_of` | `T15 loss-without-warning` | 1 |
| `small_files_are_fetched_first` | `T2 large-file-first` | 1 |
| `the_notice_lasts_until_the_files_are_fetched` | `T44 wrong-notice` | 2 |
| `an_upload_outlasts_its_host` | `T23 upload-dies-with-its-host` | 1 |
| `alarms_are_true` | `T16 false-alarm`* | 3 |
| `nobody_sends_under_a_wrong_date` | `T43 sent-under-a-wrong-date` | 1 |
| `warnings_clear` | `T17 never-recovered`* | 2 |
| `failures_are_explicit` | `T18 crash`* | 1 |
| `disks_hold_no_plaintext` | `T45 plaintext-on-disk`* | 1 |

Where one twin asked more and that is sound for both workloads, both now get it. These stay with `rounds` and `scripted` alone (`h.in_rounds`), since the other loads fill hosts and desks, or do not record all that a desk holds:
a letter with one receipt must arrive if no disk was lost; a confirmed deletion takes the whole thread; a visit saves every file; a failure has status 1; "may have lost" needs overlapping faults; and warnings of missing files and full hosts must pass.

**The merge found a rule that could not fail.** T20 asked that a provisional tip's output say "could not be checked", which its own receipt always does. Its twin asks for the warning *before* the tip is sealed, and is now `T20 provisional-without-warning`.
It breaks in one old history: [a tip became provisional without a warning](../bugs/provisional-without-warning.md).

**Two of its conditions were wrong for today's product, and were replaced.** Both failed in the first runs of the port, on sentences that are true.

| rule | was | is |
| --- | --- | --- |
| `T16 false-alarm` | Any "may have lost" needed overlapping faults. But the plans' own set-up restarts every host at once, and sources are now told of that break, with its time | The same, unless the warning names a minute of the set-up. A later minute is still a false alarm |
| `T17 never-recovered` | A host's last `status` could not mention the newsroom. But one of two hosts now always advises adding a third | Only that line is let through, and only with two hosts |

## What changed in the workloads

- Wrong clocks all come from `shim.c`, where the audit and the newsroom used libfaketime. A jump now acts at once, and not up to a second later.
- Every history is timed by the monotonic clock, as the audit's was, so a suspend of the machine is not counted against a router.
- `rounds` and `scripted` use the other checker's commands: the text goes by standard input, files keep their names, and each host has its own loopback address.
- `small` routes a whole /8 through its TUN device, as `router` does. `rollback` copies a stopped router's disk with the common `snapshot`. Full disks are all filled by `fallocate`.
- A run that shows too little, such as a search that is blind, exits with 2 and not 1. A broken rule in an incomplete run exits with 1.
- Each suite's self-test runs before its plans. The newsroom's sentences are sought in the built classes, and no longer in the sources.

## Both judges on the same histories

| histories | with a broken rule | the same rules broke, as often |
| --- | --- | --- |
| 44 of the router's checker | 10 | all |
| 38 of the newsroom's | 15 | all, and in two the new T20 or the new T10 broke as well |
| 4 of the audit's, converted by a script | 1 | all, with the same counts of undisturbed messages and the same times for restarts |

No history of the first newsroom checker was left to compare.

Real histories were also changed in one place at random, by dropping, repeating or delaying a line or altering a field, and given to both judges.

| history | mutations | both object | only the new | only the old |
| --- | --- | --- | --- | --- |
| the audit's `short` | 694 | 185 | 25 | 0 |
| the router's `storm` | 730 | 240 | 13 | 3, all for the `ack` above, which is mended |
| the newsroom's `load2` | 2,342 | 234 | 10 | 0 |

## Restored and added afterwards

- **T19 and T54** again make [the claims of 179b17f6](../bugs/store-gave-up-two-claims.md), and break. Beside them, T19's weaker claim now also accepts a confirmed tip.
- **R72** has a rule and the plan `slow-hosts`.
- **"A reply may be waiting"** must come with "there may be more", never with "No reply is waiting", and must be gone at the end. It excuses nothing by itself.

`two_hosts_one_down_one_restarted` still requires one tip to be both refused (T57) and sent (T20), as it did before. [A second reading](one-harness-second-reading.md) has since settled that, and T19 and T54.

## The first runs

They tried the harness, and are no verdict on the product: up to six networks shared four cores, and each ran once, on one of three commits of that hour.

| suite | plan, and seed | result |
| --- | --- | --- |
| `audit` | `short` 1, sharing two cores with another network and a judge | Broke R2, R11, R13 and R38, all on time. Its control also showed that the port searched no logs, which was mended |
| `audit` | `short` 1, three times on two cores, once without a namespace. With 16 routers: `storm` 1 for two minutes, `overload` 71002, `wiped` 71002 | kept |
| `small` | `public --quick` 1, twice | kept |
| `router` | `manners`, `storm` and `bridges` (both shortened), and betrayals with freezes and slow readers, 71001. `full-disk` and `slow-hosts`, 71002. `operators`, and `clocks` and `mail` (both shortened), 71003 | kept |
| `newsroom` | 13 stories, of every plan, 71001 and 71002 | Only the restored T19 and T54 broke |
| `newsroom` | `load3` 71001, shortened | **T20** |
| `newsroom` | `rounds2` shortened, and `scripted3` cut off in its last readings, 71001 | Only the two conditions that were then replaced |
| `newsroom` | `rounds3` 71002, shortened | **[T7](../bugs/tips-shown-in-the-wrong-order.md)**. Also T16, by a mistake of the merge: it forbade telling a source that a removed journalist's reply is hidden |
| `newsroom` | `power` 71002, shortened | T1, T9 and T55, by a mistake of the port: it moved the crowd's equal times apart by a microsecond. With the times restored the same history is kept, and so was a run of the mended harness |
| `powercut` | `mailboxes`, shortened, 71001 and 71002; the control | 18,491 confirmed and none lost; the control lost 9,759 |
| `bridges` | `site`, `prober`, `first-bridge-dead`, `no-bridge`, `narrow`, `conversation` | **`conversation` failed:** one tip took 9.7 s, where 8 are allowed |
| `siege`, `cost` | Two attacks for 24 s; twelve routers for a minute | kept |

**Not run at all in the harness:**

- `router`: `two-cores`, `hostile` (so `misdirect`), `surge`, `freeze`, `pause-vm`, `pause-all`, `suspend`, `floodfills`, `partitions`, `half`, `nat`, `dead-bootstrap`, `defaults`, `bridged-restarts`, `applications`, and the 14 older plans that run only when named.
- `audit`: `restarts`, `overload_restarts`, `crowd`, `starved`, `starved_early` and `calm`, and none with 30 routers. `small`: `testnet`.
- `newsroom`: `load2`, `crowd`, `scripted2`, the plants, and 73 of the 86 stories.
- `bridges`: `proxies`, `obfs4`, `ipv6-only`, `waits`, `upload` and `outages`. Four of the siege's attacks. `powercut-by-hand`.
