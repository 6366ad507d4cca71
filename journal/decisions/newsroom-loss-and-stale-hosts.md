# Warning of lost mail, and sending through a stale host

2027-01-05

[The rule that people are told only what is known](newsroom-what-is-known.md) left five things open. The options were weighed by reasoning, and only the chosen ones were built.
It has since been [replaced](../bugs/epoch.md).

## Nobody was warned when every copy was lost

In 20,000 simulated stories, readers missed such a letter 10,393 times, and the judge counted that apart. Hosts that all go back to old disks agree with each other.

| option | verdict |
| --- | --- |
| A desk asks for the last letter that it fetched | It was there, and stays, since it proves a loss. It misses any backup that is newer than that letter, and does nothing for sources. |
| Warn when two hosts have restarted since the last check | Sound and simple, but every rolling upgrade would raise it. |
| Each host writes a heartbeat, and reports the gaps | It could name the hours that are missing. It needs a synced write each minute, and clocks that agree. |
| **An epoch, kept in memory, that changes when two restarts overlap** | Chosen. It needs no clock and no write. A shared power cut raises it too, since no host can tell that from a loss. |

A source keeps no state, so each tip's memo now holds the epoch and the id of its files. If all their earlier tips are gone, nothing stored shows that there were any, so they are
always told how many are still stored, and what it means if one is missing.

The first version reported an epoch of 0 until a host had caught up. An empty host then drew its next epoch from 0, and its peer's higher one hid the change; an existing regression story showed that.
The first count of stored tips took a host's silence about files for their absence (seed 121). Seeds 1400, 1606 and 1950 showed that the sentence spoke of lost tips, but not of their replies.

## With two hosts, one down and one restarted, nobody could send

| option | verdict |
| --- | --- |
| A lease: trust a disk whose last heartbeat is under five minutes old | Safe if `publish` waits five minutes before it confirms a removal. It does not cover a power cut overnight. |
| Seal to the root key | It does not depend on the roster, but has no forward secrecy, and needs the offline key to read a tip. |
| Split the key between the journalists and the silent host | The tip is lost if that host never returns. |
| **Mark the tip as provisional, and let no stale host list it** | Chosen. |

That last option had been rejected for two reasons. A removed journalist could list a source's boxes without a credential; those now follow from the phrase alone. And an old roster may lack
readers; that remains, so the source is told and must agree. Without that agreement nothing has changed, and the tests of N14 and P1 keep their outcomes. Holding back *every* letter
that comes to a stale host would need no flag, but a hostile host could then hide new tips by keeping the other stale. Reading still waits, since an old disk would bring back what was erased.

## Seed 715839 sealed a tip to one journalist of four

Two hosts lost their disks, and with them the roster that named a third. They vouched for each other, and a desk then gave them that roster and its own prekeys. So the source heard
from two hosts that were not stale that only one journalist was ready. "Has no prekey" is a statement that something does not exist, and now needs what the others need: an answer from every host, or from one
that has read every log. Remembering the prekeys that a visit has seen would have passed this seed, but not a source who came a moment later.

The cost: while a host is silent, no other has caught up and a journalist is not ready, a tip needs the source's agreement and a reply must wait.

## One hostile host could show an old roster with no warning

It could bring a host with an old disk up to its own old roster, and two answers then counted as a check. Only a host that has caught up is now a second witness. A hostile host that answers alone
can still show any roster that has not expired, after a warning. That is TUF's freeze attack, which only a shorter expiry limits. Refusing to send on one answer would close a newsroom of two hosts whenever one is down.

## Files could expire with no notice

A host ended its daily notice when a desk listed a tip. It cannot watch the downloads instead, since a desk fetches files from one host only, and no host knows which letter they belong to.
A desk now acknowledges its cursor to every host, with the tips whose files it lacks. That costs one round trip a check.

## The search

`lab newsroom --seed 1000001 --seeds 20000`, simulated, **failed one seed, 1007140**. A source had asked for the prekeys of another week, and a hostile host had added some of this week's, so they were not
asked for again and a journalist was left out. A directory is now used only for the week that was asked for (`HostileHostTest`).

The new rule `LOSS` was checked 155,608 times. It was narrowed once, after seed 1606: if all of a source's earlier tips are gone, the count of stored tips is their warning. Counted apart: 1,295 times a reader missed a
letter whose only honest copy was destroyed, 14 times only an unknown host knew better, and in 30 seeds a hostile host had to be removed.

Each cure was taken out again, and seeds were run from 1. The first to fail:

| P1 | P2 | P3 | P4 | P5 | the epoch |
| --- | --- | --- | --- | --- | --- |
| 276 | 16 | 319 | 49 | 21 | 275 |

With S3's attack on real processes, at a load of about 75, four tips took 8 or 9 s and one check 11 s. S2, S4, P2 to P7 and the power cuts were not run again on real processes.

## On the laptop's line

`scripts/laptop-line EXTRA ./hollowmere tip send …` on real processes, as [before](newsroom-hosts-and-pages.md#on-the-laptops-line), on a shared machine of 32 cores.

| commit | load | sent | extra delay | time | of the uplink | memory after 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| `7d5b5f7f` | 30 | a short tip | 25, 25, 100, 100, 250 ms | 6.3, 6.9, 6.8, 6.7, **10.6** s | | |
| `7d5b5f7f` | 35 to 240 | 1 GB, once, as 1,351 MB on the line | 100 ms | 3,101 s | 64% | 133 MB |
| `258b1fdb` | 140 | a short tip | the same | **11.1**, 8.8, **13.4, 10.1, 12.0** s | | |

The desk saved the gigabyte unchanged. A short tip is mostly starting a JVM and Argon2, so it misses its 10 s when the processors are oversubscribed.
