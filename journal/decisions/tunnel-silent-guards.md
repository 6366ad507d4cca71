# Starting up among relays that drop

*Begun on 2027-01-04, at `d31d611`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** The fault search (seed 207) restarted a router just as three relays began to accept tunnels and forward
nothing. Three of a destination's four new tunnels went through them, so no loop test could pass, no partner was ever seen
to work, and each tunnel got five ever longer tries: 22 s before the first was given up. Promise 4 allows 45 s in all.

It shows often with 10% of the routers dropping (twice `hostile`'s share) and a fifth restarting at once:

```
./hollowmere sim scenarios/hostile.json --routers 300 --seed 8 --duration 70 --set warmup_s=40 --out out/x --set \
  'events=[{"at_s":5,"kind":"betray","share":0.1,"how":"drop"},{"at_s":50,"kind":"kill","share":0.2,"back_after_s":3,"disk":"old"}]'
```

Destinations not reached within 45 s, of about 200 for each seed (simulated):

| option | seed 8 | seed 9 | seed 10 | builds tried, all three |
| --- | --- | --- | --- | --- |
| as it was | 8 | 0 | 11 | 14,077 |
| A: two tries for any tunnel that has never passed | 1 | 3 | not run | |
| B: a silent tunnel's replacement prefers another guard | 3 | 3 | 13 | 13,837 |
| A and B | 2 | 0 | 4 | 15,237 |
| B, and two tries only until the destination's first loop comes back | 0 | 2 | 4 | 13,996 |
| **C: A, and such a tunnel's hops are blamed** | 0 | 0 | 0 | 17,438 |
| C and B | 0 | 1 | 0 | 16,947 |

The last two rows are from a later commit, which also mended "not found", so they compare only with each other.

A looked like the whole cure on seed 8, and seed 9 showed that it was not. The histories said why: a replacement takes the
least loaded guard, which is always the one that its predecessor has just left, so a destination with two dropping guards
went through them again and again. B attacks that directly, and C by resting a guard after three such tunnels. With C in
place B added nothing, so it was taken out.

**Still open.** The slowest of those restarts took 37 s, so there is little slack at this share of hostile relays.
