# Mail a day after it became facts

All of it ran on a machine with three to five times as much load as cores. Real processes had three of those.

## The search

Simulated, by `scripts/store-search --mail`. Each commit's seeds were new, and no judge was loosened between them but for [acks that wait for certainty](../decisions/acks-only-when-certain.md).

| code | seeds | failed |
| --- | --- | --- |
| 353d3c74 | 5,000 | 2, both under reused labels (2050199, 2060082) |
| 138a61d3, and one assertion more | 31,800, in runs from 2400000 and 2500000 | 0 |
| de0ded35, which [stores resends](../bugs/what-follows-a-resend-overtakes.md) | 6,300, in runs from 2800000 | 0 |

**So the last commit has not had 30,000.** And the commit that had them showed mail in a wrong order, which the judge does not look for.

A seed takes about 0.7 s of a busy core, and over half of that is the hosts' SQLite. Two costs were removed. In a profile, reading the kept journal after each erasure fell from 14% to 6%, and listing from 12% to 5% once SQLite no longer compiled a query for each limit.
Hosts in memory might double the rate, but would leave out the disks' faults.

## Round trips

`RoundTripsTest`, simulated, with 40 messages of each kind, half of them keyed. A round trip takes 600 to 1,200 ms. The table has the mean and the longest, in ms. The drop's are rounded up to 50.

| first host | receipt by address | receipt from the drop | ack |
| --- | --- | --- | --- |
| up | 1,011; 1,144 | 964; 1,200 | 953; 1,158 |
| killed | 1,074; 1,262 | 1,041; 1,200 | 1,031; 1,226 |
| paused | 1,071; 1,249 | 1,021; 1,200 | 1,030; 1,224 |

Each was sent alone. An ack that comes while another is on its way waits for that one, as does a stream's next batch, so either can take two.

## Real processes

| | code | result |
| --- | --- | --- |
| `drops`: two, chat, five and sleep, seed 6901 | just before 138a61d3 | kept, with 47,538 messages accepted and none failed |
| `drops`: expiry and five-apart, seed 6901 | de0ded35 | kept. An earlier run of expiry was given too little time for its fault, and was incomplete |
| The 28 scripts of earlier reviews for the store, operators and the chat | the store's 9 and one of the chat's at 138a61d3; the other 18 before acks waited for certainty | none shows its bug. That one needs a passphrase for `keys export` |
| An upgrade from 4498513b, with kills | 138a61d3 | everything opened whole |

## Busy hosts

`lab busy drops DIR --drops 3000 --callers 64 --routers 4 --rates 50,150 --seconds 15` on 14 routers, the two versions in turn. All letters were confirmed.

| | p50 at 50 a second, ms | p50 at 150 | p99 at 150 | a host's µs for each message at 150 | of those, its router's thread |
| --- | --- | --- | --- | --- | --- |
| 4498513b | 17, 13, 15 | 52, 62, 84 | 223, 146, 225 | 1,841, 1,852, 1,835 | 525, 514, 450 |
| 138a61d3 | 16, 17, 17 | 66, 79, 60 | 280, 266, 217 | 1,885, 2,001, 2,055 | 536, 611, 665 |

**This does not show that it is no slower.** The waits overlap, but a host used 2 to 12% more CPU in each pair, mostly on its router's thread. That was not traced, and needs a quiet machine.

### Again, on four cores that ran nothing else

The same command, at d7dd9fb4. The third version is that with the [rest on full cores](../decisions/resting-on-full-cores.md) switched off, by making `CoreWaitMeter` read 0. The three ran in turn, and all letters were confirmed.

| | p50 at 50 a second, ms | p50 at 150 | p99 at 150 | a host's µs for each message at 50 | at 150 |
| --- | --- | --- | --- | --- | --- |
| 4498513b | 8, 8, 8 | 22, 13, 19 | 57, 42, 51 | 3,197, 3,402, 3,276 | 2,310, 2,308, 2,162 |
| d7dd9fb4 | **30, 27, 26** | 19, 21, 18 | 74, 49, 48 | 2,810, 2,961, 2,830 | 2,037, 2,261, 2,177 |
| with no rest | 8, 7, 8 | 18, 13, 16 | 45, 142, 45 | 3,080, 3,147, 3,361 | 2,311, 2,368, 2,351 |

Two pairs just before, with an older event loop, gave 8% more and 6% less CPU at 150, and a p50 of 29 and 32 ms against 7 and 8 at 50.

**So hosts take no more CPU, but the first phase waits 20 ms longer.** The cause is not mail: it is the routers' rest. Opening the drops fills the four cores for 5 s, and the rest is smoothed over 10 s, so it outlasts that. It also saves a tenth of the CPU there. Without it the versions cannot be told apart. The rest [now ends within seconds](../decisions/what-links-can-save.md#rests-only-while-the-cores-have-little-idle-time).
