# When relays die beside slow ones, more messages fail than before the cure of the collapse

    Findings: new
    Status: open
    Test: none yet
    Found by: a model trying to break that cure, at 0d8689b9

**How it showed.** On real processes, all that 3 of 16 relays sent was delayed by 2 s, and seven others were killed. In the next 45 s, 85 of 676 messages on new streams between untouched routers failed: 18 timed out, and 67 were refused.
On bac96f4a, 5 of 774 were refused. It showed in both runs, on shared cores, and not without the slow relays. Every failure was explicit and in time.

**Cause.** Not traced, nor bisected. By reading, two slow subnets [lengthen a router's timeouts](../decisions/slowness-is-not-death.md), so dead tunnels are replaced late. `LinkEnd.probe` then also skips `probeHeldLinks`.

**To try.** Skip those probes only under `Lateness`. Begin a silent tunnel's successor at the old timeout, and keep the tunnel until the new one.

**The cure stays**, since [the collapse](collapse-on-full-cores.md) was worse: it failed over half of all messages in simulation, and did not end.
