# A busy address that falls behind is kept behind by its senders' retries

    Findings: new
    Status: open
    Test: OverloadedAddressTest
    Found by: a model running 40,000 real routers, at 2f4e8818, and one simulating a crowd of first contacts, at b4609645

**Mended up to twice its capacity** by [granting turns to a crowd](../decisions/granting-turns-to-a-crowd.md), by [making its callers share them](../decisions/callers-share-their-turns.md), and by [a cure in the router's loop](long-turn-invents-a-queue.md). Those entries have the real runs, and why they differed from simulated ones.

[Closing the address until it has read its backlog](../decisions/closing-a-full-address.md) then took five times its capacity from 5% of what it could confirm to 85% or more, and keeps promise 5 and every tunnel at ten times.

It stays open for a thread that becomes ten times too slow at once. In three simulated runs it then confirmed 33 to 59% of what it could, and 0, 221 and 449 of about 145,000 messages timed out.
At five times, 133 did in one run, whose address had only small tunnels. That case has no test.

At bcc6e46f the same two seeds were worse, and why was not traced. 30 s after the onset, thousands of streams gave up together, and the thread read their ENDs in place of its backlog.
**An END now waits while its peer is closed** (`GrantsTest.anEndWaitsUntilItHasCaughtUp`). The peer then keeps that stream until a repeat comes, 5 to 200 s later, or until its probes find it gone.

| ten times, one run each | timed out: bcc6e46f | now | confirmed a second, of about 195: bcc6e46f | now | tunnels lost: bcc6e46f | now |
| --- | --- | --- | --- | --- | --- | --- |
| seed 853 | 1,339 | 135 | 101 | 112 | 17 | 15 |
| seed 855 | 2,570 | 1,079 | 67 | 97 | 6 | 6 |

The checker found no promise broken. What is left is the first 16 s, in which the thread serves about 20 datagrams a second, and otherwise reads what its links' neighbours repeat.

With grants alone, the real squeeze was run three times side by side, at 4e819863, on eight cores each, which reached 97% busy. Each run offered 247,825 messages. The figures of b664abbb are from earlier runs, and were not taken in turn with these.

| | failed | timed out | tunnels lost | offered 40 to 60 s afterwards: failed or over 5 s |
| --- | --- | --- | --- | --- |
| b664abbb, five runs | 6,579 to 58,478 | 2,417 to 12,500 | 5 to 44 | |
| with grants | 19,565; 15,532; 13,101 | 2,590; 1,279; 2,031 | 0; 0; 2 | 47%; 56%; 21% |

So it keeps its tunnels, but no gain in failures is proved, and a prototype had had at most 236 timeouts.
The storm of 1,000 real routers still passes at that commit: on seeds 9851 and 9852 nothing failed, the worst ten seconds had a p99 of 2.8 and 2.7 s, and the slowest restarts took 8.1 and 9.6 s.

What follows is of the code before it.

**How it showed.** In [the second run of 40,000](../measurements/forty-thousand-again.md), each of five hot addresses was offered 2,000 messages and 200 first contacts a second. Three fell behind after about 20 s, before any fault.
1.05 million messages failed in that run, explicitly. Many had been accepted and then timed out, which breaks promise 5. Of 1.7 million calm messages to other addresses, none failed.

## What the real run shows

- **It begins with a shortage of CPU.** A hot router needs 50 to 65% of a core. The hosts of those three machines withheld 34 to 53% of their time, and one router got 28% of a core, later 11%. The address whose host withheld under 7% failed 45 messages.
  An address with only 430 messages a second failed in the same way when its host began to withhold half, and recovered when that ended.
- **It outlasts its cause.** One host withheld at most 13% from 90 to 160 s, and its address stayed behind.
- **The losses are at the gateways.** From 40 to 100 s relays discarded 17,900 datagrams a second over their reservations, and 99.8% of those were for hot addresses. Retries had multiplied the load by four or five. The three routers' own machines dropped next to no packets.
- **The address loses its inbound tunnels.** Before any death, four hot addresses lost 138 inbound tunnels and one outbound, in bursts. Short of CPU, they rebuilt three to five in 10 s. One's lease set fell from sixteen leases to a handful, and lookups of it rose fifteenfold.

## What the simulator shows

- **The test's plan, at 425 first contacts a second,** has no fault. The address confirmed them all at first. Twenty seconds later it confirmed 265 a second, with its thread full, and the p99 was 27 s. Fourteen tunnels were lost with no hop dead.
- **The test itself offers 500.** At `21841209`, seeds 7441 and 7442 timed out 10 and 0 of 15,000 messages, with a median wait of 5 and 8 s, and kept promise 5.
  At `10621445`, seeds 7441 to 7443 timed out 82 to 88, with a median of 13 to 19 s, and each broke it. That came from links that opened for any tunnel's credit, and [is cured](../decisions/long-messages.md#a-regression-that-was-merged).
- **At 1,000 a second,** with the death of a tenth, queues stood at the gateways for up to 7 s, and accepted messages waited 10 to 14 s at the median. Of 58,025, 5,861 were refused and 12 timed out. On a faster core, 1,200 a second had no failure. [The commands](../measurements/the-target.md#the-limits).
- **With 550 messages a second, and a thread that was 30 or 50 times slower for 30 s,** every lost tunnel was ended by its gateway, in `GatewayHop.enqueue`. That address recovered when its speed returned.

## The cause, as far as it is known

1. A gateway must accept all that is within its reservation. When the owner drains less, the gateway calls the tunnel broken. So a slow owner loses the tunnels that it needs. The real run did not record why tunnels were lost, so there this is inferred.
2. Senders then time out, or are told "busy", and send again. The full thread must read those copies too.
3. Only a lower [share](../../docs/protocol/garlic.md#setting-the-share) would keep new streams away. But queues at gateways count as overload only from 2,000 session inits a second, since anyone can fill those queues with noise. A thread that is full at fewer bars nobody. That is by reading.

**Not shown:** a simulated address that stays behind once it has CPU again. Nor whether this is a regression: the first run of 40,000 had no such failure while calm. The simulated collapse is older than [the backoff from dead leases](../decisions/backing-off-from-dead-leases.md), which the real run had.

## Tried, and to try

Counting the gateways' queues from 100 session inits a second was tried on the run of 1,000 a second, with slightly later code. None timed out, 4,449 were refused, and packets fell by a third. But accepted messages still waited 9 to 17 s at the median, and proofs of work filled the only core of nearly every sender.
It would also let noise bar honest senders. It was not kept.

- Let the owner tell its gateways that it is the bottleneck, so that they say "busy" and keep the tunnel. By itself a gateway cannot tell a slow owner from a slow relay, which promise 5 needs it to report.
- Lower the share while the router's own thread is behind. That lag belongs to all of a router's addresses, so the share would show that two of them share a router. Counting only the time that this address's cells take would not.
