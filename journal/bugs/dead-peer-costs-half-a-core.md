# A dead peer with very many messages waiting costs half a core, and some fail as `peer_full`

    Findings: K76
    Status: open
    Test: DeadPeerTest, for what is cured. The rest is CPU time, which no test may assert on
    Found by: a model testing streams under load, at 4498513b

It is what [the cure of the stall](dead-peer-stalls-the-router.md) left. With 54,000 messages waiting for a peer that had been killed, the router used 32 to 36 s of CPU in that minute. A fifth of them failed with `peer_full`, and not `timeout`.
Every failure was explicit, and bystanders waited under 3 s. Neither was traced, nor run again since `b664abbb`.
