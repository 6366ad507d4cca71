# In a surge of newcomers, more than one ordinary message in a hundred fails

    Findings: K31
    Status: open
    Test: SurgeTest.norOnLinesOfHalfTheRate (expected to fail), verify/harness/run router surge

R45 is broken on real processes. Every failure is explicit, and the five promises hold. One run each:

| | ordinary messages that failed | of those, timed out |
| --- | --- | --- |
| [the one controller](../decisions/one-controller.md) as first merged, seed 31101 | 546 of 2,373 | 297 |
| with stricter admission, seed 5, and the surge cut to 60 s | 115 of 1,884 | 4 |
| and the two changes below, seed 11. Two networks shared four cores, and seemed short of CPU at the onset | 431 of 2,395 | 0 |
| the other of those two, with an allowance of 2,500 for conversations | 723 of 2,657 | 0 |

In the third, 233 were `peer_full` from mailboxes, and 197 were `no_capacity`.

**What the routers' counts show.**

- Before the surge, the lines are already over half full, since mail now goes to three hosts. In the surge most are 80 to 95% full.
- The queue that holds an ordinary sender back is mostly at its own uplink. Its router relays too, and its own tunnels are sure of only two slots in nine: 55 kB/s, of which ordinary traffic needs about 25. The newcomers' publications, lookups and transfers take the rest.
- Retries for four restarted addresses took 95% of one sender's window, since every first contact with a peer that had just started was urgent. They now have a window of their own.
- Transfers that were 20 s old went on as conversations, and took up to half of their bytes. They now take only what they need to be in time.
- Each newcomer's first two messages of 32 KiB still count as conversations.

A copy of the plan in virtual time, without restarts, floodfills' work or real mailboxes, failed at most 11 messages in 2,500, and none with the first row's code. So it shows nothing, and was not kept.

**To try next.** Give a relay's own tunnels a slot of its best-effort class. Admit no transfer for some seconds after congestion was widespread: reports are noisy, so among seventy newcomers some always see a good moment.

**[Later checks](../reviews/promise-checks.md)** ran this plan among six others on six saturated cores. At cf72fa38 (seed 52101), 529 of 2,354 failed, 270 by timeout.
At ccc01354 (seed 52201), with the stricter admission, **1,346 of 3,656** did: 679 with `no_capacity`, 337 by timeout, 306 with `peer_full` and 24 with `stream_closed`. That run was [failing before the surge](refusals-without-a-surge.md).

## Traced, and mostly cured

[The decision](../decisions/conversations-before-transfers.md) has the causes, and `SurgeTest` the plan in virtual time. The first thing to try above gained nothing. These are real processes, each seed once:

| code | cores for each network | seeds | R45 | slowest restart, s |
| --- | --- | --- | --- | --- |
| before | 4 | 61001 | **34 of 2,724** | 15 |
| a first draft | 1.5 | 61010, 61011 | **33 of 2,412**; kept | 20; 23 |
| transfers keep pace with short messages | 2 | 61020 to 61023 | kept; kept; **41 of 2,617**; kept | 21; **48**; 31; 30 |
| and short messages earn pages. The surge was cut to 60 s | 2 | 61021, 61022 | kept; kept | 25; 22 |
| and first writes are combined | 2, on a host that was taking about a third of them | 61030, 61031 | kept; kept | **46**; 34 |

The old code was not run on so few cores that day, so the rows do not compare well. One stream of 30 messages is enough to break R45.

- 61010 also ended with 597 confirmed messages unread, which breaks R22 and R4. Pages were still arriving, half a minute apart. The next row's change is the cure.
- **The restart of 48 s breaks promise 4.** It was a mailbox with an empty disk. That run had no trace, but in the next row's, such a mailbox sent each of its first writes as a request of its own, since none had been answered yet. They now share one.
  It also opens nine streams at once, and reads the same two pages of 12 kB from all three hosts. That is left.
  **It was no cure:** one took 45.7 s in the last row, which the judge's margin for its own stalls let pass. A plain address beside it took 25 s. Whether the new windows add to these times is not known.

## After the changes to transfers

Real processes, with [those changes](../decisions/a-transfers-first-seconds.md), on two cores for each network. These are all the runs, and each seed was new.

| seed | R45, and its cases | slowest restart, s | |
| --- | --- | --- | --- |
| 74001 | kept, 2,152 | 14 | |
| 74002 | kept, 3,262 | 27 | |
| 74003 | kept, 2,607 | 28 | `./check` shared the cores |
| 74004 | kept, 2,818 | 33 | likewise |
| 74005 | kept, 2,983 | **56.6** | the harness measured no stall of its own |
| 74006 | kept, 2,976 | 19 | |

**Seed 74005 breaks promise 4** (R42), and no other rule was broken. It was a mailbox again, though the code had [the first cure for that](hosted-mailbox-in-a-surge.md#a-restart-with-an-empty-disk).
The plain address on the same router had a message after 9 s. It was also the only one of the six runs in which messages failed with `mailbox_unavailable`, 55 of them. It was not traced, so the changes to transfers are not ruled out.

## R45 still breaks

| real processes | failed | slowest restart, s |
| --- | --- | --- |
| ca6302b1, seed 33001, on three cores that tests shared | **420 of 3,209** | 28.6 |
| f52090fb, seed 33002, on three cores of its own | **56 of 2,815** | 31.3 |
| 331d3759, seed 33005, on four cores of its own | **133 of 2,813** | 25.9 |
| e9cd27a4, seed 109064, on nine cores that other plans shared | **308 of 3,064** | 34.0 |
| with [one admission](../decisions/one-admission.md), seed 71006, on four cores of a full machine | **144 of 2,295** | 23.5 |

No other rule broke. In the second, the two streams that were traced were bursts of 30 to mailboxes. Plain addresses took 1 to 7 s in the median, and mailboxes mostly 10 to 35.
A stream's batches go to the hosts one at a time, and each 12 kB took 12 to over 27 s, so the third missed its deadline. The ends' lines were about 90% full.

The crowd had about 140 kB/s of long messages accepted in its first 20 s, half of which timed out, and few after 40 s. One of the two streams began at 75 s. So what then fills the lines is probably
the upkeep of seventy more destinations, and retries for the restarted ones.

**Tried:** in its first 30 s, a destination has only one long message under way. In virtual time, on lines of 900 or 1,000 kbit/s, four seeds:

| | median, s | 90th percentile, s | failed |
| --- | --- | --- | --- |
| without | 11, 14, 12, 10 | 33, 36, 28, 26 | 0, 31, 0, 2 |
| with | 5, 7, 7, 10 | 18, 25, 20, 26 | 0, 0, 1, 4 |

It helps, but is no cure, and would slow the start of every upload in a quiet network. It was not kept. The new test's 99th percentile is 48 s with the crowd, and 8 s without.

**To try next.** That rule only until a first receipt. A mailbox that sends one copy, which its host passes on.

## The crowd is held to what it has got

[The second day of one admission](../decisions/one-admission.md#the-surge) has the cause and the cure. These are all the runs on real processes, on four cores of a busy machine.

| code | seed | R45 | slowest restart, s |
| --- | --- | --- | --- |
| before | 81001 | **181 of 2,711** | 28.8 |
| the peer's window alone, and the surge cut to 70 s | 81001 | kept | 16.7 |
| a draft of the cure | 81002 | kept | 17.2 |
| as it landed, but for a stricter trial | 81003 | kept | 17.6 |

**It stays open, since the margin is thin.** In the worst ten seconds, a tenth of the messages to mailboxes still waited over 40 s. In 81003 over 100 failed, nearly all of them so near a restart of one end that the rule does not count them.

- The crowd's trials come together, 25 s after it was first held back, and still catch up as conversations. The worst half minute follows them.
- Before any surge, 30 kB/s of chat makes the ends send 105 kB/s, and the three mail hosts as much again. Several relays are then full already.

**To try next.** Find what the hosts send. Spreading the trials at random [has been tried, and lost](../decisions/one-admission.md#the-surge-1). That entry also shows that most of the wait comes from the newcomers' builds.

At 9711b705, seed 84101 kept every row, on five cores. Nothing had been changed for it.

So did seed 184101 at c1c7459d, on three. The p99 of all its messages was 23 s, and 71 of 11,458 timed out, which no rule counted against it.
