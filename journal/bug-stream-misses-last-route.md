# A message timed out although three later ones got through

    Findings: new
    Status: open
    Test: verify/promises/router/record

While every floodfill was cut off, one message timed out although three later ones between the same two ends were confirmed. Its sender was told in time.

**How it showed.** Row R14, once, in the plan `floodfills`, on seed 7106 at 15a2d0e4. It did not show on seed 7101. Eight of 16 routers, and all the floodfills, were cut off from 180 s to 245 s.
A stream's first message was accepted at 194 s, never arrived, and failed at 246 s with `timeout` and `unknown`. New streams at 196, 197 and 198 s were confirmed in 0.3 s each.
From 199 s until the cut ended, no message between the two was confirmed.

**Cause.** Not traced. The stream had about 4 s in which the two could still talk, and did not find the route that the others used. It may have been waiting on a tunnel through a router that was cut off.

**It may not be a bug.** The rule does not ask for how long the two could talk, and no stream can be sure to find a route in 4 s. The rule has been left as it is; whoever narrows it needs a second reader.

**To try next.** Nothing was tried. Repeat the fault in the simulator, and trace which routes the first retries take. There is no unit test: the plan is the test, and it does not fail every time.
