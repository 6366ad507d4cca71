# Room for the streams of a crowd

2027-01-08. Simulated, one run for each figure.

**The problem.** At `179b17f6` a quarter of `crowd`'s messages failed with `peer_full`, and as many of `strangers`'. None did at `557cbaf4`.
Since then the heap had been divided so that all bounds fit it together. That left one address 3% of 448 MiB, or about 4,000 streams.
`crowd` opens 1,700 a second and keeps each for about 5 s; `strangers` opens 4,000 a second.

| option | why not |
| --- | --- |
| Ten times the share for streams | Nothing failed, but the bounds then add up to 1.4 heaps |
| Take the room from other uses | A shared pool must be twice what one address may have: 200 MiB, of the 355 that are divided. An unlisted router's three addresses would need 300 |
| Lend one use's idle memory to another | Memory that is lent to streams cannot be taken back without ending them. And a stranger who fills one address would see the limits of the others fall |
| Smaller streams | One takes at least 2.2 kB, mostly its session and its timers. Halving that is not nearly enough |
| A larger heap, divided as before | Every flood could then make a router 2.3 times as large, and an address would still have only 9,000 streams |
| **A larger heap, whose growth is for streams and handshakes alone** | Chosen |

**What was built.** The heap may grow to 1 GiB, or three quarters of a smaller machine. It still starts at 10 MiB, and grows only with what is kept.
Of all above 448 MiB, 70% is for streams and 10% for handshakes, and the rest is the collector's. Every other bound is what it was.
An address's fixed part no longer sets aside more for messages than a destination may use.

| streams that peers may open to one address, by the bound, at 3.5 kB each | before | now |
| --- | --- | --- |
| shared pool (`--public-location`, the lab) | 4,000 | 55,000 |
| unlisted, three addresses | 4,000 | 27,000 |
| unlisted, `--max-addresses 1` | 13,000 | 90,000 |

`PopularAddressTest` opens 25,000 in each of the first two. `crowd` at 400 routers and `strangers` at 1,000, each with its full rate to the one address, fail none of 125,328 and 171,887 messages.

**Cost.** A flood of streams can make a router keep 100 MiB for each address before it is asked for work, where it was 14. A relay whose operator gave it `-Xmx1g` for more tunnels now needs `-Xmx1600m` for as many.

**Not done.** The classes that divide this memory are as many as before. Most of their rules exist because a stream's weight can grow after it has its place.
Charging a message's routes to the memory for messages, and bounding those of a stream without one, would make every place the same size.
