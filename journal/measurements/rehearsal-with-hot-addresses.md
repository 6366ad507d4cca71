# Rehearsing with the hot addresses' full load

2027-01-10. **Real** runs of `scenarios/rehearsal.json`, as [the guide](../../docs/large-runs.md#rehearsing) describes.

**The question,** which one machine cannot answer: with the full network's table of floodfills, do five addresses that each get 2,000 messages a second keep up on crowded machines, and do all five promises hold through the loss of a tenth and then of a region?
No earlier rehearsal had that load, unlisted routers or empty disks, and none had [keepers](../decisions/records-or-addresses.md). Promotion by lot adds about 1,400 floodfills to the full network's 2,400, so the rehearsal has 3,840. That takes 6,400 routers, and with the hot addresses' traffic 48 machines of 8 cores.

## The first

At `8c850001`.

**The prediction.** It forms. The calm machines are 70% busy. Hot addresses on slow machines make their senders wait, and nothing that was accepted fails until the partition. No relay holds a pair. A few dozen restarts miss 45 s, most of them in the partition.
