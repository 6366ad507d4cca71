# One address on several routers

2027-01-08.

## The problem

An address was one thread on one machine: about 8,100 messages a second, and gone with that machine. A second router with the same keys raised the alarm, and the two outranked each other's records.

Promise 1 makes failing over hard. Routers that do not talk cannot know what another has handed over, so a message that has left for one may never be sent to another.
And a record stays fresh for 24 s after its router has died, so no record can say who is alive.

## The design

[The protocol](../../docs/protocol/slots.md) has the rules. Each router signs its own record, with its slot in a byte of the time field that was always zero. Floodfills keep one for each slot, answer with a random one, and name the others.
A sender asks with a session init that has no data, tries more slots each second, and gives the stream to the first that answers.

The test vectors of an address without slots did not change, and it draws no other random number.

## Options that lost

All were rejected on paper.

| option | why not |
| --- | --- |
| One record with everyone's leases, as with Onionbalance | It needs a manager that all talk to, and a prekey that all share. Then one session init opens a stream on each |
| Last writer wins, as with I2P's multihoming | Only one router is found at a time, and promise 3 needs one writer (`TWO_WRITERS` in `slots-freshness.pml`) |
| A blinded key for each slot | Floodfills could not count the slots. But without a configured count a reader looks up eight keys, and an absent one costs all eight of its replicas |
| The count of slots in the record | It has to be configured alike everywhere, and changed everywhere when a machine is added |
| Two session inits at once for every stream | It doubles the cost of a first contact for a healthy site, to save 1 s for the first few streams of each sender after a death |
| Data at once to a slot that was heard a moment ago | A stream that is opened in the first second after the death then fails as `unknown` |
| Data at once if floodfills name no other slot | It saves the round trip for a named slot that is alone. But a sender whose cache is from before the second slot came back would lose its streams, and a rolling restart is just that case. So the record says whether the operator has named a slot |
| A standing session to each slot, whose heartbeat vouches for new streams | Most visitors open a few streams, and would pay for more handshakes, not fewer |

## What the review's sketch had missed

- **Windows, the send queue, the retry budget and admission were kept by address.** Streams that are stuck on a dead slot would have used them up for the live ones. Each slot now has its own.
- **One sender has one cache.** A burst of its streams would all have used the one record that its first lookup found. They take the slots in turn instead, and look up those that they lack.
- **A cache node that holds one slot's record asks for no other.** Forwarding every lookup of a missing slot would send a dead slot's whole crowd to the eight replicas. So a replica pushes all slots or none.

## What load and the fault search found

The first version passed every small test. Real runs had 16 routers on four cores, two slots, and one sender with standing streams, which also opened 50 new ones a second.

| finding | cause | cure |
| --- | --- | --- |
| At 1,500 messages a second, new streams took up to 12.5 s, from 40 s after a pause | Messages for the dead slot filled the sender's memory, and then its socket's 8 MiB | A slot that is silent while another answers is given up after 15 s, or 1 s if memory is short. The slowest then took 1.5 s |
| At 3,000 a second over 2,000 streams, they took up to 10.3 s after a kill (three cores) | Each of a thousand stuck streams searched all routes at every wake. That took the sender's whole thread, and the live slot fell from 2,100 messages a second to 100 | Two streams try for all. The slowest then took 4.0 s, which was still the backlog of the start, and 0.2 s later on |
| 1 of 14 bursts left out one of three slots | One floodfill lacked its record | A lookup for several streams takes both of its answers |
| 9 of 150 seeds of `sim --explore --slots --seed 45000` broke promise 2 | Ending a try that had lost cleared the conflicts of the whole stream | They are kept. `scenarios/regressions/45066.json` |
| A restarted slot got its first probe after up to 72 s | It stayed suspected for 10 s, was tried with its cached record, and a new one was in no cached record for 24 s | A trial every 5 s with a new lookup, and a survey every 8. The simulator had also [left some probes unrecorded](../reviews/changed-tests-slots.md) |

The same load in virtual time showed nothing, since the cost was processor time. The first guess, that the dead slot's datagrams held the tunnels' windows, was not borne out.

Those 150 seeds then passed, with no restart over 25 s.

## Where it stands

Real processes as above, on loopback, one run each. The times are those of all streams that were opened after the fault, in seconds. None failed, and the socket's runs handed no message over twice.

| fault | standing load | new streams | median | slowest |
| --- | --- | --- | --- | --- |
| pause | 1,500 short messages a second on 300 streams | 2,250 | 0.02 | 1.06 |
| kill | 4,000 on 2,000 | 1,000 | 0.13 | 3.42; 7.34 before two streams tried for all |
| pause | 300 of 16 kB on 300 | 1,000 | 0.04 | 1.68 |
| kill | 100 connections that echo 16 kB a second | 480 by SOCKS; 480 by SAM | 0.02 | 2.52; 1.25 |

`verify/harness/run slots` checks the same from clients' records. `kills`, with seed 81001, kept every rule: the slowest of 2,932 streams that were opened during faults took 1.8 s.
**`lines`, with seed 82001, missed the 5 s:** 12 of 3,486 took 5.1 to 6.9 s, just after one slot was cut off, with all cores full. The slowdown had begun 3 s before the cut, and in that second the later messages of open streams took 5.1 s at the median too.
Nothing was changed for it.

## What it costs

Simulated, `sim scenarios/slots.json --routers 200 --set floodfill_share=0.3`, with the first version: first contacts to the address took 1.44 s at the median and 2.95 at p99, against 1.11 and 1.69 to other addresses.
That includes a kill, a pause and a partition. None of 8,416 messages failed, beside 236 that were excused.
