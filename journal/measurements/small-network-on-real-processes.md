# A small network on real processes

*Begun on 2027-01-05, at `a412f88`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The question.** With any half of twelve routers dead, even every floodfill, is a restarted destination reached within 45 s, and does at most 1 message in 1,000 fail, 20 times in a row,
with `--testnet` and without?

**The tool.** `bench` has a harness inside its routers, needs `--testnet` and has no mailboxes. The audit had clients, mailboxes and rules, so `audit/small` adds the story to it. The kernel at hand had
no `netem`, so one namespace routes every packet through a TUN device, and a process of ours delays it. That process shares the machine, and when it is short of CPU the routers see a queue.

**The answer is not yet.** All real, on 32 cores that other work shared. Half of each row's rounds are without `--testnet`.

| router | `audit/small` | rounds in which every rule held | unexcused messages that failed | slowest restart, s |
| --- | --- | --- | --- | --- |
| `cc99feb` | `--quick --rounds 2` | 1 of 4 | 1,129 of 2,406 | never |
| `02510ad` | `--quick --rounds 4` | 8 of 8 | 0 of 4,754 | 11.7 |
| `02510ad` | `--rounds 6 --seed 11` | 12 of 12 | 0 of 15,815 | 11.1 |
| `f694cea` | `--rounds 4 --seed 21` | 8 of 8 | 3 of 10,806 | 11.7 |
| `631d58d` | `--rounds 4 --seed 31` | 8 of 8 | 0 of 9,952 | 14.6 |
| `cb5d71a` | `--rounds 20 --seed 101 --jobs 14` | **24 of 40** | **994 of 51,069** | **52.9** |

In the last row the first 14 rounds held, and the machine's load was between 50 and 150 during the rest. No round lost or doubled a message, or had a stale lookup. Three kinds of failure were seen.

1. **A stall looks like a narrow line.** The estimate of the uplink fell from 100 Mbit/s to about one, and recovered within some 10 s. Relays went on refusing builds for bandwidth for about 30 s, which is how long
   `LoadShedder` does. With five relays alive, the restarted router had no tunnel for 45 s: **three rounds broke promise 4**, and senders got `no_capacity`. Ending the refusals as soon as the estimate
   recovers was tried, in four quick rounds each way with up to 2.7 s of delay added around the kill. Neither side broke the promise, and more failed with the change (428 against 112), so it was not kept.
2. **Receipts that never come** (seeds 116 and 119). For over 100 s after the kill, with waits otherwise normal, messages between some routers arrived but were never confirmed, and later sends got `stream_closed`.
   Routers that disagree on relays' roles would explain it.
3. **One message stuck for its 52 s** (seeds 23 and 102). It was first sent 1 to 4 s after the kill, and a new stream to the same address worked. `Exposure` would explain it, if the first try's guard had since become a far end.

The last two causes are guesses from outside.

## Traced later

2027-01-05

1. **The stall.** A relay that sheds load now accepts a destination that has no tunnel, so its 30 s no longer keep anyone out (`RefusedBuildsTest`). The stall itself was not played again.
2. **Receipts.** The simulator showed a mechanism with these symptoms: messages were handed over for 70 s, and the receiver had no route for a receipt, because the sender's only gateway was the middle hop
   of its own only inbound tunnel. Six relays now agree on roles, and a destination takes a second tunnel even through a shedding relay. That it was the cause on real processes **is still an inference**.
   At `2f82992`, `verify/audit/small` with seeds 116 and 119 kept every rule in both modes, and none of 4,835 messages failed, on a machine with a load of 45 to 100. That is four rounds, not twenty.
3. **The stuck message.** The guess was right, the other way round. In all three simulated failures in 700 seeds of `small` (7049 and 8158 at 12 routers, 8149 at 16), a message was first sent within about a second of the kill, and the *endpoint* of one of
   the sender's tunnels then became its only guard. That relay may have seen the lease, so promise 2 forbids every retry, and the message fails explicitly. **Not cured**: it cost 37 of 1.3 million messages.
