# An endpoint dropped reserved datagrams for a recipient that worked

    Findings: new
    Status: fixed
    Test: HonestCellsTest

**How it showed.** In three ways, in virtual time. The ledger counted none, since it took them for undeliverable.

- A stranger sent posts for 300 dead addresses. Of an honest tunnel's first four datagrams to a new gateway, three were refused.
- With no attacker, 57 of the 313 receipts in a reserved burst for a new gateway were refused.
- A stranger kept the link to a slow gateway busy. It took 100 frames a second, and 35 of an honest tunnel's 39 reserved datagrams were dropped after 20 s.

**Cause.** A datagram for an unanswered dial was refused if that link had 256 frames, or no room. All such links have 16 shares of the memory among them, which anyone can spend.
And an `Outlet` took a datagram's own wait of 20 s to mean that its link takes nothing. The first and the third came with [the cure for a stalled recipient](stalled-recipient-jams-tunnel.md) and the shares by subnet.

**Fix.** A datagram that finds no room on a dial waits in a parked outlet, in its tunnel's memory. An outlet drops only if its link took fewer frames in 20 s than wait in that outlet.
"Took none" lost: a hostile recipient could then take one frame in 20 s, and fill a tunnel's memory with what was kept for it.

**Cost.** A tunnel keeps its reserved datagrams for as long as others crowd their link, and gets less credit when they fill its memory. Those of a burst are best effort on the link, and can wait until the crowding ends.

**Rerun.** The three cases. They were not run on real processes.

**Attacked.** By reading only. What waits for a dial is charged to its tunnel. A link that works, but takes fewer frames in 20 s than one outlet holds, still has that outlet's old datagrams dropped as undeliverable. I found nothing else.
