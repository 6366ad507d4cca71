# Lists of relays took half of the CPU in an outage

2027-01-08.

## The problem

Routers that shared full cores [did not recover](../bugs/collapse-on-full-cores.md) when a fifth died. [The first cure](lateness.md) worked in the simulator and not on real machines. The simulator charges for packets and cryptography, so it cannot see code that is merely slow.

The guesses were the machines' forwarding, collections, and the scheduler. A count of each kind of thread's CPU [ruled those out](../measurements/forty-thousand-real.md#where-the-cpu-goes-in-the-collapse): routers' own threads took 210 µs for each packet, though they read in batches.
Six thread dumps of each of 700 collapsed routers gave 2,729 stacks of a router's thread at work:

| | share |
| --- | --- |
| merging the lists of relays (`RelaySample.merge`) | 35% |
| checking the router infos in answers | 25% |
| building tunnels, as owner or hop, some of it in merges | 12% |
| sending packets | 3% |

The same day, a profile of 40,000 simulated routers had 49% of its samples in that merge, a minute after they had started.

**The loop.** A lost neighbour or an unanswered question hurries gossip from a round in 20 s to one in 4. A hurried round fetched a group of three lists, where a calm router fetches one in 90 s.
Each list has up to 64 router infos, at 200 µs each, and each caused a merge of all thirty lists. So did every change to the table. That doubled a router's CPU, which made answers late, which kept gossip hurried.

## What was done

| change | its own gain |
| --- | --- |
| A router that has enough to draw from fetches a group every 20 s at most | 111 lists in the minute after a fifth of 2,400 floodfills died, and now under 15 (`FullTableTest`) |
| It merges its changes every 5 s | At most 12 merges in that minute. It was one for each list, and more for the table |
| It remembers 384 checked router infos for 5 minutes, and not 64 for one | Among 270 relays each is checked once. Among 22,000 it gains nothing, and costs about 50 kB |

With all three, membership had about 15% of the stacks of routers on full cores, and the rest of the profile was flat. Small and thin networks, where one list can change the roles, behave as before.

Not done:

- **Merging only the list that changed.** Quotas come from the median of all lists, so any list can change any other's part. It would be a second copy of the rules that keep a liar out.
- **Checking a key's subgroup only when it is dialled.** That is three fifths of a check, but every router info would no longer be known to be valid.
- **Fetching nothing while neighbours are late.** That had been tried, and taken out because the simulator showed little gain. It acts only after the cores have filled.

**Where the code is.** What this entry describes was speed work. It is in commit 3fd9f7bd, and was [left out of the tree](../decisions/sorting-a-refused-change.md) at first. The three changes [came back](doing-less-on-full-cores.md) as part of the cure for the collapse.
