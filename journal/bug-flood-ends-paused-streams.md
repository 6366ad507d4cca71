# A flood from many addresses can end streams that pause

    Findings: new
    Status: open
    Test: IdleStreamsTest

A stranger who keeps thousands of streams to one address in use can have other people's streams to it ended, if they pause for some seconds.
Both ends are told `peer_full`, and nothing is lost in silence.

**Cause.** A full destination [ends its idlest streams](bug-idle-streams.md). The limit of 50 new ones a second was thought to protect a stream for a minute.
But any new fragment makes a stream the least idle, even one that the application never sees. In the test, 5,500 small datagrams and 300 session inits
end a stream that has paused for about 10 s. By arithmetic, streams that are made heavy with routes need a fifth as many datagrams.

**What was considered.** Sparing all streams that were used in the last minute lets the same flood keep every newcomer out, more cheaply.
Counting only whole messages costs the attacker nothing, and would end slow uploads. Addresses are free, so only a price for each stream that is
kept, or the application's word on which streams matter, could tell them apart. Before streams were evicted, such a flood filled the heap.
