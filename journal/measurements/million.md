# A million devices, and 40,000 routers in the simulator

All figures are simulated, with one seed each, on a machine whose other cores were busy.

## Why 40,000 routers no longer fitted

With a heap of 60 GB, `everyday` filled its old generation when a quarter of the destinations were ready. Walking the objects of 100 routers of `everyday --routers 2000 --set floodfill_share=0.15` gave:

| seconds after the start | 3 | 10 | 20 | 150, under traffic |
| --- | --- | --- | --- | --- |
| kB for a router | 517 | 1,323 | 1,591 | 1,274 |
| its links | 82 | 358 | 485 | 281 |

A link took 1.8 kB in 45 objects, so links were 40 to 55% of a router. No other field held over 4%. So 40,000 routers needed 51 GB at least, and 64 at the start. The old generation had 40.
The guess that the table's download was to blame was wrong: 2,400 floodfills agree within 15 s. But a router that joins before then keeps 86 kB of notes on the table's changes.

| change | gain, by arithmetic on those walks |
| --- | --- |
| A link's rarely used queues are made on first use | 0.3 kB a link, or 6% of a router. Real routers gain too |
| Above 10,000 routers, the others start after the floodfills agree, and over 60 s, not 20 | A start's links last 36 s, so about half as many are there at once. And those 86 kB |
| Objects are aligned to 32 bytes, so four-byte references reach 126 GB, not 62 | They are 13% larger. Eight-byte references would cost 19% |
| The young generation has a ninth of the heap, not a third | On a machine of 125 GB the old one has 83 GB |

A link's keys, windows and timers could only shrink by merging its classes into one, which was not worth it.

The CPU's profile is flat, at 18 µs a packet. The directory's merging of relay lists was the largest part, a tenth, and a quarter of that is now cached. Among under 24 floodfills every list caused a merge, which was 35% of `million --routers 5200`. That is gone.

**The prediction**, for `./hollowmere sim scenarios/everyday.json` on 32 idle cores and 125 GB, which has not been run: 55 to 65 GB live, 70 at the start, 4 to 5 billion packets, and 50 to 75 minutes, of which full collections take 10 to 20.
So it should fit, and may miss the hour.
