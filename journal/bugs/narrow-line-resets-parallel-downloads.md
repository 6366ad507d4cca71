# On a line of 128 kbit/s, downloads that run together are reset

    Findings: new
    Status: open
    Test: none
    Found by: a model testing the core, at f14d457b

A SOCKS visitor with a steady downlink of 128 kbit/s fetched six files of 150 kB at once, among twelve real relays 40 ms apart. Seven of 12 were reset. No byte was wrong.

[A limit for each peer](slow-visitor-is-reset.md) does not cure it: at 21615c99, 11 of 18 were reset, and none of 102 at 500 kbit/s.

It has not been traced, or shown in virtual time, so it has no test. The first 256 KiB take such a line over 20 s, which leaves little of a message's 45 s for resends. To try: a smaller first allowance for each peer.
