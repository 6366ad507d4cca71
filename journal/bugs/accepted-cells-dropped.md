# A stranger could make a relay drop, delay or ignore what it had accepted

    Findings: E6, E7, E8, E10
    Status: fixed
    Test: HonestCellsTest, HopCreditTest, HopMemoryTest

**How it showed.** A relay evicted an honest link (E6) or ended an honest transfer (E7) when a stranger filled its memory. A reserved cell waited 32 s behind a stranger's receipts (E8).
A neighbour whose cells waited for the relay's line got no answer to a build (E10). The ledger saw none of E6.

**Cause.** Memory was promised first and taken back later, from whoever looked worst, and a stranger could choose who that was. Datagrams that had waited for a lease all went to the link at once.
One count of frames stood for both "does not read" and "waits for us".

**Fix.** [Credit is given only against memory](sum-of-bounds.md), so no tunnel is ended for it.

- A cell goes to a link only while the link has room, and otherwise waits in its hop under its credit. Senders take turns for room. No link is evicted for such frames.
- An endpoint has at most 12 frames of each priority on one link (`Outlet`), and keeps its other cells packed.
- Signals have memory of their own. Notices stop first, and answers to builds only when a subnet has left its whole share unacknowledged.
- Credit cannot wait, so one eviction remains: of links that leave signals unacknowledged while that memory is short, and, if it runs out even so, of the subnets that hold most.
  The ledger counts every cell on an evicted link, and every cell that waited for one. So a stranger can raise `cells_dropped_in_reservation` with cells of its own.
- A hop whose cells all wait for a full line gives one cell's credit every 10 s (`HopCredit`). Before, the hop before it ended the tunnel after 20 s.

**Where the proposed design was left.** Middle hops have no limit of 12 frames: with 12 best-effort cells on a link, a tunnel's reserved cell would wait behind them. Their
frames are bounded by their credit and the link's room.

**Cost.** An endpoint copies each cell once more.

**Rerun.** The review's cases, which are in virtual time; 300 seeds of the fault search, with no failure. These findings never had a case on real processes.

**Attacked.** A second reader found that one address could still [stop a chosen link](builds-starve-a-link.md), and make an endpoint [drop reserved datagrams](endpoint-drops-reserved-datagrams.md) unseen by the ledger. Both are mended.
By reading, an attacker [inside a neighbour's /16](shared-subnet.md) could also use up that neighbour's shares, which is mended.
