# A restart among overloaded relays can take over 45 s

    Findings: K1
    Status: open
    Test: OverloadedRestartTest

Promise 4 can be missed when the only relays left are narrow and overloaded. A restarted destination was then reached after up to 65 s in simulation, and after 112 s with 400 kbit/s lines.

**How it shows.** `sim --explore --seed 7001679`, with `warmup_s` from 50 to 58: 3 of 9 runs missed at first. The router joins and builds in 10 s. The time goes in publishing, looking up and delivering, through tunnels that have seconds of queue.

**What was tried.** Nothing aimed at it alone. With [larger tunnels](bug-collapse-on-narrow-gateways.md), [fewer guards](bug-herding-to-new-guards.md) and credit that is bounded by memory, 2 of 9 missed (59 and 65 s). With [a second pool](bug-watching-endpoint.md), which keeps
publications apart from the streams that a destination opens, 1 of 6 did (49 s). Those differences are within chance.

**What to try next.** A relay's credit should be bounded by about a second of its uplink. Relays already expedite a tunnel that stays within its reservation, so lookups and first messages should get a tunnel that carries no transfer.

The test uses the same plan with narrower lines and a longer surge, where most draws miss. The plan as it was drawn is not among the regressions, since it would fail them by chance.
