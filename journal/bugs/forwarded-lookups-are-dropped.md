# A floodfill whose line had narrowed dropped forwarded lookups without a word

    Findings: K58
    Status: fixed
    Test: ForwardedLookupsTest

**How it showed.** By reading, at first. In the test a replica's line is cut to 256 kbit/s, and 200 lookups come through a cache node in 3 s. Only 43 readers heard anything. The others would wait for their timeouts.

**Cause.** A replica sheds a request when its line is a second behind, and drops a reply when it is 0.2 s behind. An endpoint is told *busy*. A cache node had no such frame.

**Fix.** The replica sends `DECLINED`, of 9 bytes, ahead of its queue and within the memory for hints. The cache node has kept the return address for 3 s, and replies *unsure*, on which a reader asks another replica. All 200 now hear.

| other cure | why not |
| --- | --- |
| The replica itself says *unsure*, ahead of its queue | In a large network it has no link to the gateway, and a handshake costs as much as the answer |
| It sends the lookup back, so that the cache node keeps nothing | A lookup is padded to 400 bytes |

**Not changed.** A reader that asks a replica directly still waits for its timeout when that one is over 0.2 s behind. It asks two at once, and it does nothing on an endpoint's *busy*. To act on that would raise its rate among overloaded floodfills, and was not measured.
