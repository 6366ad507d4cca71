# A client that restarts gets no long answers, while those for its earlier run are stuck

    Findings: new
    Status: fixed
    Test: PeerFlowTest
    Found by: a model testing b664abbb

**How it showed.** A client with a name was killed while a site was sending to it. It came back and asked for 100 kB. The answer came 51 s after the restart, or 158 s with 24 old feeds. `status` blamed the peer, which was idle.

**The cause.** A peer's backlog, allowance, windows and memory were kept by its address, which outlives a run. A responder cannot learn of a restart, so each dead stream held the allowance for 52 s in turn.

**The cure.** All of those are kept by a `PeerKey`. For a stream that the peer has opened, that is its address and incarnation. Slots, which had a hashed address for this, use the same key.
On real processes both answers came 11 s after the restart, which is a second after they were asked for.

**What it costs.** One address can take several turns at a site by naming several incarnations. It could already, by taking several addresses.
