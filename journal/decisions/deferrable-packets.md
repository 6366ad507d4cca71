# Not waking for acks and keepalives

*2027-01-05.*

**The problem.** A router's CPU time [follows its wake-ups](router-cpu-and-memory.md), and the target of 0.45 times `cc99feb`'s was missed at 0.59 to 0.72.
Half of all packets are link acks and keepalives. Simulated, `sim scenarios/everyday.json --routers 1500 --set warmup_s=120 --duration 500 --seed 301`:

| packets a router a second | all | link acks | publications | message data | keepalives | receipts | the rest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| | 58.7 | 21.2 | 9.5 | 8.7 | 7.2 | 5.6 | 6.5 |

## Sending fewer of them

All of these are on paper, and none was built. Together they would barely reach the target of 55.

| option | saves, packets a second | why not |
| --- | --- | --- |
| Keepalives every 5 s | about 3 | `LivenessTest` asks that a dead link is noticed in 4.8 s. |
| Renew all eight replicas every 16 s, in place of four every 8 s | about 4 | One lost round leaves 8 s to repair before every replica lapses, where there are now 16. |
| Ask for a floodfill's reply in every second round | about 2 | A lost round goes unseen. |
| No link ack for a renewal's last hop | about 1.4 | A dead replica no longer causes a NACK. |

Pinned second hops would cut the number of held links, and with it keepalives, without any of these costs. That is the next thing to try.

## Not waking for them

A keepalive or a routine ack only has to be read before the timer that it cancels. So the sender marks it in its first byte, and Linux steers marked packets
to a second socket on the same port (`SO_ATTACH_REUSEPORT_CBPF`), which no selector watches. Each turn begins by emptying that socket. Elsewhere the mark is ignored.

Simulated, `sim scenarios/NAME.json --routers 300 --set warmup_s=90 --duration 120 --seed 302`, with a switch that was not kept. Each cell is turns a second; packets a second; p99 in ms.

| | `everyday` | `real-lines` | `attachments` | `idle` (turns) |
| --- | --- | --- | --- | --- |
| every packet wakes the router | 49; 47.9; 1,341 | 49; 50.4; 1,890 | 142; 210; 9,054 | 10 |
| **marked packets wait** (`6e83361`) | 38; 47.8; 1,347 | 35; 49.9; 1,913 | 125; 209; 9,221 | 7 |
| and a lone packet under 900 bytes is acknowledged at once | 34; 48.7; 1,327 | 32; 50.5; 1,885 | | |
| and any lone packet is | 33; 49.7; 1,344 | 31; 51.2; 1,911 | | |

The last two save the timer of a delayed ack. They were not kept, since they add a rule and packets, and packets miss their target too.

**A wrong first guess.** A first trial read waiting packets with the present time, and saved a third of the turns. Part of that was an error: late acks lengthened the measured round trips, and so the
timers. Now the kernel stamps each packet, and the driver advances the router's clock only to that time before handing it over. That is a danger of its own, since a message read with an old clock
could pass its deadline unnoticed. So a marked packet with a frame is ignored, and `HostileDiallerTest` checks that.

## On real processes: probably a tenth less, but within the noise

`7fbba7c` and `6e83361` ran alternately on an otherwise idle virtual machine of 32 cores. Each run was `verify/audit/cost --routers 80 --minutes 1`, beside
`./hollowmere bench scenarios/everyday.json --seed 7402 --ramp 20 --set warmup_s=60 --duration 70 --routers 120`.

| three runs | before | after |
| --- | --- | --- |
| CPU, ms a second for each router (`cost`) | 15.01, 13.46, 15.71 | 13.02, **16.15**, 12.88 |
| the whole machine's CPU, s, start-up and drivers included | 1,378, 1,298, 1,267 | 1,248, 1,283, 1,259 |
| p99, ms (`bench`) | 1,445, 1,361, 1,378 | 1,395, 1,358, 1,332 |

The medians' ratio is 0.87, but the worst run of all is a new one; in it the machine waited longest for its host's processors (53 s, against 2 to 32). No message failed.
Either way this does not reach the target.
