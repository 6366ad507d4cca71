# The last check of the promises after `b664abbb`

    Findings: K83

*2027-01-10, by a model that wrote none of the product.* Everything here ran on `025a539f`, once, and each plan on a new seed. No rule, limit or plan was changed. One plan broke off, and was started again.

**It is of one commit, but it is partial.** In half an hour of 28 cores, it ran 62 of the harness's 87 plans, and 52 kept every row. It ran 24 of the reviews' 129 scripts. [What did not run](#not-run) is listed.

**No plan lost, doubled, reordered or altered anything confirmed.** One tester's script did show [confirmed mail out of order](#the-latest-testers-scripts).

**Later changes are not covered.** The first were to mail (1969280e, 92a79118, d9ff2937), to the memory of streams (ed119265), and to a stream's first allowance (79f6ed9f).

## The plans

*Load* gives the mean share of the cores' time that was busy, and then the share of five-second spans in which over 95% was. The aim was 80%. Plans shared 20 to 28 cores, unless they had two or three of their own.
Messages that were not confirmed failed explicitly, or lost their connection.

| plan | seed | load, % | what it did | broken |
| --- | --- | --- | --- | --- |
| audit `calm` | 896061 | 90, 21 | 23,608 of 27,340 confirmed | none |
| audit `crowd` | 896058 | 88, 11 | 13,454 of 13,519 confirmed | none |
| audit `overload` | 896056 | 89, 14 | 5,710 of 5,975 confirmed | none |
| audit `overload_restarts` | 896057 | 89, 10 | 5,071 of 5,562 confirmed, slowest restart 13.5 s | none |
| audit `restarts` | 896054 | 89, 18 | 7,325 of 9,704 confirmed, slowest restart 9.8 s | none |
| audit `starved` | 896059 | 52, 29, own cores | 14,251 of 14,779 confirmed | none |
| audit `starved_early` | 896060 | 89, 12 | 10,199 of 10,807 confirmed | none |
| audit `storm` | 896053 | 92, 31 | 9,379 of 12,739 confirmed, slowest restart 9.5 s | none |
| audit `wiped` | 896055 | 89, 15 | 8,637 of 9,498 confirmed, slowest restart 12.1 s | none |
| bridges `firewall` | 896083 | 89, 22 |  | none |
| drops `chat` | 896045 | 89, 5 | 4,512 of 4,757 confirmed | **R90** |
| drops `expiry` | 896052 | 89, 4 | 2,104 of 2,214 confirmed | none |
| drops `five` | 896048 | 88, 5 | 25,402 of 27,346 confirmed | none |
| drops `five-apart` | 896050 | 89, 5 | 4,372 of 4,419 confirmed | none |
| drops `lying-host` | 896051 | 89, 6 | 11,984 of 12,499 confirmed | **R90** |
| drops `sleep` | 896046 | 90, 5 | 3,666 of 3,765 confirmed | none |
| drops `two` | 896047 | 89, 6 | 14,403 of 14,729 confirmed | none |
| newsroom `calendar` | 896065 | 92, 34 | 5 stories | none |
| newsroom `desks` | 896072 | 91, 30 | 21 stories | none |
| newsroom `hosts` | 896066 | 90, 22 | 26 stories | none |
| newsroom `load3` | 896068 | 84, 3 | 9 tips | none |
| newsroom `upgrade` from bac96f4a | 896075 | 88, 6 | 1 story | none |
| powercut `mailboxes` | 896085 | 90, 8 | 10,482 confirmed | **R31** |
| router `all-clocks` | 896029 | 87, 4 | 6,832 of 6,852 confirmed | none |
| router `applications` | 896021 | 88, 4 | 7,078 of 7,302 confirmed | none |
| router `bridged-restarts` | 896017 | 87, 5 | 5,088 of 5,519 confirmed, slowest restart 20.6 s | none |
| router `bridges` | 896016 | 89, 5 | 4,723 of 4,731 confirmed | none |
| router `calm` | 896041 | 89, 20 | 22,457 of 22,504 confirmed | none |
| router `clocks` | 896018 | 87, 5 | 3,574 of 4,273 confirmed, slowest restart 9.2 s | none |
| router `crowd` | 896030 | 87, 10 | 15,909 of 15,937 confirmed | none |
| router `dead-bootstrap` | 896013 | 89, 4 | 3,821 of 3,937 confirmed, slowest restart 12.9 s | none |
| router `defaults` | 896014 | 89, 4 | 7,468 of 8,538 confirmed, slowest restart 26.3 s | none |
| router `floodfills` | 896009 | 89, 4 | 5,548 of 6,057 confirmed | none |
| router `freeze` | 896005 | 88, 2 | 27,797 of 29,287 confirmed | none |
| router `full-disk` | 896019 | 88, 4 | 5,288 of 5,552 confirmed, slowest restart 6.9 s | none |
| router `full-hosts` | 896036 | 88, 6 | 8,314 of 8,932 confirmed | **R64** |
| router `half` | 896011 | 89, 5 | 2,543 of 3,135 confirmed, slowest restart 26.9 s | none |
| router `half-nat` | 896028 | 86, 4 | 4,244 of 4,886 confirmed, slowest restart 119.6 s | **R41** |
| router `hostile` | 896002 | 88, 5 | 6,408 of 6,524 confirmed, slowest restart 3.6 s | none |
| router `hot-key` | 896025 | 88, 8 | 3,392 of 3,393 confirmed | none |
| router `isolated` | 896026 | 85, 4 | 4,926 of 5,232 confirmed, slowest restart 82.0 s | **R41** |
| router `long-cut` | 896032 | 88, 7 | 3,004 of 3,767 confirmed | none |
| router `long-partition` | 896033 | 88, 6 | 3,084 of 4,019 confirmed | none |
| router `mail` | 896020 | 89, 5 | 5,809 of 6,363 confirmed, slowest restart 7.2 s | none |
| router `manners` | 896022 | 89, 6 | 3,834 of 4,088 confirmed, slowest restart 7.3 s | none |
| router `nat` | 896012 | 89, 4 | 5,058 of 6,319 confirmed, slowest restart 26.9 s | none |
| router `one-core` | 896027 | 49, 0, own cores | 7,799 of 8,211 confirmed, slowest restart 55.9 s | **R42** |
| router `operators` | 896015 | 89, 4 | 4,594 of 4,761 confirmed, slowest restart 6.9 s | none |
| router `partitions` | 896010 | 89, 5 | 4,879 of 5,540 confirmed | none |
| router `pause-all` | 896007 | 89, 4 | 5,658 of 5,702 confirmed, slowest restart 9.8 s | none |
| router `pause-vm` | 896006 | 88, 3 | 3,112 of 3,255 confirmed | none |
| router `slow-hosts` | 896035 | 87, 5 | 3,168 of 3,370 confirmed | none |
| router `storm` | 896004 | 88, 5 | 4,550 of 6,012 confirmed, slowest restart 12.0 s | none |
| router `surge` | 896003 | 88, 5 | 9,678 of 10,973 confirmed, slowest restart 18.2 s | none |
| router `suspend` | 896008 | 89, 5 | 9,986 of 10,613 confirmed | none |
| router `two-cores` | 896001 | 51, 0, own cores | 11,907 of 12,382 confirmed, slowest restart 26.3 s | none |
| router `unlisted` | 896024 | 88, 7 | 5,457 of 6,484 confirmed, slowest restart 27.0 s | none |
| siege `siege` | 896084 | 90, 23 |  | **R45** |
| slots `kills` | 896042 | 89, 4 | 26,676 accepted | **R78** |
| slots `lines` | 896043 | 89, 4 | 34,768 accepted | **R78** |
| small `public` | 896064 | 89, 14 | 1,523 of 1,626 confirmed, slowest restart 10.4 s | none |
| small `testnet` | 896063 | 93, 32 | 1,565 of 1,680 confirmed, slowest restart 10.3 s | none |

- **R78**, in both usual plans of `slots`, is new: [a revoked reader got `no_capacity`](../bugs/revoked-reader-gets-no-capacity.md) 20 times, in place of `not_found`. It reached nothing.
- **R64**, in `full-hosts`: a host that was restarted with a quota of 1 MiB stayed `catching_up` until it had room again, and said why. Its mailbox was read whole meanwhile.
  The changelog now says that hosts without room do so, but the rule still asks that it serve. The rule was not changed.
- **R31**, in `mailboxes`, was the harness's fault. Its `reboot` could not remove a folder that routers now keep in memory, so the plan broke off at its first cut.
  The 104 messages that it called lost were confirmed in its last 4.5 s, and had not been read yet. `reboot` is mended. With that change alone, **the same seed kept every row,** with 76,086 confirmed.
- **R90**, in `chat` and `lying-host`, the two plans with chats: three chats showed 50 to 108 messages late, until 21 to 26 s. That [has been seen twice before](../bugs/seen-once.md#a-chats-backlog-again), also on busy cores, and is still untraced.
  Both plans kept the row when they last ran in such a check, so it may have become worse.
- **R41**, in `isolated` and `half-nat`: restarts took 82 and 120 s. Both plans broke it after bac96f4a too, with 82 and 84 s, when [there was no route at all](../bugs/no-route-at-all.md). These runs were not traced.
- **R42**, in `one-core`, is [an open bug](../bugs/many-destinations-restart.md): eight addresses took 46 to 56 s.
- **R45**, in `siege`, is [an open bug](../bugs/siege-fails-the-honest-user.md): 29 of 599 honest messages failed as `peer_full`. No reserved cell was dropped.
  One visit of 120 got other bytes than the site's. That is probably the page which SOCKS gives for a failure on port 80, but the plan keeps no bytes.

## The latest testers' scripts

Of 24 that ran, 15 were clean. One, which was still being written, broke off before its test. These showed their bugs:

| bug | what it did | since |
| --- | --- | --- |
| [next-stream-in-the-same-second-passes](../bugs/next-stream-in-the-same-second-passes.md) | **Two of 1,292 confirmed messages were shown out of order.** Both were a library's, which the tester had not seen | changed in d9ff2937 |
| [confirmed-repeat-forgets-a-withdrawal](../bugs/confirmed-repeat-forgets-a-withdrawal.md) | A message that had failed was shown after a later one | changed in 1969280e |
| [read-mail-keeps-hosts-full](../bugs/read-mail-keeps-hosts-full.md) | An empty mailbox refused all mail | changed in 92a79118 |
| [download-to-a-throttled-line](../bugs/download-to-a-throttled-line.md) | It was reset after 55 s | changed in 79f6ed9f |
| [live-address-shows-a-failed-message-late](../bugs/live-address-shows-a-failed-message-late.md) | A message that had failed was shown after a later one | open |
| [restarted-floodfills-forget-their-doubt](../bugs/restarted-floodfills-forget-their-doubt.md) | `not_found` came 110 s after a cut | open |
| [old-backup-repeats-read-mail](../bugs/old-backup-repeats-read-mail.md) | Two read messages came again, marked so | open |
| [upgraded-full-hosts-show-nothing](../bugs/upgraded-full-hosts-show-nothing.md) | None of 30 messages was shown until there was room | open |

## The reviews' scripts

| review and area | clean | not run |
| --- | --- | --- |
| b664abbb, core | 5 of 5 | none |
| b664abbb, hot | 1 of 1 | none |
| b664abbb, limits | 3 of 3 | `closed-destinations-stay-for-ever`, `many-addresses-never-come-back` |
| b664abbb, mail | 7 of 7 | `acked-mail-comes-again-empty`, `empty-mailbox-stays-full` |
| b664abbb, operator | 7 of 7 | `service-dials-cards-it-was-not-given`, `sleeping-device-never-finishes-upgrade`, `stalled-host-says-it-serves`, `upgrade-eats-the-room-for-acks`, `upgrade-locks-mail-on-full-hosts` |
| b664abbb, roles | 1 of 1 | `online-address-is-called-offline` |

`hot` had eight cores, though a few other programs still ran on them. No accepted message timed out and no tunnel was lost, while 22,904 of 247,825 were refused or ended explicitly.

## Stored data and guides

| what | result |
| --- | --- |
| A newsroom that b664abbb stored, upgraded with kills, and then with a host replaced | Two desks and an old backup had each letter once, with its files. An old phrase showed its reply |
| Twelve mailboxes that b664abbb stored, with hosts and with one copy, upgraded with kills. Seed 896201 | Nothing was lost, repeated, renamed or reordered |
| The bots and askers of b664abbb's guides, in Python, Node and Java and on the bare socket, with that release's libraries | All printed what the guides say |
| Its embedded example, with the new library, since that holds a router | It got its receipt |
| Its chat's "Try it", and its chat bot with 200 waiting texts | Both worked |
| The blocks of its guides to sharing files and to setting up a newsroom | Both worked |

## Not run

- router: `short`, `suspend-all`, `narrow`, `long-messages`, `long-and-lossy`, `twin`, `mtu`
- slots: `short`
- drops: `short`
- audit: `short`
- newsroom: `hostile`, `load2`, `roster`, `pages`, `short`, `hostile-of-two`, `upgrade` from 179b17f6, `crowd`, `power`, `rounds2`, `rounds3`, `scripted2`, `scripted3`
- powercut: `no-sync`
- cost: `everyday`
- Of the review of 4498513b, all scripts on: outside (8), stress (4)
- Of the review of b664abbb, all scripts on: clients (16), newsroom (12), outside (12)
- Of the review of bac96f4a, all scripts on: chat (11), connectors (4), core (2), files (5), newsroom (4), operator (8), store (9)

Scripts that were stopped at the end, with no verdict, count as not run. `./check` runs the plans `short` of `router`, `slots`, `drops`, `audit` and `newsroom`.
But for the plan `upgrade`, the mail and newsrooms of 4498513b and bac96f4a were last opened at bcc6e46f, by a tester. Of b664abbb's guides, only those above were run.
