# Checks of every promise, on real processes

Each run of [the two checkers](../../verify/harness/README.md), the bad ones too, by someone who wrote none of the product. No plan was run twice on one commit. The sections of 2027-01-06 and of ccc01354 have the exceptions.
*Kept* means only that no run broke a row. The checkers had 3 to 23 of the machine's 32 cores. **The rest of it was mostly busy**, so none of this shows what an idle machine does.

[The last check after `bac96f4a`](last-check-after-bac96f4a.md) has its own file.

Power cuts (R31, T55) were [checked apart](#power-cuts). The checks up to 15a2d0e4 lacked hostile routers and hosts (R60, T54) and hot keys (R37), which [now have plans](#hostile-routers-and-hosts-and-a-popular-address).
R44 is judged only by the routers' own counters, and R57 only by searching relays' memory and disks.

| commit | checker | seed | broken |
| --- | --- | --- | --- |
| 557cbaf4 | router, 86 runs | several | R2, R8, R13, R25, R29, R30, R33, R36, R41, R42, R45, R46, R50, R53, R54, R56 |
| 557cbaf4 | newsroom | several | T4, T5, T8, T16, T17, T22, T26, T27, T29, T31 to T34, T36, T38, T41, T45, T47, T50, T51, T53 |
| 4e1dd2ff | router, the 17 default plans | 7101 | R30, R45, R48 |
| 4e1dd2ff | newsroom | 7102 | none |
| 28d972bc | router, the other plans but `calm` | 7103 | R30, R41, R42 |
| 7fcf2c88 | newsroom | 7104 | none |
| 344f737d | router: `isolated`, `half-nat`, `one-core`, `narrow`, `crowd` | 7105 | R16, R30, R41, R42 |
| 15a2d0e4 | router, the 17 default plans | 7106 | R14, R30, R42, R45 |
| 15a2d0e4 | newsroom | 7107 | T17 |
| a873a761 | router, the 18 default plans | 8101 | R30 |
| a873a761 | newsroom | 8102 | T16, which voided `load2` and one story |
| 6a94026c | router: `isolated`, `half-nat`, `narrow`, `unlisted`, `hot-key` | 8103 | R30, R37, R41 |
| 59020086 | newsroom | 8104 | none by its rules, but T16 once |
| 59020086 | router: `all-clocks`, `crowd`, `long-partition`, `mtu`, `suspend-all`, `twin` | 8105 | R13, R36, R53, R54 |
| f4a661bc | router: `one-core`, `unlisted`, `long-cut` | 8106 | R30, R42 |
| 102a277f | router: `one-core`, `two-cores`, `surge` | 8107 | R30, R42 |
| 2c825c9a | router, the 18 default plans | 8201 | R30 |
| 9cfa9918 | newsroom | 8202 | none |
| 2c825c9a | router: `hot-key`, `unlisted`, `all-clocks`, `one-core` | 8203 | R30, R42 |
| 7894c4fb | router, the 18 default plans | 9101 | R30 |
| 7894c4fb | newsroom | 9101 | none |
| 7894c4fb | router, the other plans but `calm` | 9101 | R14, R30, R41, R42 |
| 7894c4fb | router, a custom plan of crashes, losses, pauses and clock steps | 9102 to 9104 | none |
| 94481485 | router: `unlisted` | 9301 | R30 |
| 94481485 | router: `surge` | 9401 | R30 |
| e8f3111a | router: `one-core` | 9501, 7105 | R42, on both |
| e8f3111a, with the change of 4938ff85 | router: `unlisted` | 9302 | R30 |
| ccca6f29, with the change of 9bb7e590 | router: `all-clocks`, `twin` | 9502 | none |
| after ccca6f29, with work in progress | router: `half`, `half-nat` | 9503 | R30, R41 |
| 87d9cfca | newsroom | 9601 | T18 |
| 338c7f5d | router, the 18 default plans | 9701 | R30; R8 and R26, by the checker's fault |
| 9f1fb9af | newsroom | 9702 | none |
| 338c7f5d | router: `unlisted`, `hot-key`, `all-clocks` | 9703 | R30 |
| 338c7f5d | router: `quota` and `freeze-at-write` alone, with the checker mended | 9704 | none |
| ecfcc2d8 | router, the 18 default plans | 10101 | R30; R38, R42, R45 and R60, while the machine stalled |
| ecfcc2d8 | newsroom | 10102 | none |
| ecfcc2d8 | router: `two-cores`, `hostile`, `surge`, `hot-key` | 10103 | R30 |
| bd784813, or soon after | newsroom | 10201 | none |
| e2cf4db8 | router: `unlisted` | 10400 | R30 |
| 460ea61b | router, the 18 default plans | 10401 | R30 |
| 6748fa95 | newsroom | 10402 | none |
| 6748fa95 | router: `mail`, `manners`, `full-disk` | 10403 | none |
| 1e7b7c09 | router, the 18 default plans | 11101 | R30 |
| 1e7b7c09 | newsroom | 11102 | none |
| 1e7b7c09 | router, the other plans but `one-core` | 11103 to 11106 | R30, R41 |
| 6c279b24 | newsroom | 11202 | T17, T18 |
| 6c279b24 | router: `unlisted` | 11203 | R30 |
| ab9db456 | router, the 18 default plans | 11301 | R30, R45 |
| ab9db456 | newsroom | 11302 | T17 |
| 8c9aa13d | router: `surge`, `dead-bootstrap`, `mail` | 11306 | R30 |
| 8c9aa13d | newsroom: `hostile`, and `load2` for 90 s | 11304 | none |
| 99ea1419 | router, the 18 default plans | 12100 | R8, R30 |
| 99ea1419 | newsroom | 12101 | none |
| 99ea1419 | router: eleven other plans, all but `calm`, `long-cut` and `hot-key` | 12102 | R30, R41; R42 but for the judge's margin (45.8 s) |
| 99ea1419 | router: `hot-key`, `one-core` | 12103 | R42 |
| 99ea1419, with logging | router: `surge`, three times to trace R45 | 11301 | none; R45 twice, with a failed request injected |
| before a10c4a19, with its cures | newsroom: `load3` | 11202 | T17 |
| 7c9ed3b5 | router, the 18 default plans | 12300 | R14, R30, R45 |
| 7c9ed3b5 | newsroom | 12301 | none |
| 7c9ed3b5 | router: `unlisted` | 12302 | R30 |
| 8909c2be | router, the 20 default plans | 27011 | R13, R14, R30, R42, R45, R53; R8 as a stated limit; R59 by the checker's fault |
| 76b6124d | newsroom: three stories, to try the port | 31001 | T19; T57 by the checker's fault |
| 76b6124d | newsroom: `roster`, stopped for lack of CPU after 17 claims | 31002 | none |
| b0698cde | newsroom: `load3`, with two sources | 31003 | none |
| b0698cde | newsroom: 18 stories | 31004 | T19; T38 by the checker's fault |
| b0698cde | newsroom: two stories of `calendar`, one of them cut short | 31005 | T11 |
| 469708a3 | router: eight plans, all with mail hosts | 31101 | R13, R14, R15, R16, R45; R8 and R35 by the checker's fault |
| 469708a3 | newsroom: both loads, and 51 of 77 stories | 31102 | T11, T19 |
| cf72fa38 | router, the 20 default plans | 52101 | R42, R45, R53 |
| cf72fa38 | router: the new `defaults` and `operators` | 52102 | R53; R68 by the checker's fault |
| 8aa87bd4 | newsroom: three new stories, and T57's | 52103 | T33, T57; T65 by the checker's fault |
| 8aa87bd4 | newsroom: both loads, and `hostile` | 52104 | T10 |
| c214c10e, with logging | router: 30 visitors and no fault, to trace R53 | 52105 | none |
| ccc01354 | router, the 22 default plans | 52201 | R13, R41, R42, R45; `dead-bootstrap` and `clocks` were void |
| ccc01354 | router: those two | 52203 | none in `clocks`; `dead-bootstrap` was void again |
| ccc01354 | newsroom, stopped after 11 minutes | 52202 | T17, T33, T57 |
| 1d5a8e4c | slots and drops: a short plan of each, to try them | 1, 2 | R75; R78 by the checker's fault |
| 2a17fa9a | slots: `kills`. drops: `five`, on two cores, which broke off | 81001 | R83 |
| d0ffd619 | slots: `lines`. drops: `chat`, and `five`, which was stopped | 82001 | R75, R83; R88 and R89 by the checker's fault |
| d0ffd619 | router: `storm`, `nat`, `bridges`, `floodfills` | 82001 | none |
| d0ffd619 | newsroom: `hosts`, and `roster`, which was stopped before any story ended | 82001 | T2, T21, T23 |
| d0ffd619 | drops: `sleep` | 82001 | none |
| 6c5c0bdf | router: `operators`, `clocks`, `mail`, `manners`. newsroom: `hostile-of-two` | 82001 | none |
| 635b8825 | slots: `kills`, `lines` | 83001 | none |
| 635b8825 | drops: `two`, `five-apart`, `chat`, `sleep` | 83001 | R83; R79 by the checker's fault. Both in `two` |
| 635b8825 | router: `storm`, `defaults`, `freeze` | 83001 | none |
| 635b8825 | newsroom: `load3`, and three stories | 83001 | T20 |
| a77a9fe6 | every usual plan of the router, and [more](#a77a9fe6-and-96b8e96e-2027-01-08) | 91001 | R45, T17 |
| 96b8e96e | the siege, the newsroom's stories, and one audit | 92001 to 92003 | R44, R45 |
| 42c14851 | [the last check](#42c14851-2027-01-08) | 93001, 93002 | R45, R90 |

## 42c14851, 2027-01-08

This is the last check, on the frozen code. It had 16 cores, and at the end eight, which nothing else used. Plans ran side by side on them, except that the siege had five to itself, and `two-cores` three.
The table gives the mean share of those cores' time that was idle, and that the hypervisor took. Messages that were not confirmed failed explicitly, or lost their connection to a fault.

| commit | plan | seed | what it did | idle, stolen, % | broken |
| --- | --- | --- | --- | --- | --- |
| 42c14851 | bridges `firewall` | 93001 |  | 78, 0 | **incomplete** |
| 42c14851 | drops `chat` | 93001 | 3,904 of 4,686 confirmed | 10, 0 | **R90** |
| 42c14851 | drops `five` | 93001 | 29,018 of 34,124 confirmed | 11, 1 | none |
| 42c14851 | drops `sleep` | 93001 | 4,374 of 4,392 confirmed | 10, 0 | none |
| 42c14851 | drops `two` | 93001 | 17,820 of 19,113 confirmed | 11, 0 | **R90** |
| 42c14851 | newsroom `power` | 93001 | 434 tips, 9 replies, 2 deleted, 11 faults | 6, 1 | none |
| 42c14851 | newsroom `power` | 93002 | 1,417 tips, 11 replies, 119 deleted, 47 faults | 25, 1 | none |
| 42c14851 | newsroom `upgrade` | 93001 | 1 story | 40, 0 | none |
| 42c14851 | powercut `mailboxes` | 93001 | 60,311 confirmed | 9, 1 | none |
| 42c14851 | router `applications` | 93001 | 6,900 of 6,906 confirmed | 20, 1 | none |
| 42c14851 | router `bridged-restarts` | 93001 | 4,126 of 4,716 confirmed, slowest restart 16.7 s | 7, 0 | none |
| 42c14851 | router `bridges` | 93001 | 4,074 of 4,088 confirmed | 6, 1 | none |
| 42c14851 | router `clocks` | 93001 | 3,627 of 4,481 confirmed, slowest restart 9.2 s | 10, 0 | none |
| 42c14851 | router `dead-bootstrap` | 93001 | 3,761 of 3,906 confirmed, slowest restart 13.0 s | 9, 0 | none |
| 42c14851 | router `defaults` | 93001 | 6,476 of 7,269 confirmed, slowest restart 26.6 s | 8, 0 | none |
| 42c14851 | router `floodfills` | 93001 | 5,736 of 6,144 confirmed | 15, 1 | none |
| 42c14851 | router `freeze` | 93001 | 25,699 of 29,646 confirmed | 19, 1 | none |
| 42c14851 | router `full-disk` | 93001 | 4,951 of 5,315 confirmed, slowest restart 8.5 s | 14, 1 | none |
| 42c14851 | router `full-hosts` | 93001 | 4,745 of 5,373 confirmed | 56, 0 | none |
| 42c14851 | router `half` | 93001 | 3,177 of 3,660 confirmed, slowest restart 26.9 s | 8, 0 | none |
| 42c14851 | router `hostile` | 93001 | 7,050 of 7,150 confirmed, slowest restart 5.0 s | 10, 0 | none |
| 42c14851 | router `mail` | 93001 | 7,168 of 7,731 confirmed, slowest restart 8.1 s | 22, 1 | none |
| 42c14851 | router `manners` | 93001 | 3,851 of 4,149 confirmed, slowest restart 7.8 s | 17, 1 | none |
| 42c14851 | router `nat` | 93001 | 4,120 of 4,744 confirmed, slowest restart 26.5 s | 15, 2 | none |
| 42c14851 | router `operators` | 93001 | 4,465 of 4,698 confirmed, slowest restart 13.2 s | 12, 1 | none |
| 42c14851 | router `partitions` | 93001 | 4,505 of 4,907 confirmed | 13, 1 | none |
| 42c14851 | router `pause-all` | 93001 | 5,716 of 5,734 confirmed, slowest restart 10.9 s | 12, 1 | none |
| 42c14851 | router `pause-vm` | 93001 | 2,746 of 3,008 confirmed | 15, 1 | none |
| 42c14851 | router `storm` | 93001 | 4,710 of 5,683 confirmed, slowest restart 8.9 s | 7, 1 | none |
| 42c14851 | router `surge` | 93001 | 9,894 of 10,941 confirmed, slowest restart 26.9 s | 10, 1 | **R45** |
| 42c14851 | router `suspend` | 93001 | 10,591 of 12,797 confirmed | 15, 1 | none |
| 42c14851 | router `two-cores` | 93001 | 11,730 of 12,322 confirmed, slowest restart 34.9 s | 49, 1 | none |
| 42c14851 | siege `siege` | 93001 | 600 confirmed | 42, 4 | none |
| 42c14851 | slots `kills` | 93001 | 3,665 streams opened in faults, the slowest in 1.82 s | 10, 0 | none |
| 42c14851 | slots `lines` | 93001 | 8,189 streams opened in faults, the slowest in 1.94 s | 23, 1 | none |

- **R45**, in `surge`: [60 of 3,144 ordinary messages failed](../bugs/surge-fails-ordinary-messages.md), on eight streams. Seven of those went to mailboxes with hosts.
- **R90**, in drops `two`: [a backlog took 134 s](../bugs/backlog-is-read-slowly.md), where 128 are allowed. All of it came, once and in order.
- **R90**, in drops `chat`, was the checker's fault. Its new rule takes what `/history` prints for late arrivals. By the record, the last message came after 8.6 s, where 20 are allowed.
  **The rule still has this fault at that commit, so `chat` always breaks.** It must skip a run's lines from its `/card` on.
- **The siege kept every rule, but nothing had been mended for it**, so [its failure on shared cores](../bugs/siege-fails-the-honest-user.md) stands too.

In the router's 22 usual plans no message was lost in silence, doubled or reordered (R1 had 160,017 cases). No confirmed mail was lost: R22 had 51,211 cases, and R30 5,182, in 8 plans.
Mail hosts served 11 to 70 s after a restart, with any disk. No plan was repeated, except that `power` also ran for 840 s, with seed 93002, to have more letters.

`firewall` and `full-hosts` began seven minutes before the check's end; *incomplete* means that it cut them short. The suite `bridges` printed:

    conversation: tips confirmed in 5.9, 5.4, 5.7 s
    no-bridge: told after 12.0 s
    waits: UDP p50 86, p99 173 ms of 4423; bridged p50 88, p99 204 ms of 4473; ratio 1.18
    upload: 4389 kbit/s, 159% of iperf3's 2761; messages beside it: p50 304, p99 678 ms of 143

The guides of 179b17f6 were followed again, as described below, and all gave what they say.

**Not run on this commit:** `crowd`, which would be expected to break T17 again; the newsroom's other loads, its rounds and its usual stories; `audit`, `small`, and the controls of the power cuts; and any plan that runs only when named and is not in the table, so R37 and R72.

## a77a9fe6 and 96b8e96e, 2027-01-08

These ran, on eight cores, what had not been run since the checkers were merged. Three other programs were still on those cores when `two-cores` and the suite `bridges` began. The latter then had three to itself.

| commit | plan | seed | what it did | idle, stolen, % | broken |
| --- | --- | --- | --- | --- | --- |
| 96b8e96e | audit `overload_restarts` | 92001 | 4,977 of 5,769 confirmed, slowest restart 6.3 s | 49, 1 | none |
| 96b8e96e | newsroom `calendar` | 92001 | 5 stories | 15, 1 | none |
| 96b8e96e | newsroom `desks` | 92001 | 21 stories | 29, 3 | none |
| 96b8e96e | newsroom `hostile` | 92001 | 8 stories | 10, 1 | none |
| 96b8e96e | newsroom `hosts` | 92001 | 23 stories | 10, 8 | none |
| 96b8e96e | newsroom `roster` | 92001 | 18 stories | 36, 1 | none |
| 96b8e96e | siege `siege` | 92001 | 529 confirmed | 14, 10 | **R44, R45** |
| 96b8e96e | siege `siege` | 92002 | 210 confirmed, under half of the attacks | 15, 1 | none |
| 96b8e96e | siege `siege` | 92003 | 300 confirmed, under half of the attacks | 28, 1 | none |
| a77a9fe6 | bridges `firewall` | 91001 |  | 74, 2 | none |
| a77a9fe6 | drops `five` | 91001 | 28,605 of 33,597 confirmed | 10, 1 | none |
| a77a9fe6 | newsroom `crowd` | 91001 | 588 tips, 12 replies, 29 deleted, 14 faults | 38, 5 | **T17** |
| a77a9fe6 | newsroom `pages` | 91001 | 7 stories | 18, 11 | none |
| a77a9fe6 | newsroom `power` | 91001 | 536 tips, 7 replies, 18 deleted, 9 faults | 13, 1 | none |
| a77a9fe6 | newsroom `upgrade` | 91001 | 1 story | 14, 1 | none |
| a77a9fe6 | powercut `mailboxes` | 91001 | 77,450 confirmed | 8, 1 | none |
| a77a9fe6 | router `applications` | 91001 | 6,630 of 6,642 confirmed | 33, 1 | none |
| a77a9fe6 | router `bridged-restarts` | 91001 | 5,338 of 5,598 confirmed, slowest restart 16.1 s | 21, 1 | none |
| a77a9fe6 | router `bridges` | 91001 | 4,462 of 4,467 confirmed | 13, 1 | none |
| a77a9fe6 | router `clocks` | 91001 | 4,026 of 4,728 confirmed, slowest restart 9.8 s | 11, 0 | none |
| a77a9fe6 | router `dead-bootstrap` | 91001 | 3,754 of 3,825 confirmed, slowest restart 12.8 s | 20, 1 | none |
| a77a9fe6 | router `defaults` | 91001 | 7,582 of 8,473 confirmed, slowest restart 27.1 s | 11, 1 | none |
| a77a9fe6 | router `floodfills` | 91001 | 4,934 of 5,544 confirmed | 14, 1 | none |
| a77a9fe6 | router `freeze` | 91001 | 24,062 of 27,048 confirmed | 11, 1 | none |
| a77a9fe6 | router `full-disk` | 91001 | 5,022 of 5,421 confirmed, slowest restart 7.8 s | 10, 2 | none |
| a77a9fe6 | router `full-hosts` | 91001 | 8,082 of 8,578 confirmed | 16, 1 | none |
| a77a9fe6 | router `half` | 91001 | 4,100 of 4,833 confirmed, slowest restart 26.7 s | 7, 0 | none |
| a77a9fe6 | router `hostile` | 91001 | 7,571 of 7,671 confirmed, slowest restart 4.5 s | 8, 0 | none |
| a77a9fe6 | router `mail` | 91001 | 6,081 of 6,553 confirmed, slowest restart 6.6 s | 29, 1 | none |
| a77a9fe6 | router `manners` | 91001 | 3,727 of 3,942 confirmed, slowest restart 5.9 s | 37, 1 | none |
| a77a9fe6 | router `nat` | 91001 | 5,133 of 6,280 confirmed, slowest restart 26.2 s | 6, 0 | none |
| a77a9fe6 | router `operators` | 91001 | 4,758 of 4,916 confirmed, slowest restart 7.7 s | 10, 2 | none |
| a77a9fe6 | router `partitions` | 91001 | 4,807 of 5,008 confirmed | 12, 1 | none |
| a77a9fe6 | router `pause-all` | 91001 | 6,240 of 6,259 confirmed, slowest restart 18.9 s | 11, 1 | none |
| a77a9fe6 | router `pause-vm` | 91001 | 3,343 of 3,560 confirmed | 12, 2 | none |
| a77a9fe6 | router `storm` | 91001 | 4,556 of 6,004 confirmed, slowest restart 10.6 s | 8, 0 | none |
| a77a9fe6 | router `surge` | 91001 | 10,270 of 11,169 confirmed, slowest restart 21.3 s | 11, 1 | **R45** |
| a77a9fe6 | router `suspend` | 91001 | 10,981 of 13,000 confirmed | 11, 1 | none |
| a77a9fe6 | router `two-cores` | 91001 | 12,363 of 12,901 confirmed, slowest restart 32.5 s | 22, 1 | none |
| a77a9fe6 | siege `siege` | 91001 |  | 61, 0 | **incomplete** |

- **R45**, in `surge`: 51 of 2,675 ordinary messages failed, all on five streams to one mailbox with hosts. 5f18aa95 was written for that.
- **T17**, in `crowd`: after a partition of 20 s, a desk [found no safe way](../bugs/partition-hides-the-lower-half.md) at its last six listings. Nothing was lost.
- **R44 and R45**, in [the siege](../bugs/siege-fails-the-honest-user.md). Its first start had no verdict, because its attacker no longer compiled. Nothing in `./check` compiles it.

Through bridges, with 80 ms and 0.5% loss, eight tips were confirmed in 5.3 to 6.5 s, and no UDP packet left. The p99 was 215 ms beside UDP's 185, which is 1.16 times, and an upload reached 4,106 kbit/s beside iperf3's 2,674. A source without a bridge was told why in 11.8 s.
Drops `five` reached its end for the first time. Its hosts served 32 to 70 s after a restart, and its five backlogs, of 3,861 to 5,338 messages, were read in 74 to 98 s.

**The guides of 179b17f6** (R91) were followed by a script against 96b8e96e: those for an application, a newsroom, a chat room and forum, and a site, without its browser. All gave what they say. So did the application with that release's client library.

### Changes to the harness

| change | read by someone else |
| --- | --- |
| R90 gives the last readings of drops and chats the time limits that they had lost, 128 s and 20 s. Loss is still judged after all has come | yes: as strict as before |
| The plans `full-hosts` (R64) and `upgrade` (T62), and the rows R91 to R97, which no plan checks | yes: it only adds |
| The siege's attacker passes no reader's secret, so that it compiles. The siege also records each message, and two routers' `status` every 5 s | **no** |
| A connection that the harness itself cancels counts as ended by the application (42c14851) | yes, by this check's author: R21 judges every other end as before |

## 635b8825, 2027-01-08

This check is partial. The cores were nearly full, at a machine load of 12 to 110, and at first the hypervisor took a fifth of their time.

| plan | what it did | broken |
| --- | --- | --- |
| slots `kills`, `lines` | 6,827 streams were opened while a slot was out. Each was confirmed, the slowest in 2.1 s | none |
| drops `two` | 33,052 messages were stored, under nine faults of hosts. None failed | R83, R79 |
| drops `five-apart` | 5,276 were stored, under nine faults, and all were read | none |
| drops `chat` | 6,165 were stored and read. 1,133 more were typed into chats, 24 of which were killed or lost their router | none |
| drops `sleep` | 3,793 were stored and read. With `chat`, 15 sleeps had no packet | none |
| newsroom `load3` | 15 tips and 3 replies were confirmed, under 12 faults | T20 |

- **T20**, which is new: [a tip was sent without consent](../bugs/tip-sent-without-consent.md).
- **R83**: three empty hosts [took 152 to 157 s to catch up](../bugs/mail-host-catches-up-slowly.md).
- **R79 called 7,012 messages lost, and they were not.** The plan ends its last reading after two minutes, and both owners were then still being shown about 60 messages a second.
  The network was started again from that run's disks, and a script read on. Every one came, or a resend with its key, once and in order, and nothing that had been acknowledged. The plan now reads until mail stops coming, and has not been run since.
- No rule forbids this: in `sleep`, two calls that overlapped a host's replacement lasted 113 and 143 s, where others took 23 to 46 s.

**Not run on this commit:** drops `five`, which has never reached its end; 19 of the router's 22 usual plans, among them `surge` and `two-cores`, which broke at ccc01354; every plan that runs only when named, but `five-apart`; `load2` and all other stories; `audit`, `bridges`, `siege` and the power cuts.

## 1d5a8e4c to 6c5c0bdf, 2027-01-08

The first checks of slots, invited readers, drops, sleep and chat, whose rows R75 to R89 were written from the documents alone. [The harness itself, and T19, T33, T54 and T57](one-harness-second-reading.md), were judged first.
The cores were mostly full, the machine's load was 35 to 170, and from about the tenth minute of seed 82001 the hypervisor was seen to take 28 to 45% of the cores' time. So few plans ran, and **their times say little**.

- **R75**, in the trial: the socket refused every invitation, as a mistyped drop. 1c3560e8 mended it.
- **R75**, in `lines`: [12 of 3,486 new streams took up to 6.9 s](../bugs/failover-is-slow-on-full-cores.md). In `kills`, on two cores of its own, the slowest of 2,932 took 1.8 s.
- **R83**, in `five` and `chat`: [hosts took minutes to catch up](../bugs/mail-host-catches-up-slowly.md), 3 to 24 streams in 100 failed, and [live drops were called `not_found`](../bugs/live-drop-called-not-found.md).
- **T2, T21 and T23**: [`tip send` ran out of memory](../bugs/tip-runs-out-of-heap.md). The new claims of T19, T33 and T57 were kept.

In `chat`, all 8,570 messages that were stored through the socket were read, once and in order. **`five` has no verdict on loss**, since neither run reached its last readings. The second was stopped when its group had been closed for six minutes.
Up to then, each of its 26,781 messages had an outcome in time or lost its connection, and none was doubled or reordered.

The new checkers had five mistakes, and each was mended after the run that showed it. **Their author judged these changes, and nobody else has.**

| mistake | now |
| --- | --- |
| R78 wanted `not_found` from floodfills that had only just started, which [deny nothing](../../docs/protocol/netdb.md) | It wants that from the moment when an offline address gets it |
| A replacement ran `mail-hosts status` once | It repeats that, as the guide says |
| Faults went on two minutes after the last, though a host was still out | R83 still breaks after two minutes, but the next fault waits for four |
| A chat got 20 s to fetch its backlog, so 266 messages were called lost, and two files damaged | It runs until it has been silent for 30 s. Started again from that run's disks, the chat fetched all 268 in 11 s, in order |
| R88 wanted status 0 of a chat that had begun during a fault, and truly said what was not yet stored | Only of those that begin after the faults |

## ccc01354, 2027-01-08

From there to d44848da the product changed only in [one sentence's condition](../bugs/withheld-reply-called-absent.md), on which no checker has run.
Of the router's 22 plans, 17 kept every rule, four broke one or two, and **`dead-bootstrap` has no verdict**. No message was lost in silence, doubled or reordered (R1 had 125,050 cases), and no confirmed mail was lost (R22 and R30 had 41,445).

- **R41**, in `nat`, which is new: [a mailbox whose hosts were dead blamed congestion](../bugs/dead-hosts-called-congested.md), and answered 56 s after its restart.
- **R42**, in `two-cores`: all eight addresses took [57 to 70 s](../bugs/many-destinations-restart.md).
- **R45**, in `surge`: [1,346 of 3,656 ordinary messages failed](../bugs/surge-fails-ordinary-messages.md).
- **R13**, in `surge` (247 of 3,183) and `bridges` (46 of 890): [messages were refused before any surge or fault](../bugs/refusals-without-a-surge.md). Both plans had kept it at cf72fa38.
- Three runs were void because [`mail-hosts found` failed](../bugs/founding-finds-no-safe-way.md), before any load or fault. The two plans that had no verdict were started once more, with a new seed. No plan that had one was repeated.

R53 was kept, in 980 visits, and so were the new R67 to R70, `defaults` and `bridged-restarts`. That plan also wipes routers whose bootstrap peers are all dead.
The checkers had eight cores, which were mostly saturated, while `./check` ran on the others. The machine's load was up to 195, and 127 on average in the first nine minutes. That is more than cf72fa38 met, so **worse figures do not prove worse code**.
None of the plans that run only when named was run, so R31 and R37 were not checked.

**The newsroom's check is partial.** Both loads ended, and 20 stories: 10 of `hosts`, 9 of `desks` and one of `calendar`. The loads confirmed only 23 tips, 4 replies and no deletion, under 18 faults with 7 lost disks. Nothing was lost.

- **T17**, in `load3`: a desk's last listing, after the faults, found [no safe way](../bugs/partition-hides-the-lower-half.md).
- **T33**, in `old_disk_while_the_other_is_paused`, which is an older story and unchanged, and **T57**: [a tip was sealed on one host's word](../bugs/tip-sealed-on-one-hosts-word.md).

T28, T34 to T38, T40, T47 to T55, T58, T60, T62, T63, T65 and T67 to T69 were not checked. So the mended story of T65 has not run.

## cf72fa38 and 8aa87bd4, 2027-01-08

No run lost, doubled or brought back confirmed mail. None was void or repeated. Causes are matched by symptoms, unless a bug's file says more.

- **R42**, in `two-cores`: one address of eight took [47.1 s](../bugs/many-destinations-restart.md), and the others 30 to 42 s.
- **R45**, in `surge`: [529 of 2,354 ordinary messages failed](../bugs/surge-fails-ordinary-messages.md), 270 by timeout. All but 20 came from the three routers that were never restarted, and they began before the first restart.
- **R53**, in `bridges` (2 of 28 visits), `clocks` (2 of 17) and `defaults` (2 of 60). They were reset short of their end, as when [the end of an upload is refused](../bugs/end-of-upload-refused.md).
  That was cured by 06574791, while these ran. Seed 52105 then had no reset in 431 visits.
- **T10**, once in `load2`: [a reply that was held back was also called absent](../bugs/withheld-reply-called-absent.md). This is new.
- **T33 and T57**, [by design](../bugs/tip-sealed-on-one-hosts-word.md).

Seeds 52101 to 52103 shared eight cores, at a machine load of up to 181, and 110 on average. Ten plans, the stories and a build overlapped for about three minutes. In the plans that ended then, restarts took up to 43.5 s (`half`), and a tenth of the messages after the faults took over 42 s (`nat`).
Seeds 52104 and 52105 shared those cores at a load of 13 to 52. The newsroom's loads confirmed 31 tips, 9 replies and 6 deletions, under 18 faults.

### Changes to the rows and the checkers

**T57 had been weakened.** Its words were changed to fit the product, and the story that gives a lone host an old roster stopped giving consent, which is the dangerous case. The author said so, and the trade may be right, but a row may not follow it.
T57 and its claim are restored, except that the claim no longer asks for a certain sentence. A new story gives that consent, and breaks T33. No story had checked the half of the new wording that is about replies: it is now in T64, and was kept.

R67 to R74 and T64 to T69 are new. The plan `operators` checks R67 to R70, and `defaults` has unlisted ends with three cards each (R71). Stories check T64 to T66. **Nothing here checks R72 to R74, or T67 to T69.**

Two new checks were wrong at their first run. **Nobody else has read the new checks, or these mends.**

- R68 sent by a lease set from before the mailbox took another token, which restarts its destination, and rightly got `peer_restarted`. It now looks the address up first, and still tries once.
- T65 looked for the colleague's request in a desk's second listing. It is printed once, in the first.

## The replicated store and bridges, 2027-01-08

The product changed again after 469708a3, in links, guards, hosted mailboxes and the desk, and the sections above have the checks of that. **The check of 469708a3 is partial**: there were 22 minutes on eight cores. No run lost, doubled or brought back confirmed mail in a newsroom or a mailbox with hosts.
Causes are matched by symptoms, and were not traced in the code, unless a bug's file says so.

### The router at 469708a3

The plans were `surge`, `storm`, `nat`, `half`, `clocks`, `dead-bootstrap`, `mail` and `unlisted`, with `--hosts`. **R30 was kept**, in 2,466 cases, as were R22 to R25. The slowest restart took 30.5 s.

- **R13 and R15** in `clocks`, and **R16 and R45** in `surge`: [a mailbox refuses mail while its hosts serve](../bugs/hosted-mailbox-refuses-while-hosts-serve.md). In the surge 1,574 of 2,785 ordinary messages failed, where one in 100 may.
- **R14** in `dead-bootstrap`: a message of 150 kB to a mailbox timed out, 39 s of its wait before the first fault, while four new streams passed. It looks like [a slowed destination](../bugs/false-queues-slow-a-destination.md).
- **R8 and R35** in `mail` were the checker's fault. That plan had never had hosts. The 17 "late" messages were confirmed within 10 s, and the two "dead" routers had not yet been killed.
  The mended judge keeps R8 on the same record. The mend for R35 is in the recorder, and has not been run.

The other default plans ran only at 8909c2be, so R18 to R20, R26 to R29, R55, R59 and R60 were not checked at 469708a3, and nor were bridges. No plan replaces a mail host, or stalls or fills its disk.

### The newsroom at 469708a3

- **T19**, twice: [while one host is down, restarts or a new host leave it closed](../bugs/one-dead-host-stops-reading.md).
- **T11**: [a source is told that nothing is stored while the hosts keep their tip](../bugs/held-tip-called-gone.md).

The cores were saturated, so **the loads were light**: 18 confirmed tips, 4 replies and no confirmed deletion between them, under 17 faults, with 7 lost disks. That is far from thousands of letters.
These stories ended: all 8 of `hostile`, 18 of 19 of `hosts`, 17 of 18 of `roster`, 7 of 20 of `desks`, and 1 of 5 of `calendar`. `pages` was not started.
So T28, T40, T42, T47 to T53, T55 and T60 to T63 were not checked, and T27 and T29 to T32 only in part.

These have not yet run to their end on the store at any commit, so their port is unproved: the seven of `pages`; `a_removed_host_runs_on`; `mail_and_rosters_expire` and the two on retention; and nine of `desks`, the new `a_source_waits_before_calling` among them.
[The second checker](newsroom-rounds.md) was ported too, but only its self-test has run.

### The newsroom under a crowd

These were run by the author of that day's cures, and each before the last of them, which stops a fetch from doubling a letter. **Replies and deletions are still few**: a desk sends one at a time, and proofs of work filled the four cores.

| part | seed | confirmed tips | replies | deleted letters | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| `crowd` | 43001 | | | | 13 | Stopped unjudged: the new crowd did not restart a router that had found no safe way |
| `crowd` | 43002 | 482 | 4 | 3 | 14, two at once | **T7 and T17 broken.** Nothing lost |
| `power` | 43004 | 992 | 7 | 0 | 13 cuts | Kept |
| `crowd` | 43006 | 784 | 11 | 19 | 9, one at once | **T17 broken.** Nothing lost |
| `power`, the control | 43009 | 202 | 5 | 0 | 1 cut | Lost mail, as it must |

- **T17.** In both runs, which had partitions, one desk said to the end that there is no safe way. That looks like [an open bug](../bugs/partition-hides-the-lower-half.md), and was not traced.
- **T7** was the crowd's fault. Each of the six tips followed a refusal, after which it began a session without reading, as no command does. That was mended. The crowd was also halved before seed 43006, to leave the desks more time.

All 20 stories of `desks` (43005), the 7 of `pages` (43008), the 5 of `calendar` and `a_removed_host_runs_on` (43003) were kept. So every story has now ended on the store. [T19 broke once more](../bugs/one-dead-host-stops-reading.md), and was mended.

### The router at 8909c2be

This was before mailboxes had hosts, so R30 broke in seven plans. The machine was overloaded: samples showed a quarter to a half of its CPU time stolen, and the checker stalled for up to 18 s in a plan.

- **R13, R14 and R53** [behind bridges](../bugs/bridged-messages-time-out.md), in both plans.
- **R14** in `floodfills`: [125 streams waited while newer ones passed](../bugs/streams-wait-while-newer-pass.md). In `storm`, one message of 150 kB timed out.
- **R42** in `two-cores`: seven of eight addresses took over 45 s, and [up to 69 s](../bugs/many-destinations-restart.md).
- **R45** in `surge`: 736 of 2,825 ordinary messages failed, at all four routers that were never restarted. It looks like [pacing](../bugs/one-lookup-paces-a-surge.md).
- **R59** was the checker's fault: it did not count `::1` as loopback. The mend has not been run.

### Changes to the checkers

[The README](promise-checkers.md#what-has-changed-since-557cbaf4) lists them. Two ask less of the product than before, because the store gives those things up: T19's receipt, and T54 with two hosts.
T57's first claim knew only one of two true reasons for a refusal. On seed 31004 a story looked under T38 for a tip that had been refused, and it now has a confirmed one to lose.
Some stories ran twice on the store, on different commits and seeds, and none was repeated to make it pass. **Nobody else has yet read these changes.**

## 7c9ed3b5, 2027-01-06

These came after the last change to the product. No run was void or repeated. They broke three rows, and every failed message was reported to its sender. Causes are **matched by symptoms, and were not traced**.

- **R30**, in eight plans: [a mailbox has one copy](../bugs/mailbox-one-copy.md).
- **R45**, in `surge`: 145 of 2,146 ordinary messages were refused with `no_capacity`. That is nearly 7 in 100, twice the share of seed 11301. Most refusals were at two of the three routers that retry restarted addresses, which fits [retries that crowd out other streams](../bugs/retries-crowd-out-new-streams.md).
  One of the two also had lookups time out 13 s into the surge, which fits [the other bug](../bugs/one-lookup-paces-a-surge.md).
- **R14**, twice. A long message timed out while short ones got through, and its sender's other long messages were slow too. That looks like [a transfer that congestion overtook](../bugs/transfers-overtaken-by-congestion.md).
  In `floodfills` it had 150 KB, and was accepted while the floodfills were paused. The sender's short messages moved again 23 s before it failed, and its long ones only in the last 2 s.
  In `dead-bootstrap` it had 20 KB, and was accepted **38 s before the first fault, on lines with no limit**, which that bug's entry does not describe. In 48 s its router had 20 KB of long messages confirmed, and the other two had 530 and 1,060 KB.
  The machine's load was 140 to 180 then. Why the rate stayed low is not known, so this may be another bug.

The slowest restart took 31.8 s in `two-cores`, and 17.8 s in any other plan. The newsroom's loads were thin: 22 tips, 4 replies and 2 deletions were confirmed, under 15 faults. [Power cuts](#power-cuts) lost nothing, and both controls failed as they must.
The two checkers ran at once, on seven cores and five, at a machine load of up to 199, and 87 on average. The router's checker never stalled for over 2.7 s.

**Not run:** `isolated`, `half-nat` and `one-core`, which would be expected to break R41 and R42 again, `hot-key` (R37), `all-clocks`, `crowd`, `suspend-all`, `long-cut`, `long-partition`, `narrow`, `twin`, `mtu`, `calm`, and `verify/newsroom/run`.

## 99ea1419, 2027-01-06

Every broken row was a known bug, matched by its symptoms. The machine's load was up to 200.

- **R8**, in `pause-vm`: four messages were [handed over late](../bugs/paused-machine-keeps-wrong-time.md), after their senders had been told `unknown`.
- **R30**, in seven plans: [a mailbox has one copy](../bugs/mailbox-one-copy.md).
- **R41**: restarts took 82 s in `isolated` and 121 s in `half-nat`, [with no route at all](../bugs/no-route-at-all.md).
- **R42**, in `one-core`: [58.2 s](../bugs/many-destinations-restart.md).

A separate load of 51,097 messages, under kills, pauses, cuts and crashes of applications, had no loss, duplicate, wrong order, false outcome or stale lookup. Another script found that [a quiet stream's answers could time out](../bugs/quiet-stream-after-an-outage.md), which the checker misses.

## 1e7b7c09 to 8c9aa13d, 2027-01-06

The last whole checks, seeds 11301 and 11302, were of ab9db456. Neither was void. They broke three rows:

- **R30**, in seven plans, after a mailbox was given an old or empty disk. [It has one copy](../bugs/mailbox-one-copy.md).
- **R45**, in `surge`: 88 of 2,799 ordinary messages failed, where one in 100 may. Every failure was explicit. One router sent 84 of them, on seven streams whose first failed message was sent in the surge's first 26 s. Two of those streams timed out, and five had `no_capacity`.
  It was later put down to two open bugs: [pacing after one lookup has timed out](../bugs/one-lookup-paces-a-surge.md), which is new since 1e7b7c09, and [retries that crowd out other streams](../bugs/retries-crowd-out-new-streams.md), which is not.
- **T17**, in `load3`: after a partition of 20 s, [a desk found no safe way](../bugs/partition-stops-a-desk.md) at all of its last seven calls.

The slowest restart took 34.8 s in `two-cores`, and 13.5 s in any other plan. The newsroom's loads confirmed 26 tips, 10 replies and 4 deletions, under 19 faults.
Beside them, [`verify/newsroom/run`](newsroom-rounds.md) kept every rule with three hosts and seed 11303, in 34 tips and 15 replies under 13 faults of hosts. Six of its 27 rules had no case. [Power cuts](#power-cuts) lost nothing.
These ran at once, on eight, ten and five cores, at a machine load of up to 217, and 129 on average.

The earlier runs broke R30 too, and these:

- **T17**, on seed 11202, by the same bug. It is new since 1e7b7c09. With one partition and no other fault, five of eight desks were refused afterwards, and none of eight desks of 1e7b7c09 beside them.
- **T18**, once, on seed 11202: [a `tip send` was still trying after 300 s](../bugs/send-outlasts-its-limit.md). Its cause was found by reading, and six more sources under a partition did not show it. Seed 11302 kept the row, but nothing was mended.
- **R41**, at 1e7b7c09. A restart took 80 s in `isolated`, and 117 s in `half-nat`. That looks like [the want of any route](../bugs/no-route-at-all.md), and was not traced.

Seeds 11101 to 11203 had eight cores, which they shared with other small networks, at a load of up to 135. At 1e7b7c09 the slowest restart of the default plans took 26.7 s. In `hot-key` all 1,440 lookups were answered, and the eight busiest floodfills served 21% of the requests.
The newsroom's loads were thin on seed 11102: 20 tips, 7 replies and no deletion, under 19 faults. On seed 11202 they confirmed 30, 8 and 4, under 19.
At 1e7b7c09, separate scripts broke R8, R11 and R26, by three bugs that no plan provokes. All are fixed: [acknowledgements on a full disk](../bugs/acks-on-a-full-disk.md), [a reply's id](../bugs/reply-changes-the-id.md) and [a late batch](../bugs/late-batch-outlives-an-error.md).

**Not run** on ab9db456 or later: `isolated` and `half-nat`, which would be expected to break R41 again, `hot-key` (R37), `unlisted`, `all-clocks`, `crowd`, `suspend-all`, `long-cut`, `long-partition`, `narrow`, `twin`, `mtu`, `calm`, and `verify/newsroom/run --scripted`. `one-core`, which has broken R42, was run on none of these commits.

**Changes to the product since.** After ab9db456 the router changed in [how subnets share a floodfill's checks](../bugs/one-subnet-spends-all-checks.md), and the newsroom in [a host's start](../bugs/starting-host-misses-a-roster.md). 8c9aa13d has both, and **neither checker was run whole on it**. Its short runs broke only R30, and eight power cuts of its hosts lost none of 14 tips. Its `surge` kept R45, but nothing was mended for that, so both results stand.

## ecfcc2d8 to 6748fa95, 2027-01-06

No run was void. The last checks, seeds 10400 to 10403, broke one row:

- **R30**, in six plans, after a mailbox was given an old or empty disk. Confirmed mail was gone, or mail was shown or stored again. [It has one copy](../bugs/mailbox-one-copy.md).

The slowest restart took 40.3 s in `two-cores`, and 12.5 s in any other plan.
The newsroom's loads confirmed 33 tips, 14 replies and 14 deletions, under 20 faults. One `publish` among their 353 commands [found no safe way](../bugs/needless-refusals.md), after 67 s. That breaks no rule, and was not traced.
Seed 10400 had three cores, which it shared. Seed 10401 had ten, at a machine load of 10 to 63. Seeds 10402 and 10403 overlapped, on 23 cores and seven of those, at a load of 8 to 134.

Seed 10101 broke R30 too, and four more rows. All eight plans that were then running recorded a stall of the checker itself, for about 55 s at once and 68 to 97 s in all. Nobody had injected it, and **its cause is not known**. The load was 110 just after.
The ten later plans stalled for under 1 s each, and broke only R30. Because of the stall, three plans were run once more on the same commit, with seed 10103. Both results stand.

| row | seed 10101 | the stall | seed 10103 |
| --- | --- | --- | --- |
| R38, in `hostile` | one restart took 84.7 s | about 62 s of that | at most 2.6 s |
| R60, in `hostile` | six silences; those printed lasted 65 to 86 s | those printed span it | kept |
| R42, in `surge` | up to 87.4 s | about 63 s of that | at most 10.9 s |
| R45, in `surge` | 160 of 5,007 ordinary messages failed | it fell in the surge, but the failures were not traced one by one | kept |
| R42, in `two-cores` | up to 121.8 s | about 73 s of that | at most 32.7 s |

The first four are put down to the stall. The last **leaves about 49 s**, so it may also be [the open bug](../bugs/many-destinations-restart.md).
In `hot-key` all 1,440 lookups were answered, and the eight busiest floodfills served 21% of the requests. Seeds 10101 to 10103 had eight cores, and the newsroom's shared them with other tests.

The newsroom's loads confirmed 38 tips, 8 replies and 15 deletions under 17 faults with seed 10102, and 26, 5 and 4 under 18 with seed 10201.
Seed 10201 was run before the cures of e2cf4db8, by their author, and five of its commands found no safe way. Since 53c94306 the checker gives sources and desks [every relay's card](../bugs/card-cannot-be-spared.md), so it no longer tries a short list. It has also gained three stories.

At ecfcc2d8, separate scripts broke R22, R23, R26, R29 and R38, by six bugs that no plan provokes. All are fixed: [a damaged index](../bugs/damaged-index-erases-mailbox-mail.md), [a damaged letter](../bugs/damaged-mailbox-comes-back.md), [a spoilt restore](../bugs/reader-spoils-a-restore.md),
[keys](../bugs/full-disk-cannot-expire-keys.md) and [short mail](../bugs/full-disk-cannot-delete-short-mail.md) on a full disk, and [a slow line](../bugs/slow-line-has-no-time.md).
Runs with the checker's network altered to have [narrow relays](../bugs/transfers-overtaken-by-congestion.md#on-narrow-relays) broke R13, R14 and R53, [also after the cure for reset visits](../bugs/shorter-frame-resets-visit.md). They are not in the table above, and the default plans do not show those bugs.

**Not run** on 460ea61b or later: `one-core`, `isolated` and `half-nat`, which would be expected to break R42 and R41 again, `hot-key` (R37), `unlisted`, `all-clocks`, `crowd`, `suspend-all`, `long-cut`, `long-partition`, `narrow`, `twin`, `mtu`, `calm`, and the power cuts (R31, T55).

**Changes to the product since.** After 460ea61b the router changed only in [a mailbox's restore](../bugs/same-size-backup-stays-offline.md), which is why seed 10403 was run. The newsroom changed in [the order of tips](../bugs/unconfirmed-tip-shown-last.md), and 6748fa95 has both.
From there to 8713bbc2, nothing under any `src/main` changed.

## 7894c4fb to 9f1fb9af, 2027-01-06

No run was void. The last checks, seeds 9701 to 9703, broke three rows:

- **R30**, in six plans, after a mailbox was given an old or empty disk. [It has one copy](../bugs/mailbox-one-copy.md).
- **R8**, once in `freeze`. The router was right, and [the checker dated a pause too early](../bugs/checker-dates-a-pause-early.md).
- **R26**, once in `manners`. To show that an emptied mailbox has room, the checker sent one message, 8.6 s after a restart, and did not try again. It failed with `peer_restarted`, which was true.
  At 7894c4fb the same message was delivered: this is the stated cost of [never sending a first message again](../bugs/first-message-twice.md). Seed 9704 traced it. The first try failed in the same way, and a second was delivered.

The slowest restart took 30.2 s in `two-cores`, and 12.9 s in any other plan. In `hot-key` all 1,440 lookups were answered, and the eight busiest floodfills served 21% of the requests.
The newsroom's loads confirmed 38 tips, 11 replies and 4 deletions, under 21 faults. Seed 9701 had eight cores, at a machine load of 4 to 77. Seeds 9702 and 9703 overlapped, on 15 and 8 cores, at a load of up to 111.

The earlier runs broke R30 too, and these:

- **R14**, once in `half-nat`, seed 9101. A message timed out while two later streams got through. Only two relays were up for all but its first 14.5 s, in which three of four senders were very slow. **The cause was not established.** Seed 9503 kept the row.
- **R41.** A restart took up to 80 s in `isolated`, and 79 s and 120 s in the two runs of `half-nat`. [There was no route at all](../bugs/no-route-at-all.md).
- **R42**, in all three runs of `one-core`: [50.3 s, 46.1 s and 54.0 s](../bugs/many-destinations-restart.md). The last shared its cores with a build.
- **T18**, once: [a desk command printed a stack trace](../bugs/driver-tidies-temporary-files.md), and then succeeded. That is fixed. The run had three cores, so its loads were thin, and confirmed no deletion.

Seeds 7105 and 9301 to 9503 were run while attacking single cures, in part by people who also changed the product. Their commits are those checked out when each run began. [An attempt to mirror a mailbox](../bugs/mailbox-one-copy.md) has its own runs.
At 7894c4fb, separate scripts broke R1, R2, R6, R10, R12 to R16, R21 to R23, R26 and R36, by [bugs that no plan had shown](../bugs/README.md). Six power cuts of a newsroom's hosts there lost none of 13 confirmed items; the control was not run.

**Not run** on 338c7f5d or later: `one-core`, `isolated` and `half-nat`, which would be expected to break R42 and R41 again, `crowd`, `suspend-all`, `long-cut`, `long-partition`, `narrow`, `twin`, `mtu`, `calm`, and the power cuts (R31, T55).
With the mended checker, `freeze` kept every rule on seed 9701, and so did the fault `quota` alone. `manners` was not run whole again. A second reader found both changes as strict about what is promised.
The lookup that `quota` now makes may itself return the old lease set for 24 s, so R26 can still break falsely.

**Changes to the product since.** After 338c7f5d only the newsroom changed, in `adopt` (87cd8899) and a host's damaged store (078436b0), and 9f1fb9af has both.
From there to ef1a7784, nothing under any `src/main` changed.

## 2c825c9a and 9cfa9918, 2027-01-05

No run was void, and nothing new broke. Both broken rows are open bugs, and neither is the checker's fault.

- **R30**, in seven plans, each time after a mailbox was given an old or empty disk. Confirmed mail was gone, or mail was shown or stored again. [It has one copy](../bugs/mailbox-one-copy.md).
- **R42**, in `one-core`: one restart of eight [took 46.2 s](../bugs/many-destinations-restart.md). The slowest took 33.5 s in `two-cores`, and 12.8 s in any other plan.

The three new bugs of the check before had been fixed, and did not show, in one run each. `all-clocks` kept every rule. In `hot-key` all 1,440 lookups were answered, and the eight busiest floodfills served 22% of the requests.
No newsroom command gave either of T16's false reasons. The seeds were new, so these are not reruns of the cases that broke.

Seeds 8201 and 8202 overlapped, on 8 and 14 cores, and the newsroom's shared its cores with other tests. The machine's load was 13 to 147, and 11 to 57 for seed 8203. That seed's `one-core` had two cores, and its other plans ran at once on six.

**Not run** on these commits: `isolated` and `half-nat`, which broke R41 before and would be expected to again, `crowd`, `suspend-all`, `long-cut`, `long-partition`, `narrow`, `twin`, `mtu`, `calm`, and the power cuts.

**Changes to the product since.** After 2c825c9a only the newsroom changed, in [the permit to catch up](../bugs/catch-up-gives-roster-away.md) and [a lapsed folder's retention](../bugs/old-spare-shortens-retention.md), and 9cfa9918 has both.
From there to 83d2ee26, nothing under any `src/main` changed.

## a873a761 to 102a277f, 2027-01-05

The lists were compared with those of 557cbaf4, and every change to the checkers since 550eb3a8 was read. No row or rule had been weakened. The machine's load was 40 to 165. `calm` was not run.

Every broken row was the product's fault, and none the checker's.

- **R36, R13, R53 and R54**, new: in `all-clocks`, [an address was lost for a minute](../bugs/clocks-go-back.md) after every clock went back, and was wrongly `not_found` for 6 s.
- **R37**, new: in `hot-key`, [eleven cache nodes had all the load](../bugs/few-cache-nodes.md). Every lookup was answered.
- **T16**, new: three of about 2,500 commands [gave up with a false reason](../bugs/slow-router-called-failed.md). No rule looks for that sentence. Two were noticed because a story could not go on.
- **R30**, in the ten runs that gave a mailbox an old or empty disk and showed it. [It has one copy](../bugs/mailbox-one-copy.md).
- **R41.** A restart took 81 s in `isolated`, and up to 121 s in `half-nat`, which left two relays. [There was no route at all](../bugs/no-route-at-all.md) until others came back.
- **R42**, only in `one-core`: [up to 56 s](../bugs/many-destinations-restart.md) at f4a661bc, and 49 s at 102a277f. The slowest in `two-cores` took 38 s and 32 s.

R14, R16, R45 and T17, which broke before, were kept. A row that is kept here can still be broken by [an open bug](../bugs/README.md) that no plan provokes.

## 4e1dd2ff to 15a2d0e4, 2027-01-05

Every broken row was the product's fault. R30 and R41 broke as above.

- **R14.** In `floodfills`, [one message timed out although three later ones got through](../bugs/stream-misses-last-route.md).
- **R16.** In `one-core`, [a mailbox that was taking mail refused its reader](../bugs/mailbox-opens-late.md).
- **R42.** A restart took up to 76 s in `one-core`, and once 56 s in `two-cores`.
- **R45.** In `surge`, 182 of 2,243 ordinary messages failed, and later 193 of 3,198, in [a stall](../bugs/surge-stalls-conversations.md) that lasted for the whole surge.
- **R48.** In `applications`, [garbage took a router to 455 MiB](../bugs/garbage-fills-heap.md). After the cure it peaked at 212 MiB.
- **T17.** [A source was told at every visit to try again](../bugs/source-not-told-of-lost-files.md) for a file that was lost with its one host's disk.

The last two plans of seed 7101 overlapped with the newsroom's checker, and the machine ran out of memory. On seed 7102, `publish` refused to replace both hosts at once, so that story judged nothing.

## Hostile routers and hosts, and a popular address

The first runs of [these plans](promise-checkers.md#hostile-routers-and-hosts-and-a-popular-address), each on four cores of a busy machine. Their author also wrote the cure below. The first four ran before the plans were committed, on 550eb3a8 or soon after.

| plan | seed | result |
| --- | --- | --- |
| router, `hostile` | 8101 | Void. The forger crashed its own routers on an empty cell, and the hostile routers' own drops were counted under R44 |
| router, `hot-key` | 8101 | Void. The checker did not record when its lookups were asked |
| newsroom, `hostile` | 8102 | **T54 kept**, in 40 claims |
| router, `hostile` | 8103 | R60's own rules were kept, but **R13 broke**: [one address was silent for 57 s](../bugs/swallowing-gateways.md), where R60's rule allows 60 |
| router, `hostile`, at `ad0eb235`, with the cure | 8103 | **Every rule kept.** The slowest message took 24 s |
| newsroom, `hostile`, at `b643f8bf`, on three cores | 8105 | **T54 kept**, in 40 claims |
| router, `hot-key` | 8104 | **R37 kept.** All 1,440 lookups were answered, and the eight busiest of 50 floodfills served 35% of the requests |
| its control, with cache nodes taken out | 8104 | R37 broke, as it should: they served 92% |

Nothing was sent to a private address. The bystander got at most 5.7 KB more than the stranger sent, which is within the stated 10 KB. Invented announcements made the floodfill send nothing at all.
The rules on private addresses and amplification, and T54's claims, have had no control with a faulty product.

## Power cuts

Neither check cut a real machine's power. Each shut an ext4 image down without flushing it, and killed the process. The disk never wrote half a block.

| commit | check | cuts | confirmed | lost | doubled or damaged |
| --- | --- | --- | --- | --- | --- |
| 28d972bc | a mailbox (R31), with [`verify/powercut/run`](../../verify/harness/README.md) | 19 | 65,800 | 0 | 0 |
| 28d972bc | its control, with syncing disabled | 19 | 29,917 | 28,957 | 0 |
| 7fcf2c88 | a newsroom's hosts (T55), with `verify/powercut/newsroom` | 12 | 17 | 0 | 0 |
| 7fcf2c88 | its control | 2 | 4 | 2 | 0 |
| 1e7b7c09 | a mailbox, by a separate script with a reader that acknowledged, I/O errors and full disks. No control | 14 | 21,395 | 0 | 0 |
| 1e7b7c09 | a newsroom's hosts. No control | 8 | 13 | 0 | 0 |
| ab9db456 | a mailbox, with `verify/powercut/run` | 13 | 31,722 | 0 | 0 |
| 6c279b24 | its control | 4 | 25,454 | 25,422 | 0 |
| ab9db456 | a newsroom's hosts | 12 | 18 | 0 | 0 |
| ab9db456 | its control | 3 | 7 | 4 | 0 |
| 7c9ed3b5 | a mailbox, with `verify/powercut/run` | 9 | 22,616 | 0 | 0 |
| 7c9ed3b5 | its control | 3 | 17,681 | 17,620 | 0 |
| 7c9ed3b5 | a newsroom's hosts | 8 | 14 | 0 | 0 |
| 7c9ed3b5 | its control | 3 | 8 | 5 | 0 |

The mailbox's cuts caught 584 messages on their way at 28d972bc, 412 at ab9db456, and 544 at 7c9ed3b5. Nobody read or acknowledged mail during those.
