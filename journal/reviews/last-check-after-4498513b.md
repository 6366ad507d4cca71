# The last check of the promises after `4498513b`

*2027-01-10, by a model that wrote none of the product.* Each plan ran once on a commit, with a new seed. [The lists of promises](../../verify/promises) gained R113 to R121 and T80 to T83, for the network file, the page, shares and the libraries.

**No run lost, doubled, reordered or altered anything confirmed.** `browse` had [a small leak](../bugs/sites-count-each-others-requests.md), which is mended, and the siege [counted dropped cells again](../bugs/siege-fails-the-honest-user.md).

**It is partial, and it is not of one commit.** A plan takes six minutes on average, and about one core. So all 86 and the reviews' 55 scripts need about 650 core-minutes, or three hours of five cores, and changes landed meanwhile.
*Load* gives the mean share of the cores' time that was busy, and then the share of five-second spans in which over 95% was. That was mostly above the three quarters that were intended. Messages that were not confirmed failed explicitly, or lost their connection.

## At b4609645

| plan | seed | load, % | what it did | broken |
| --- | --- | --- | --- | --- |
| bridges `firewall` | 741305 | 87, 39 |  | none |
| drops `lying-host` | 741301 | 76, 26 | 9,987 of 11,608 confirmed | none |
| newsroom `crowd` | 741306 | 89, 45 | 460 of 693 tips, 12 faults | none |
| newsroom `hostile-of-two` | 741017 | 89, 41 | 6 stories | none |
| newsroom `hostile` | 741012 | 81, 42 | 8 stories | **T18** |
| newsroom `pages` | 741018 | 88, 41 | 7 stories | none |
| newsroom `rounds2` | 741304 | 85, 39 | 21 of 31 tips, 14 faults | none |
| newsroom `rounds3` | 741502 | 81, 39 | 20 of 32 tips, 12 faults | none |
| newsroom `scripted2` | 741501 | 71, 29 | 4 of 10 tips, 7 faults | none |
| newsroom `scripted3` | 741303 | 71, 16 | 5 of 10 tips, 9 faults | none |
| powercut `mailboxes` | 741503 | 90, 54 | 55,967 confirmed | none |
| router `all-clocks` | 741019 | 90, 43 | 6,098 of 6,123 confirmed | none |
| router `bridged-restarts` | 741020 | 89, 42 | 3,927 of 4,417 confirmed, slowest restart 20.3 s | none |
| router `bridges` | 741016 | 88, 37 | 3,972 of 3,984 confirmed | none |
| router `clocks` | 741015 | 78, 2 | 4,048 of 4,741 confirmed, slowest restart 7.1 s | none |
| router `full-disk` | 741013 | 95, 60 | 4,692 of 5,021 confirmed, slowest restart 11.5 s | none |
| router `full-hosts` | 741004 | 85, 47 | 6,554 of 7,287 confirmed | **R64** |
| router `long-and-lossy` | 741203 | 90, 45 | 3,375 of 3,382 confirmed | none |
| router `long-messages` | 741202 | 91, 49 | 2,254 of 2,451 confirmed, slowest restart 10.5 s | none |
| router `slow-hosts` | 741504 | 91, 59 | 2,924 of 3,184 confirmed | none |
| router `surge` | 741011 | 80, 41 | 10,143 of 11,545 confirmed, slowest restart 23.1 s | none |
| siege `siege` | 741014 | 68, 1 |  | **R44** |
| `web/check faults` | none | 74, 25 |  | none |

- **R44** is the open bug. All 600 messages and 120 visits of the honest user succeeded.
- **R64 and T18 were rules that had not followed the changelog.** A message to a hosted mailbox that failed as `unknown` may now be shown, and two were. `status` now exits with 3 while a host catches up, and did so 13 times.
  R64 now allows such a message once and in its place, which is looser, and newly bounds the total at a quarter over the quota. T18 takes that exit status only from `status`, with a sentence about the host, and the same history then kept it. Another model read both changes.
- `lying-host`, `long-messages` and `long-and-lossy` are new. The liar told each of the lab's eleven lies for 20 s, and then all mixed, and no message failed.
- Four starts broke off before any load: three for want of `nft`, and one by a mistake in the new plans.
- 45 of the reviews' scripts ran, and all were clean: all but those on streams, slots and connectors.

Scripts outside the harness did these.

| what | result |
| --- | --- |
| A page in `browse` tried 25 spellings of its own machine's addresses, by `fetch`, WebSocket, WebTransport, STUN, TURN, frames and redirects | Nothing reached the listeners. There was no control without the resolver's rules; `BrowseIT` has one |
| It then fetched 48 files at a time, while two relays were killed, and the site's router twice | 1,198 were right and none wrong. Two failed openly. No profile was left |
| It watched its own connections while another site was opened | **It could count the other's requests** |
| Ten editions of the network file were published among ten relays. Each time one was killed or paused, or came back with an old, cut, empty, foreign or missing file | All had each edition within 12 s, and none went back. Unsigned, older and foreign files were refused. With a foreign one in its folder a router does not start, and blames the good one that it was given |

## At 1645b544

That is one commit after the build of the run of 40,000, and has the changes to lookups and to joining.

| plan | seed | load, % | what it did | broken |
| --- | --- | --- | --- | --- |
| router `dead-bootstrap` | 742007 | 88, 33 | 3,629 of 3,743 confirmed, slowest restart 10.8 s | none |
| router `defaults` | 742002 | 84, 27 | 7,505 of 8,793 confirmed, slowest restart 26.1 s | none |
| router `floodfills` | 742001 | 81, 14 | 5,829 of 6,129 confirmed | none |
| router `half` | 742005 | 91, 48 | 3,351 of 3,545 confirmed, slowest restart 14.1 s | none |
| router `hostile` | 742009 | 73, 39 | 7,385 of 7,508 confirmed, slowest restart 3.3 s | none |
| router `hot-key` | 742011 | 99, 100 | 2,705 of 2,708 confirmed | none |
| router `long-partition` | 742008 | 74, 41 | 3,682 of 5,076 confirmed | none |
| router `nat` | 742006 | 91, 45 | 4,864 of 5,902 confirmed, slowest restart 27.4 s | none |
| router `partitions` | 742004 | 84, 27 | 4,980 of 5,873 confirmed | none |
| router `pause-all` | 742013 | 93, 63 | 5,864 of 5,910 confirmed, slowest restart 7.4 s | none |
| router `storm` | 742003 | 82, 16 | 4,835 of 6,207 confirmed, slowest restart 24.5 s | none |
| router `unlisted` | 742010 | 73, 41 | 5,649 of 6,079 confirmed, slowest restart 11.6 s | none |
| slots `kills` | 742012 | 97, 89 | 30,071 accepted | none |

## At 2cacb21d

That has long messages with parity too. Before they landed, `long-messages` and `long-and-lossy` kept every row on their branch, with seeds 742101 and 742111.

| plan | seed | load, % | what it did | broken |
| --- | --- | --- | --- | --- |
| router `long-messages` | 743002 | 89, 55 | 2,813 of 3,080 confirmed, slowest restart 16.3 s | none |
| router `narrow` | 743003 | 89, 51 | 4,685 of 4,969 confirmed | none |
| router `surge` | 743001 | 88, 44 | 8,834 of 9,762 confirmed, slowest restart 15.9 s | none |

The scripts `parallel-uploads-all-time-out` and `hiccup-fails-uploads-to-slots` were clean.

## Changed tests

These were read, and not run. The rest only gained cases, or moved.

| test | as strict as before? |
| --- | --- |
| `QueueReportsTest`, whose guard is now narrow | Yes. The burst, the time and the assertion are the same, and notices are still ignored |
| `CreditWindowTest`, `HopCreditTest`, `CellPriorityTest`, `FullCoresTest`, `LatenessTest`, `LivenessTest` | Yes. Every bound is kept |
| `PeerAllowanceTest`, `UnlistedOutageTest`, `PartialTableTest`, `PlantedFaultsTest` | Stricter |
| `BenchIT` | Yes for its six checks. The new seventh may have no case |
| `CpuLoadTest`, now in `MachineCountersTest` | Yes, but it no longer reads the list of allowed cores |
| `FullTableTest.aStarvedRouterAsksFewMoreThanAnyOther`, which is newer than b4609645 | **No.** Its turns take 2.2 s for 1.4, which is harder. But it allows 45 s for 30, and counts the peers that were asked where it counted bytes |

## Not run

Every plan that no table names. Among them are all of `audit`, `small` and `cost`, the usual plans of `drops`, and most of the newsroom's stories.
Nor were a lying host beside another fault, a liar among the hosts of a mailbox's address, mirrors, shares, the libraries for Python and Node, or the upgrade.
