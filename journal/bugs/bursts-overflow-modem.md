# A router that was a little short of CPU overflowed its modem

    Findings: new
    Status: fixed
    Test: ShortOfCpuTest, PacingTest

**How it showed.** In virtual time, a router with turns of 50 ms sent 0.5 s of frames every 3 s, into a modem that holds 100 ms. The modem dropped 994 packets for the 1,280 that arrived, at 1 Mbit/s.

**Cause.** [Short of CPU, the pacer made up for 0.5 s of idle line](many-destinations-restart.md), however late its turns were. But a shortage lasts for as long as the lag is over 40 ms.

**Fix.** It makes up for the smoothed lag, which is under 0.4 s. The same run drops nothing, and delivers as much.

**Cost.** Where turns are of uneven length, the longest leave some of the line unused. Turns that are longer than the modem's buffer still overflow it, and the link resends: with three turns a second,
every frame arrived, at the price of as many resends. With no bursts, under half arrived in that time.

**Rerun.** The new test fails without the fix. No real modem was tried.
