# Granting turns to a crowd

2027-01-10. All figures are simulated, each from one run, unless they are marked otherwise.

[A later decision](callers-share-their-turns.md) replaced the waiver, and changed the thresholds.

**The problem.** [An address whose thread is full stayed behind](../bugs/hot-addresses-fall-behind.md). It has 5,000 open streams that each send a message every 3 s, so no window slows them. Its gateways must accept their reservations,
fill up, and end the tunnels. Senders guess from delay, and repeat what is only queued. The party that is full never says so.

```sh
./hollowmere sim scenarios/starved/hot-squeeze.json --crypto stand-in --seed 11
./hollowmere sim scenarios/starved/hot-overload.json --crypto stand-in --seed 21 --set events.1.factor=8.25    # 1.65 is its capacity
```

**The decision.** The owner says that it is full, in three places, and each stops one kind of excess. [The protocol](../../docs/protocol/streams.md#a-full-thread) has the numbers.

| to | it says | so that |
| --- | --- | --- |
| its gateways | a waiver | they refuse the excess and keep the tunnel. They pass the word on, so a sender neither repeats nor accepts more |
| an open stream | a pause, and later a grant | messages wait unaccepted at their senders |
| a newcomer | a lower share, with no price | it is refused at its own router in 9 s, having sent nothing and paid nothing |

Its guards also get credit for only 0.3 s of the thread's work, and a real router that stays behind reads for only 20 ms in a turn.

It follows a prototype by a model that reviewed b664abbb, and differs from that in five ways: the waiver is an onion, the gateway passes it on, the share has no price, the credit is limited, and no memory is borrowed from transfers.

**It narrows promise 5.** Under a waiver a gateway refuses datagrams that the reservation covered, and counts them as above it, so the checker of cells does not see them. Before, it accepted them until it was full, and then ended the tunnel and refused everything.
Only the owner can ask for it, and each refusal is NACKed. [The promise](../../docs/promises.md#5-overload-is-refused-not-dropped) states it among its assumptions.

## What was measured

`hot-squeeze`, seed 11. The thread can take 825 messages a second from 30 to 60 s, and is offered 1,950. Of 282,069:

| | confirmed a second, 40 to 60 s | timed out | refused or ended | tunnels lost | median under 1 s again from |
| --- | --- | --- | --- | --- | --- |
| b664abbb | 254 | 9,325 | 32,877 | 36 | not by 150 s |
| the prototype | 555 | 0 | 8,624 | 0 | 130 s, and for a moment at 110 |
| this, before the thresholds for a waiver were raised | 886 | 0 | 29,709 | 0 | 70 s |
| this, on seed 51, of 287,093 | 867 | 0 | 32,200 | 0 | 70 s |

`hot-overload`, where the thread stays slow. Goodput is from 30 to 60 s after the onset, and about 145,000 are offered. The reviewer's figures are of seed 1.

| offered, over capacity | goodput over capacity | timed out | tunnels lost | b664abbb, by the reviewer | the prototype, likewise |
| --- | --- | --- | --- | --- | --- |
| 2, seed 31 | 96% | 1 | 0 | 28%; 18,314 | 113%; 1 |
| 5, seed 21, before those thresholds were raised | 79% | 482 | 0 | 11%; 14,417 | 61%; 1,381 |
| 10, seed 32 | 21% | 4,333 | 0 | 10%; 21,008 | 22%; 7,541 |

The checker found promise 5 kept at two and five times, and **broken at ten**.

With 130 routers for 150 s, on seeds 61 and 62, nothing failed before or after. These runs also have the other cures of that day.

| | p99, ms: before | after | packets a router and second: before | after |
| --- | --- | --- | --- | --- |
| `everyday` | 1,370; 1,229 | 1,326; 1,255 | 54.9; 57.3 | 54.1; 57.6 |
| `outage` | 1,501; 1,362 | 1,510; 1,386 | 163; 168 | 161; 169 |

## The options that lost

- **Letting the barred wait 35 s and pay,** as the prototype did. It fails under a third as many in a short squeeze, since the excess is served late. But the address is then slow for over a minute afterwards, and every newcomer searches for a stamp.
  A refusal within 9 s, with the outcome `not_delivered`, leaves the choice to the application. That is the trade that was made.
- **A price once the share has been at its least for 45 s,** so that a flood which poses as a crowd leaves the honest a way in. At five times the capacity the whole crowd then paid: session inits rose from 15 to 130 a second, and the effort to 28 bits, which nobody can afford.
  1,160 messages timed out. Without it, and with the two changes below, 482 did. So there is a price only if session inits ignore the share.
- **No waiver,** with gateways that report an undrained reservation and let the owner decide. That needs no new signal, but a gateway would refuse reserved datagrams without the owner's consent. It was not built.
- **Appointments in place of grants,** so that an ACK names the time of the next message and no second datagram is needed. They cannot be taken back when the capacity changes, which is the case in hand. It was not built.

## Wrong guesses

- The credit was first limited only once the thread was full. By then 8,000 cells were on their way, which is ten seconds of a slow thread. It is now limited whenever there is a crowd.
- The thread's use first counted only while the address's cells were a third of the packets. When a thread falls behind at once, it reads almost no cells for three to six seconds, probably because its links repeat what is in the socket. So the waiver lapsed when it was most needed. It now counts for 10 s.
  Those seconds are still lost: 40 to 100 datagrams are read in each, of the 800 that the thread could take.

No change but the price was measured by itself. The reading quota was measured only in the prototype, on real processes, where it took the goodput in the squeeze from 295 to 930 a second.

## What is left

- **At ten times its capacity the address still collapses.** Nearly all of the timeouts are of messages that were offered in the ten seconds after the onset. But the goodput also stays low for the rest of the run, and why was not traced.
- **Real runs on quiet cores [still time messages out](../bugs/hot-addresses-fall-behind.md).** The first ones could not tell. They were made on a machine whose cores were full of other work, where the address was not calm before the squeeze. In 30 s without a squeeze, this and b664abbb then confirmed about as many: 41,454 and 42,928 of 46,909.
- Hedged copies and repeats after "busy" still take nothing from the retry budget. They only stop while the peer is known to be behind.
- A thread that several addresses fill together, none with a third of the packets, is not covered.
