# Overload: who must yield, and how soon

**The aim.** In a surge, confirmed messages a second never fall below the rate before it, and waits are normal 30 s after it.
The first is met at 400 and 1,000 routers. **The second is missed**; see the end.

## Thrift

In `scenarios/overload.json` (simulated) the first routers collapsed: at 1,000 routers (2bca3a2) confirmations fell from 730 a second
to under 10, and never recovered. Lookup retries drove it, with 12,000 requests a second at floodfills against 290. Three things
cured that: a budget for those retries, floodfills that shed on backlog, and *thrift*, by which relays say that they are crowded and
destinations then keep to their reservation. That gave 285 to 640 a second against 310 before the surge (400 routers), and at least
3,229 against 3,094 (4,000 routers, 58f2ac2).

## A crowd of newcomers

The audit showed what the scenario could not. On 20 real routers of 2,000 kbit/s, 70 new destinations sending 32 KiB messages took
confirmations from 32 a second to between 1 and 4. Those who had been chatting were refused throughout, and for 45 s afterwards.
`OverloadTest` is the same in virtual time, and fails in the same way. There were three faults.

- **An equal share is too little for those who were there.** They sent many times their reservation, and the network had carried it.
  So the allowance is now the greater of the reservation and a destination's own *habit*. A newcomer has none.
- **Thrift rationed what was accepted, not what was sent.** The crowd's first messages were some 25 s of the whole network's work, and
  all left at once. Now transfers go one at a time with a second of the allowance in flight, and a tunnel behind a full line takes
  one cell at a time.
- **The news came late**: after 2 s of crowding, and to a new tunnel up to 8 s later. Now it is 0.5 s for both.

| `OverloadTest`, chat messages confirmed | in the surge's first 10 s | a second, in all of it | 15 s after it | 32 KiB messages |
| --- | --- | --- | --- | --- |
| with no surge | 240 | 24 | 24 | |
| before | 0 | 2 | 17 | 149 |
| the first two cures | 23 | 26 | 24 | 147 |
| all three | 264 | 24 | 24 | 118 |
| … and easing twice as fast, as chosen below | | 27 | 25 | 113 |

On real routers (`audit/run overload --routers 20`, on a shared machine of 8 cores) a third or more of the chat messages had failed. With
the three cures 3 of 2,705 did (seed 1), and every rule held. With seed 2 none of 3,174 failed, but `goodput_holds` did: 28 and 30 a
second against 34. The chat's own rate had dipped, and the crowd was held to half-empty lines. With the faster easing seed 2 passed,
and none of 2,878 failed; but its rate before the surge was only 22, so that rule can still go either way.

Relays refuse builds no more than they did. Refusing all while crowded was thought of and not tried: a relay cannot tell a newcomer from
a replacement or a restart, and this crowd had its tunnels before any line was full.

## Refuse rather than queue

`./hollowmere sim scenarios/overload.json --routers 400 --seed 1 --duration 470`; simulated. Before the surge 298 messages a second
are confirmed, with a p50 of 0.87 s and a p90 of 1.25 s. Waits are of accepted messages, from when they were due, in a typical 10 s
of the surge's last minute, and 40 s after its end.

| | least and mean confirmed a second | p50, p90 in the surge | p90 after | timeouts |
| --- | --- | --- | --- | --- |
| before (735010d) | 469, 571 | 1.8 s, 32 s | 12 s | 7,950 |
| the three cures; 16 s of debt, 1.5 × habit | 428, 593 | 1.2 s, 11 s | 3.0 s | 8,227 |
| 60 s of debt, 1 × habit | 411, 575 | 1.1 s, 2.5 s | 1.7 s | 4,470 |
| … and thrift renewed only by three crowded tunnels, not two | 431, 618 | 1.3 s, 5.5 s | 3.8 s | 5,039 |
| … and easing twice as fast | 486, 654 | 1.3 s, 4.6 s | 2.3 s | 5,775 |
| 60 s of debt, 1.25 × habit, slow easing | 411, 583 | 1.1 s, 2.4 s | 1.7 s | 3,984 |

A deeper debt sounds laxer, and is the reverse: a conversation that was let in is never held up, and pays by having the next ones
refused at once. None of this raised the worst interval much. What did, from 334 to 469, was another change, which let
floodfills relay.

The last row has the best waits, but too thin a margin on other seeds. **Chosen: 60 s of debt, 1.25 × habit, three tunnels, and fast
easing.** It pays for that margin with a p90 three or four times as long during the surge.

| routers, seed | confirmed before | least: slow, fast | p90 in the surge's last minute: slow, fast | p50, p90 40 s after: fast |
| --- | --- | --- | --- | --- |
| 400, 2 | 298 | 336, 332 | 2.1 s, 7.2 s | 1.0 s, 2.4 s |
| 400, 3 | 310 | 330, 422 | 2.6 s, 6.8 s | 1.0 s, 2.1 s |
| 1,000, 6 | 761 | 780, 868 | 2.6 s, 10 s | 1.2 s, 3.6 s |

With slow easing, `everyday` (400 routers) gave the same figures as before, to the digit, and `storm` a p99 of 1,506 ms against 1,507.

## What is missed

**Later runs on real routers were worse than those above.** In [the audit's last runs](../audit/README.md#the-final-run) the confirmed rate fell in the surge from 25 a
second to 7, and from 30 to 16; on [200 real routers](scale.md#every-scenario), from 156 to 87. The floor under that rate holds at 1,000 simulated routers, and not in small networks.

Conversations begun in the surge outlast it: 30 s after its end the load is still three and a half times the usual, and the network
carries about twice. So about half of all messages are still refused, and the median wait of all is back within a fifth of normal only
after 70 or 80 s. No sharing-out can change that. Accepted messages then have a median 8 to 42% above normal, and a p90 up to three
times normal. The first minute of the surge is slow too, with a p90 of up to 28 s.

## A burst is taken for a crowd

Small sends are sometimes refused on wide, idle lines. In three runs of `audit/run short`, 3, 5 and 12 got `no_capacity`, and the last of those **failed**
`failing_is_rare`, with 2 of 78. In that run the refusals began under 2 s after ten 1 MiB messages were sent at once. So `./check` can fail there.

Calling a line crowded after 2 s again, instead of 0.5, gave no such refusal in three runs. But `ExplorerTest`'s seed 638 then failed, and `overload` at 1,000 simulated routers
had 72,903 timeouts for 45,337, so it was not kept. Next: keep the early notice, which slows transfers, but refuse new streams only when a second round of notices has come.

## A relay short of CPU

It refused only while its lag was over 200 ms, and refusing lowered the lag: a starved relay once took 170 builds in a row (real).
It now goes on refusing until the lag has been under 40 ms for 5 s. That is steadier, and not yet steady: in
`audit/run starved --seed 1 --routers 20`, a relay kept waiting 79% of the time refused 84 builds and took 75, in spells of 10 to 15 s.
Earlier, on a busier machine, one had refused 42 and taken 257.
