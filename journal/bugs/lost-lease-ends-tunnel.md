# One lost packet ended a busy tunnel

    Findings: E9
    Status: fixed
    Test: OwnerRacesTest, InstructionTableTest, StrangersLoadTest

**How it showed.** The packet with the cell that stores a lease was lost once. The 257th datagram that overtook it ended the tunnel, and 249 accepted datagrams were dropped.

**Cause.** An endpoint let 256 datagrams wait for a lease, but gave credit for more.

**Fix.** That limit is gone. A waiting datagram is charged to its tunnel's memory, so the endpoint gives less credit instead.

**A wrong guess.** The review proposed that such a datagram keeps its cell's credit, and argued that this cannot deadlock. It can: a middle hop spends the endpoint's credit on the cells that overtook,
and has none for the late one. Charging bytes only moves that point to 320 datagrams or more. So the owner also stores a lease again at every 64th use, and at most 63 datagrams wait for each lost store.
A tunnel could still stop if the first stores of five or more busy leases were all late while the relay had nothing to lend. It would then be reported as broken after 20 s.

**Cost.** One percent more bytes for a busy tunnel's receipts.

**Rerun.** The review's case, in virtual time.

**Attacked.** A second reader followed the accounts for waiting datagrams, and found no way to end an honest tunnel. Five late stores with a spent pool were not tried.
