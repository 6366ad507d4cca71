# The last check of the promises after `bac96f4a`

    Findings: K83

*2027-01-09, by a model that wrote none of the fixes.* It ran 68 of [the harness's](../../verify/harness/README.md) 83 plans, each once and with a new seed. No rule or plan was changed. [Earlier checks](promise-checks.md) have their own file.

**It is partial, and it is not of one commit.** Fixes landed while it ran, so it began with the plans that those touch least, and that had gone longest without a run. A row says nothing of later commits.
**Nothing here ran after aad158ec.** Three more fixes to hosts and mail followed it, 5001fb4d, 1789d1f4 and 0f996d0f, and one to a damaged spool, c3459d0f. Most runs had fuller cores than the three quarters that were intended.

## The plans

Plans ran side by side. *Load* gives the mean share of their cores' time that was busy, and then the share of ten-second spans in which over 95% was. The hypervisor took 3% or less.
Messages that were not confirmed failed explicitly, or lost their connection. In order, the commits are f14d457b, 9d5ed2ad, 067b5c1e, e9cd27a4 and aad158ec.

| plan | commit | seed | cores | load, % | what it did | broken |
| --- | --- | --- | --- | --- | --- | --- |
| audit `calm` | 9d5ed2ad | 109029 | 6 | 82, 17 | 24,201 of 27,456 confirmed | none |
| audit `crowd` | f14d457b | 109020 | 4 | 76, 33 | 13,653 of 13,842 confirmed | none |
| audit `overload_restarts` | 9d5ed2ad | 109027 | 6 | 78, 10 | 5,081 of 5,728 confirmed, slowest restart 6.3 s | none |
| audit `overload` | f14d457b | 109019 | 4 | 80, 13 | 6,085 of 6,376 confirmed | **R45** |
| audit `restarts` | f14d457b | 109017 | 4 | 75, 21 | 6,366 of 8,912 confirmed, slowest restart 9.1 s | none |
| audit `starved_early` | 9d5ed2ad | 109026 | 6 | 87, 20 | 9,992 of 10,567 confirmed | **R44** |
| audit `starved` | f14d457b | 109021 | 4 | 69, 32 | 18,299 of 19,098 confirmed | none |
| audit `storm` | 9d5ed2ad | 109028 | 6 | 78, 5 | 10,129 of 12,897 confirmed, slowest restart 10.5 s | none |
| audit `wiped` | f14d457b | 109018 | 4 | 78, 19 | 8,294 of 9,140 confirmed, slowest restart 10.7 s | none |
| bridges `firewall` | f14d457b | 109016 | 4 | 76, 13 |  | none |
| drops `chat` | 067b5c1e | 109047 | 9 | 85, 18 | 3,651 of 3,764 confirmed | none |
| drops `expiry` | aad158ec | 109076 | 9 | 87, 22 | 877 of 1,113 confirmed | none |
| drops `five` | aad158ec | 109070 | 9 | 91, 28 | 23,742 of 25,380 confirmed | none |
| drops `sleep` | e9cd27a4 | 109063 | 9 | 87, 27 | 3,866 of 3,907 confirmed | none |
| drops `two` | 067b5c1e | 109049 | 9 | 89, 23 | 11,647 of 11,853 confirmed | none |
| newsroom `calendar` | aad158ec | 109074 | 9 | 83, 18 | 5 stories | none |
| newsroom `desks` | aad158ec | 109069 | 9 | 90, 31 | 21 stories | none |
| newsroom `hosts` | 067b5c1e | 109048 | 9 | 86, 17 | 23 stories | none |
| newsroom `load2` | aad158ec | 109079 | 9 | 45, 9 | 14 tips, 5 replies, 7 deleted, 3 faults | none |
| newsroom `load3` | e9cd27a4 | 109054 | 9 | 86, 21 | 26 tips, 10 replies, 9 deleted, 14 faults | none |
| newsroom `pages` | aad158ec | 109072 | 9 | 89, 32 | 7 stories | none |
| newsroom `power` | e9cd27a4 | 109065 | 9 | 88, 31 | 527 tips, 8 replies, 10 faults | none |
| newsroom `power`, the control | aad158ec | 109078 | 9 | 85, 31 | 97 tips, 4 replies, 1 faults | **T1, T3, T9, T10, T11, T55** |
| newsroom `roster` | e9cd27a4 | 109055 | 9 | 85, 18 | 18 stories | none |
| newsroom `upgrade` from 179b17f6 | 067b5c1e | 109050 | 9 | 82, 0 | 1 story | none |
| newsroom `upgrade` from bac96f4a | 067b5c1e | 109046 | 9 | 79, 18 | 1 story | none |
| powercut `mailboxes` | e9cd27a4 | 109053 | 9 | 83, 8 | 70,959 confirmed | none |
| powercut `no-sync` | aad158ec | 109075 | 9 | 89, 17 | 43,744 confirmed | **R31** |
| router `all-clocks` | f14d457b | 109001 | 4 | 80, 27 | 6,821 of 6,893 confirmed | none |
| router `applications` | 9d5ed2ad | 109040 | 9 | 80, 12 | 7,299 of 7,375 confirmed | none |
| router `bridged-restarts` | 9d5ed2ad | 109037 | 6 | 89, 47 | 4,589 of 5,026 confirmed, slowest restart 15.6 s | none |
| router `bridges` | 9d5ed2ad | 109036 | 6 | 87, 43 | 4,735 of 4,738 confirmed | none |
| router `calm` | f14d457b | 109023 | 4 | 79, 14 | 23,587 of 23,637 confirmed | none |
| router `clocks` | 9d5ed2ad | 109039 | 6 | 89, 35 | 3,479 of 4,085 confirmed, slowest restart 11.9 s | none |
| router `crowd` | f14d457b | 109010 | 4 | 80, 7 | 16,488 of 16,506 confirmed | none |
| router `dead-bootstrap` | 9d5ed2ad | 109035 | 6 | 88, 32 | 3,333 of 3,492 confirmed, slowest restart 10.7 s | none |
| router `defaults` | 067b5c1e | 109044 | 9 | 80, 8 | 7,240 of 8,344 confirmed, slowest restart 26.5 s | none |
| router `floodfills` | 9d5ed2ad | 109033 | 6 | 83, 22 | 6,093 of 6,494 confirmed | none |
| router `freeze` | 9d5ed2ad | 109041 | 9 | 79, 0 | 28,705 of 29,959 confirmed | none |
| router `full-disk` | e9cd27a4 | 109062 | 9 | 83, 0 | 5,827 of 6,239 confirmed, slowest restart 5.8 s | none |
| router `full-hosts` | aad158ec | 109071 | 9 | 92, 25 | 5,602 of 6,151 confirmed | none |
| router `half-nat` | f14d457b | 109008 | 4 | 68, 6 | 5,074 of 6,064 confirmed, slowest restart 84.2 s | **R41** |
| router `half` | 067b5c1e | 109042 | 9 | 77, 3 | 2,821 of 3,615 confirmed, slowest restart 26.5 s | none |
| router `hostile` | 067b5c1e | 109043 | 9 | 78, 0 | 7,030 of 7,268 confirmed, slowest restart 4.0 s | none |
| router `hot-key` | f14d457b | 109022 | 4 | 68, 16 | 3,132 of 3,132 confirmed | none |
| router `isolated` | f14d457b | 109007 | 4 | 66, 7 | 4,571 of 5,289 confirmed, slowest restart 82.1 s | **R41** |
| router `long-cut` | f14d457b | 109003 | 4 | 68, 20 | 4,774 of 6,444 confirmed | none |
| router `long-partition` | f14d457b | 109011 | 4 | 76, 17 | 4,090 of 6,291 confirmed | none |
| router `mail` | e9cd27a4 | 109057 | 9 | 85, 35 | 6,075 of 6,668 confirmed, slowest restart 6.7 s | none |
| router `manners` | e9cd27a4 | 109061 | 9 | 86, 12 | 3,310 of 3,629 confirmed, slowest restart 7.1 s | none |
| router `mtu` | f14d457b | 109005 | 4 | 64, 0 | 5,181 of 5,259 confirmed, slowest restart 7.0 s | none |
| router `narrow` | f14d457b | 109009 | 4 | 74, 12 | 3,829 of 4,197 confirmed | none |
| router `nat` | 9d5ed2ad | 109038 | 6 | 87, 24 | 5,255 of 6,416 confirmed, slowest restart 27.6 s | none |
| router `one-core` | aad158ec | 109081 | 9 | 54, 15 | 8,172 of 8,499 confirmed, slowest restart 51.3 s | **R42** |
| router `operators` | e9cd27a4 | 109060 | 9 | 84, 14 | 4,253 of 4,412 confirmed, slowest restart 7.2 s | none |
| router `partitions` | 9d5ed2ad | 109034 | 6 | 85, 28 | 4,447 of 4,838 confirmed | none |
| router `pause-all` | 9d5ed2ad | 109032 | 6 | 81, 16 | 5,736 of 5,744 confirmed, slowest restart 13.8 s | none |
| router `pause-vm` | 9d5ed2ad | 109030 | 6 | 79, 6 | 2,803 of 3,080 confirmed | none |
| router `slow-hosts` | aad158ec | 109077 | 9 | 72, 14 | 3,266 of 3,516 confirmed | none |
| router `storm` | e9cd27a4 | 109056 | 9 | 87, 22 | 5,756 of 7,781 confirmed, slowest restart 10.9 s | none |
| router `surge` | e9cd27a4 | 109064 | 9 | 86, 26 | 9,787 of 12,269 confirmed, slowest restart 34.0 s | **R45** |
| router `suspend-all` | f14d457b | 109006 | 4 | 66, 5 | 8,390 of 8,975 confirmed | none |
| router `suspend` | 9d5ed2ad | 109031 | 6 | 77, 7 | 9,185 of 10,640 confirmed | none |
| router `twin` | f14d457b | 109004 | 4 | 67, 0 | 5,326 of 5,400 confirmed | none |
| router `two-cores` | e9cd27a4 | 109066 | 9 | 93, 35 | 7,928 of 8,331 confirmed, slowest restart 39.2 s | none |
| router `unlisted` | f14d457b | 109012 | 4 | 74, 5 | 5,567 of 6,508 confirmed, slowest restart 26.3 s | none |
| slots `kills` | f14d457b | 109024 | 4 | 82, 27 | 25,660 accepted | none |
| slots `lines` | f14d457b | 109025 | 6 | 78, 15 | 33,847 accepted | none |
| small `public` | f14d457b | 109015 | 4 | 73, 8 | 1,572 of 1,694 confirmed, slowest restart 11.7 s | none |
| small `testnet` | f14d457b | 109014 | 4 | 74, 8 | 1,966 of 2,059 confirmed, slowest restart 8.6 s | none |

## What broke

- **R44**, in `starved_early`, is new: [two builds timed out, and a starved relay refused none](../bugs/starved-relay-answers-builds-late.md).
- **R45**, in `surge`: [308 of 3,064 ordinary messages failed](../bugs/surge-fails-ordinary-messages.md), 305 by timeout. The last two checks had 51 and 60.
- **R45**, in `overload`: [receipts fell for the first 5 s of a surge](../bugs/goodput-falls-as-a-surge-begins.md). Earlier audits saw that rule break, but no open bug had it.
- **R42**, in `one-core`: [two addresses took 46 and 51 s](../bugs/many-destinations-restart.md). Other plans shared its core.
- **R41**, in `isolated` and `half-nat`, as in earlier checks: [there was no route at all](../bugs/no-route-at-all.md). Both faults of `half-nat` left two relays, and the addresses were reached within 10 s of the others' return.
- The controls, with syncing switched off, failed as they must.

But for the controls, no run lost, doubled or reordered anything confirmed. `two-cores` shared its two with other plans.

## Stored data and guides

Scripts outside the harness did these, on real processes.

| what | commit | result |
| --- | --- | --- |
| bac96f4a's mailbox with one copy, hosted mailbox and drop, each with 121 keyed messages, of which 30 were acknowledged. Its chats, private site, group's folder, token and exported keys. The network was upgraded by the guide, but hosts and owners were killed | f14d457b, 067b5c1e | All opened whole, and resends were confirmed and not shown. The first run failed one check by the script's mistake: it awaited other words than the replaced host's "Switch it off" |
| 179b17f6's mailbox, and its newsroom with two hosts and three desks. The upgrade had kills and full disks | 067b5c1e | All opened whole. The plan `upgrade`, above, has both releases' newsrooms too |
| The blocks of bac96f4a's guides to a newsroom, the chat, an application, a chat room and forum, a site (without its browser), a private site, and a site on several machines | 067b5c1e | All gave what they say. So did the application with that release's client library |
| Its guides to mail hosts (`status`, `replace` and `revoke`) and to a sleeping device | 067b5c1e | They work |
| Its other newsroom commands: `page`, `renew`, a removal, `backup`, `restore`, `recover`, `replace-host`, `invite` and `fetch`. A router and a tip through a testnet's bridge | aad158ec | They work. The script first broke off twice by its own mistakes: it gave `recover` one passphrase, and looked for the fetched roster in the wrong folder |
| Its guide to starting a network, from the tarball, in twelve namespaces. Then one more relay, without systemd | aad158ec | They work. Right after the relay's `status` first said ready, its metrics, which are sampled every 5 s, still said 0. They were not read again |

## Not run

- router: `short`
- slots: `short`
- drops: `short`, `five-apart`
- audit: `short`
- newsroom: `hostile`, `short`, `hostile-of-two`, `crowd`, `rounds2`, `rounds3`, `scripted2`, `scripted3`
- siege: `siege`
- cost: `everyday`

`./check` runs the plans `short`. [The lists of promises](../../verify/promises) mark over 30 rows that no plan checks, among them R73, R74 and T67 to T69.

Of the guides: anything with the .deb or systemd, a browser on a screen, the daily notice, a seizure, `accept-loss`, and a bridge behind nginx or obfs4 by the old words. The suite `bridges` has those two by today's.
