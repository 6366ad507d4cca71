# 40,000 real routers

**The question**, which one machine cannot answer: do 40,000 real processes, with a table of 2,400 floodfills, behave as the simulator says, at 2 million messages a minute and when a tenth of the machines lose power?

## The rehearsal

Its own question is whether [the commands](../../docs/large-runs.md) still work between machines, and how many routers a core now carries. It takes three machines of 8 cores, with the 156 routers on each that the full run would have.
The prediction is the 58% of [the run of 10,000](real-machines.md), or a little more: a message has become dearer since, and then cheaper.
