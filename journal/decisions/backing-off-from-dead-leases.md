# Backing off from dead leases

2027-01-10. All figures are simulated.

**The problem.** [A busy address that died cost the network four times the packets of a live one](../bugs/dead-address-multiplies-its-traffic.md). That comes on top of the outage that killed it, when cores are already full.

**The plan.** 100 routers send all their messages to one address, at up to 330 a second. Its router dies at 25 s, and returns at 65.

```sh
./hollowmere sim scenarios/tenfold.json --routers 100 --duration 80 --crypto stand-in --seed 7422 \
  --set warmup_s=20 --set churn_per_hour=0 --set network.routers_per_core=1 \
  --set traffic.messages_per_router_minute=200 --set traffic.hot_destinations=1 --set traffic.hot_share=1 \
  --set 'events=[{"at_s":25,"kind":"kill","who":"hot_hosts","count":1,"back_after_s":40}]'
```

| for each router and second, from 30 to 65 s; seeds 7422 to 7424 | no death (7422) | before | after |
| --- | --- | --- | --- |
| packets | 133 | 582; 546; 585 | **273; 266; 271** |
| hops of messages' datagrams | 36 | 291; 264; 296 | 50; 46; 50 |
| hops of session inits | 6 | 104; 96; 98 | 41; 38; 39 |
| hops of lookups | 3 | 68; 69; 68 | 69; 71; 68 |
| packets in the worst 5 s of the run | | 834; 787; 823 | 525; 461; 478 |
| from the restart until it is reached, s | | 4.7; 5.6; 5.4 | 4.7; 5.2; 5.5 |

"Before" is `b4609645`. "After" also has the other changes up to `2214b90e`, of which the one to `core` concerns only full cores. A first version on `5a9e4938` alone had 250 to 344 packets from 50 to 65 s of seed 7421, where there had been 502 to 771.

**The decision.** After three tries have bounced, a stream sends one datagram at a time. Each further bounce begins a pause, which doubles up to the 5 s of any resend. A word from the peer, or a newer lease set, ends both.
So promise 4 still rests on lookups, whose pace is unchanged.

**What it costs.** If the same leases work again, as after a partition, a stream can take 5 s to notice. It used to try about once a second. A long message's first datagram then goes alone, for one round trip.

| other options | |
| --- | --- |
| Pause whatever the floodfills do | Built first. Three cases of `SpareLeasesTest` failed: with the floodfills dead too, only tries can find the one lease that works. So there is no pause while lookups go unanswered |
| Skip the leases that are known to be gone, as under congestion | Not built. An endpoint can forge a NACK, so it takes two to rule a lease out. For sixteen leases that is 32 tries with all messages, about as many as a stream made in 25 s |
| Take each bounce from the peer's retry budget | Not built. One dead lease of a live peer bounces a try of every stream, and would empty the budget that their timeouts and lookups need |

**What is left.** Each sender looks the address up every 3 s. With under 48 floodfills there are no cache nodes, so each such lookup asks all eight replicas. The one-datagram limit and the pause were not measured apart.
