# A transfer that lasts over a minute loses its peer's limits

    Findings: new
    Status: fixed
    Test: PeerFlowTest
    Found by: a model testing b664abbb

**How it showed.** By reading. The test then showed that after 70 s of a transfer, the scheduler had another flow for its peer than the stream had. So it did after 1,024 other peers.

**The cause.** A peer's flow was in a table that forgot it 60 s after it was last fetched, and a stream fetched it only when its buffer had been empty. Admission then took the peer's rate for unlimited, and a second stream got windows and a retry budget of its own.
The peer's allowance, in another table, was likewise forgotten after ten busy minutes.

**The cure.** The allowance is part of the flow, and streams hold the flow while they have messages (`PeerFlows`). Only idle flows expire or are evicted. A destination asserts at its close that none is still held.

**What it costs.** Nothing that was measured.
