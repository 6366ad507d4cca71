# Delivered messages stayed in memory

    Findings: D5
    Status: fixed
    Test: SettledMessagesTest, StreamMemoryTest

**How it showed.** With no attacker, 4 of 10 messages of 1 MiB were still in memory 30 s after their receipts. No budget counted them.

**Cause.** The record of a lost datagram refers to its message's entry in the `SendBuffer`, and on an idle stream it is kept until the next keepalive.

**Cure.** An entry lets go of its message when that has an outcome. The tests weigh the heap or ask the collector, so they run alone.

**Cost.** None. The review did not show it on real processes, so there was nothing to rerun there.

**Attacked.** The messages are freed. Their entries stayed, [unweighed](settled-fragments-not-weighed.md), which is mended.
