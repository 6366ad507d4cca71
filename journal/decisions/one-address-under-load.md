# One address under load

2027-01-08.

**The problem.** One router confirmed 8,100 short messages a second over 3,000 streams, at 87 µs of its thread for each. The target is 20,000, and 5,000 first contacts a second.

## The profile

`lab busy streams`, with a testnet of ten on three cores of a full machine, under async-profiler. There the same build takes from 85 to 130 µs from one round to the next, so only shares of the process's samples are given.

| | before | what was done |
| --- | --- | --- |
| Choosing a route for a receipt | 12%, and 31% while tunnels reported queues | It compared 16 tunnels with 3 leases against each of about 17 used routes, four times over. Now only routes that are in use or have failed are looked at, and the search stops when nothing can be cheaper. The choice is the same |
| Collection | 21% | The young generation grows only at a full collection, so a busy router kept an idle one's 2 MB for two minutes. One is now forced when the heap has doubled |
| A `write` for each message | 5% | Lines that end within the first 2 KB of a write share it |
| Hashing the lease again for each datagram | 2% | The route has the hash |
| Writing its own address as text for each message, by accident | 1.4% | Removed |

Afterwards choosing a route is 4%, and collection still 14%. The changes were not timed one by one, since the noise is larger than each.
Cards of 128 bytes, to shorten the collector's scan, showed nothing (98 and 128 µs against 99 and 85).

What is left is flat. Of the process: reading packets 23%, handing over 14%, making receipts 14%, collection 14%, reading `ack` lines 12%, cells and packets out 8%, writing lines 5%.

## The roofline

By arithmetic, from [the ciphers' costs](busy-relay.md). Three such messages share a cell, which takes four passes of a cipher; eight receipts share one; and each has its own seal and mask. That is about 4 µs.
The kernel has half a packet and two lines to move, about 3 µs in batches. So no code could pass about 140,000 a second on one thread, and ciphers and kernel are indeed only a sixth of the profile.
The rest is Java walking some sixty objects of a stream that has left the cache, and three JSON lines. A first contact's key agreements take 200 µs with the optimising compiler, so three workers allow 15,000 a second.

## Results

Real processes: a testnet of 24 on a machine of 32 cores of its own, in three runs, alternating with the other version. Messages have 200 bytes and go round 3,000 streams, with 1,500 under way, or 3,000 for four slots.
One router's rate was measured by a reviewer's program, which does what `lab busy streams` does. The rest are from `lab busy streams` and `lab busy contacts`, with twelve senders.

| | `179b17f6` | now | now, `testnet up --fast` |
| --- | --- | --- | --- |
| one router, messages a second | 7,644; 7,554; 8,068 | **11,048; 12,869; 16,793** | 6,078\*; 35,114; 32,622 |
| µs of its thread for each | 102; 108; 100 | 77; 66; 50 | 82\*; 27; 29 |
| four slots, messages a second | | **45,238**; 50,752; 52,748 | 99,044; 117,001; 118,178 |
| 5,000 first contacts a second, for 6 or 7 s: p99 | unfinished after 20 s | **10.0; 13.7; 10.3 s**, and none lost | 8.6 s\*; 16 ms; 14 ms |
| 100,000 streams opened, a second | | 2,223; 2,205; 2,784 | 2,594\*; 2,102; 2,662 |
| resident once each has answered, MiB | | 620; 623; 609 | 661; 779; 636 |

\* The machine's host was short of CPU in that run: its cores waited 868 s, against under 7 s in the others.
The last column's runs alternated with three more of the middle one, which gave 4,617 (as starved), 13,573 and 17,937. Both are the second of two rounds; the first gave 26,812 and 30,733 with `--fast`.

So **with a testnet's usual options both of one router's targets are missed**, and that of four slots is met narrowly in two runs of three. All three are met with the optimising compiler.
Any router but a client now gets that by itself if its `--up-kbit` is 300,000 or more, as relays did. A testnet's routers have 200,000, and a hundred must fit one machine, so there it takes `--fast`.

The middle column was measured with a young generation of up to 64 MB. That was a mistake as a common option, since it made `tip`, whose whole heap is 48 MB, run out of memory. It is 16 MB again, except with the optimising compiler.
3,000 streams never take it beyond 16. For 100,000, two earlier runs with 16 had 651 and 665 MiB resident; the rates were not measured again.

Why filling a table of 100,000 is slower than first contacts that close again, with the thread half idle, was not found. The full collections while the heap grows are the suspect.

Simulated, `sim scenarios/four-slots.json --crypto stand-in` confirmed all of 919,069 messages, at 50,000 a second once under way, with a p99 of 1,648 ms after its first 8 s.

### Turning the compiler on later

All these lost on paper. [Another way was found later](compiler-on-demand.md), and has the figures for the options that ship.

| option | why not |
| --- | --- |
| Counters in the quick compiler's code, and the other after a million calls | [It cost every quiet router 12%](router-cpu-and-memory.md) |
| Forbid it by a directive, and lift that under load | A method that was once refused is never offered again |
| Set the flag through the JVM's white-box interface | That is for the JVM's own tests, and needs a class on the boot path |
| Start again when busy | It ends every stream, just when there are most |

## Why twelve senders were refused, and four were not

A review saw 557 of 6,000 first contacts refused at 1,000 a second from twelve senders, on six cores, and did not record the reason. On three cores, `179b17f6` refused 102 and 395, all with `peer_full`.
The first guess was the limit of 4,040 streams. It was wrong: in the second run the receiver had at most 1,914 in the first 30 s.

Those failures came up to 37 s after the message, which is the 35 s that a barred stream has to pay. The rest is by reading. Twelve cold JVMs and twelve sets of tunnels fill the cores. The receiver's turns are late, so its pacer of that time sent a fraction of its line, and its ACKs queued.
It takes that for overload, and lowers its published share. A barred stream may pay instead, but that takes a third of a second, and each sender had hundreds. Four senders take less CPU, and have a third of the windows, so their excess waits at home:
on three cores they had none barred, and 210 refused by their own backlog of 256, with `no_capacity`. The pacer is mended and the backlog is gone. The same twelve now lose none, on three cores or on 32.

## The tail of a crowd

Simulated, seed 21, with `--set warmup_s=92`, and `crowd` at 400 routers and `strangers` at 1,000, each with its full rate to the one address. The runs after the change used `--crypto stand-in`, and have other changes to streams in them too.

| p99 over the floor | before | now |
| --- | --- | --- |
| `crowd`, 20 s | 1.47 | **1.44** |
| `crowd`, its own 120 s | not run | 0.83 |
| `strangers`, 20 s | 2.58 | **2.48** |

**The whole tail is the onset.** Of `crowd`'s 2,126 messages over 1.15 times the floor, all but 14 were sent in the first 4.5 s. The first session inits arrive at 0.6 s, a gateway reports a queue at 0.8,
large tunnels serve at 1.2, are published at 1.4, and can be looked up at 1.7. So no message of the first half second can be in time, and in a run of 20 s those alone are 1%.

Two things were mended: the two small tunnels stayed in the lease set until all sixteen large ones were built, and a sender whose lookup came too early asked again only after another NACK.
Together they cut the late messages from 2,126 to 1,641 on the same code; on the later code there are 1,861. In `strangers` no gain was shown. It has 14,489, which would be 2.6% of its own 60 s, so it misses there too.
Its backlog drains slowly, since the address takes 10,500 messages a second and is offered 9,000.

What is left to try: session inits for the full gateways queue in their senders' own outbound tunnels, and hold up the lookup and the retry. And a gateway could name the new leases in its NACK, which would save the lookup.

**Where the code is.** What this entry gained after bac96f4a describes commit 3fd9f7bd, whose speed work was [left out of the tree](../decisions/sorting-a-refused-change.md).
