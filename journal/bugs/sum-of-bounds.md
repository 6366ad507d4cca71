# The bounds added up to more than the heap

    Findings: E2, K16
    Status: fixed
    Test: MemoryPlanTest, HopMemoryTest, HopCreditTest, HonestCellsTest

**How it showed.** Four addresses filled links, frames, spare buffers, gateways' queues and tables of leases, passed no limit, and a real router ran out of heap in 193 s.
The limits that did exist worked by dropping what had been accepted, which made exceptions to promise 5 (S23, S26, S30).

**Cause.** Each table had its own constant, and nobody had added them up. A relay gave credit for far more cells than it had memory for.

**Fix.** `MemoryPlan` divides the heap into fixed shares, four fifths of it in all. Links, frames, tunnels, streams, messages and connections take their limits from it.

- A tunnel's admission reserves the memory for its first credit and its table of leases. All further credit is borrowed from a pool (`HopMemory`). `QueueMemoryLimit` is gone.
- Frames have three sizes, and are charged to their subnet until they are acknowledged (`FrameMemory`). The pools of spare frames and cell buffers are bounded.
- Both are shared by dynamic thresholds (`SharedBuffer`), since neither can be taken back.
- Tunnel keepalives, the second pool and the ending of idle tunnels are deleted, so a relay never promises over half of its line and never ends a tunnel for room.
- The floodfill's and the other fixed tables keep their constants. `MemoryPlanTest` multiplies them by their entries' sizes, and checks them against their shares.

**Cost.** The largest heap is 448 MB instead of 192: the honest sum did not fit, and the heap grows only with use. A router keeps 6,300 links instead of 16,384, unless it has a larger heap.
Keeping a relay full costs an attacker 0.35 KB/s instead of 0.6 to 1 (arithmetic), and a relay that is full of idle tunnels stays so until they expire. When the pool is spent, a new tunnel's
window stays near its burst. The protocol lost a frame's meaning.

**Not covered.** Sizes of entries are arithmetic, checked only by the real attack below. The constants do not shrink with a smaller heap. What each of the router's own destinations keeps outside
streams is counted for one destination only. Nothing bounds the sum of a relay's credit by its line, since a tunnel's first credit is fixed by the protocol.

**Options that lost.** One pool for all uses would waste less, but a flood of one kind could then starve every other. A limit on links for each subnet, always enforced, would shut out the
users of a large carrier's NAT. The table evicts a crowded subnet's links when it is full instead, and now also dialled ones.

**Rerun.** The attack on a real router, adapted since there is no second pool: 504 tunnels with full tables, all credit spent on waiting datagrams or cells, full gateways, and 16,200 links opened.
The router ran on, and its heap peaked at 96 MB, against 117 MB in the three shares that were attacked. 550 seeds of the fault search found no failure. Not run: a real floodfill with destinations under every attack at once.

**Attacked.** A real floodfill with a mailbox and a site stood [six attacks at once](../../verify/harness/README.md) for ten minutes, in at most 266 MiB of resident memory. Its store of records was not filled.
The shares by subnet could be spent [from inside a neighbour's /16](shared-subnet.md), and the smaller table [exposed newcomers](newcomers-evicted-first.md). Both are mended.
