# Telling people only what is known

2027-01-05

## The problem

Under one fault at a time the newsroom lost nothing. Under two it said things that were false: "There are no replies yet", "yours was not sent",
"The hosts have erased it too". [The review](../reviews/internal-reviews.md#the-newsroom-under-faults-and-attack) lists them as P1 to P7 and N14. They had one
cause. A reader took any answer as the truth, though a host that has just started cannot know whether its disk is old. Besides that, a stranger or
one hostile host could keep tips from every desk for almost nothing (S2 to S4).

## The rule

A host says in its answers how far it has caught up. Nothing is concluded from stale hosts alone, unless all have answered, and "none", "erased" and
"not sent" need every host. [The protocol](../../docs/protocol/newsroom.md#what-a-reader-or-writer-must-do) has the details. These options were weighed by
reasoning, and only the chosen ones were built.

| question | rejected | chosen |
| --- | --- | --- |
| How many states? | One flag, files included. A host that is copying 5 GB could then vouch for nothing for hours, though its tombstones and roster are complete in seconds. | Three: stale, copying, caught up. |
| When does a host stop being stale? | Only after copying from every other. With one of three down, a rolling restart would close the newsroom. | Also after copying from one that is not stale, since that one has every confirmed tombstone. |
| Can a host recognise its own disk? | By inode or time stamps. A snapshot keeps both, and an intact disk has still missed whatever happened while it was down. | No. |
| A tombstone for an item that is not held | Count "not held" as erased. The item may be on its way from another host. | It is stored, for a proof of work. That also ended the limit of a million free tombstones. |
| A cursor for each host | Read tombstones from the logs alone. One behind a cursor is missed, so a hostile host could replay a deleted tip. | Ask all hosts for the tombstones of whatever not all of them list. |
| Order of fetching | Best proof first. Efforts are random, so half of all junk would overtake an earlier tip that paid the same price. | Oldest first, which starves nothing, and a price that rises with the rate. |
| How long may a check take? | Ten minutes while two hosts are busy, else one (`fbb6909`). A hostile host could give its junk to the honest one, finish early itself, and so leave each check one minute. | A minute, extended by the work that the letters stand for. |
| A wrong clock | Count the host's running time. Every outage would keep mail on disk for that much longer. | The network's time and the machine's must agree. |

**What it costs.** With two hosts, if one is down for good and the other restarts, the newsroom is closed until the administrator removes the dead one.
Before, it carried on with one copy. Everyone is told why, and the host's `status` says what to do. While any host is down, no deletion is confirmed.

**Could sending stay open?** ([It now does](newsroom-loss-and-stale-hosts.md), by the first two options together.) Someone who wrote none of this weighed that afterwards, by reading. An intact disk has every roster that all hosts confirmed, so
a host that has only restarted is as safe as one that was paused, which is believed. But nothing on the host tells that disk from an old one, and a tip is sealed for good.

| option | verdict |
| --- | --- |
| Send after a warning | No. It asks a source to judge what nobody can, and opens N14 and P1 again. |
| Take the tip, and keep it from desks until the host has caught up | No. An old roster may name only readers who have left. And a removed journalist still has the boxes of the sources that they knew, and listing a box needs no credential. |
| Let the operator vouch for the disk, once, with a command on the host | Safe if they are right, and needs no root key. Not built. |
| Three hosts | Safe, and works now. It closes only if all that are up have restarted since the last of them heard from a current one. The guide advises it. |

## On real processes

Real routers and hosts on loopback, on a machine with a load of 40 to 55 on 32 cores. The steps are the reviewers', and so are the figures before. The junk had to be
changed, since empty letters are now malformed: it is the shortest letter that is not, at the price that the host asks.

| | before | now |
| --- | --- | --- |
| S3: a tip, while a stranger opens 4 streams a second and acknowledges nothing | 77 s, 118 s, and two failed | 4, 4, 4, 5 s; a check 4 s |
| the same from six addresses | | 4, 4, 4, 4 s; a check 6 s |
| S4: the stranger's cost for 2,500 letters | 8 core-minutes, at a price that never rose | 10 core-minutes, and the price was then 3 |
| a tip while that went on | | 5 s |
| the desk finds it, with 0.8 s added to each round trip | at the fourth check | at the first, 24 s, behind 2,601 junk letters |
| P1: one host empty, the other paused | "none of the journalists is ready" | "cannot yet tell whether they are up to date"; caught up 8 s after the other woke |
| P2: deleted while one of three was down | "erased", and it came back | "not every host has answered", and it did not |
| P3: two hosts full, one silent | "not sent" | "it may have arrived", after 68 s |
| P4: a host copies 150 MB again | no warning | `status` and `tip replies` warn for the 20 s that it takes |
| P5, P6, P7 | shown | not shown |
| S2: a hostile host offers free tombstones, and lists no letter | the tip was never fetched | none was copied; the tip took 4 s and a check 5 s |
| the same host lists empty pages without end | | the tip is fetched, but the check takes 65 s and warns |
| three sources send files of up to 5 MB while hosts are killed ten times | | all 45 tips had two receipts, and arrived once and intact |

A backlog of a few thousand letters is cheap still, and costs a desk 24 s. The price is meant for the larger one that would outlast the retention: by
arithmetic, one core sustains about 1.2 letters a second and a thousand cores about 43, against the 110 that a desk fetched.

The first version gave up on a host that did not hand over an item that it had listed. A stranger could have caused that at every check by deleting their own
junk, and so have held each check to one page. This was found by reading, and `JunkTest` has it.

## On the laptop's line

As [before](newsroom-hosts-and-pages.md#on-the-laptops-line), with `scripts/laptop-line EXTRA ./hollowmere tip send …`, on real processes.

| sent | extra delay | time | of the uplink | memory after 10 s |
| --- | --- | --- | --- | --- |
| a short tip | 25 ms | 7.1, 5.4, 5.5, 5.6, 6.2 s | | |
| a short tip | 250 ms | 9.7, 8.6, 8.6 s | | |
| 300 MB, once, as 406 MB on the line | 100 ms | 945 s | 64% | 118 MB |

Not tried: a whole gigabyte on that line, and a real power cut of a host.
