# A link's window grew for one round too many

    Findings: new
    Status: fixed
    Test: LinkWindowTest, CongestionTest

**How it showed.** `link.CongestionTest`'s satellite line had a mean queue of 223 ms on seed 115, where 200 is allowed.

**Cause.** The window is judged by a round's least delay, which shows the window of the round before. So it grew once more after the queue had reached its target. On a path of 700 ms that can add 175 ms.

**Fix.** It does not grow after a round whose last sample has reached the target. Slow start already ended that way.

**Cost.** None was seen. In virtual time, on seeds 101 to 120 (before: 101 to 112), each of the test's ten lines was as full as before, to 0.2%, and none had a longer mean queue. The satellite's fell from 138 ms to 85, and was at most 158.

**Rerun.** Seed 115, which now gives 107 ms. No real long line was tried.

**Attacked.** By reading only. Jitter can cost a round its growth, but the rule never shrinks a window, and a peer that delays acks could already stop the growth.
