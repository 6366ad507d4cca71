# A recipient that took nothing jammed a tunnel for all others

    Findings: E5
    Status: fixed
    Test: SilencingTest, HonestCellsTest

**How it showed.** A peer stalled the links from far ends to itself, and asked a destination for ACKs. The destination built 44 tunnels in two minutes, and up to 37 of 60 honest messages failed.

**Cause.** A cell held its credit until its datagrams had left, and the window shrinks to three while anything stands.

**Fix.** An endpoint keeps an `Outlet` for each recipient. One whose oldest datagram has waited 0.7 s for the recipient, and not for our line, is parked by a timer. Its datagrams then hold no credit, and are NACKed as delayed.
Those within the reservation are kept while the link works, and the others until the tunnel has 32 KB waiting. The proposed cure refused reserved datagrams too, which would have broken promise 5 toward a slow gateway.

**A first try** allowed 16 outlets, so that 16 stalled links held up a tunnel. Up to 256 are now paid for from the relay's pool.

**Cost.** A datagram beyond the reservation can be refused as busy at the endpoint, where it used to wait.

**What is left.** A recipient that delays everything by just under 0.7 s still makes the endpoint report congestion, which slows the tunnel's other senders. With 16 stalled links at one endpoint, whose pool is
also spent, a peer could hold a tunnel up as before.

**Rerun.** The review's case, in virtual time.

**Attacked.** A second reader gave the peer a gateway that delays every packet by 0.6 or 1.2 s, and one that acknowledges for a tenth of each second, with 50 to 400 requests a second; and stalled links with 400. In each the destination built
at most 4 tunnels, and no message failed. But the cure [dropped reserved datagrams](endpoint-drops-reserved-datagrams.md) for a recipient that was only busy, which is mended. A spent pool was not tried.
