# On machines whose cores stay full, some outcomes came after 60 s

    Findings: new
    Status: open
    Test: none. It was seen in one run

This breaks promise 1's time limit. In [a run of 446 real routers](../measurements/forty-thousand-real.md) that collapsed, 32 of 87,802 messages had their outcomes late. The ten that the report lists were `unknown` timeouts,
which came 61 to 63 s after they were accepted.

Those ten were at four routers. Each reported all of its late failures in one millisecond, so it had run no timer for 9 to 11 s, and a router leaves itself 8. All four stalls ended within 3 s of each other.
The driver was never more than 0.4 s late.

**The cause was not found.** With 25 busy processes to a core, 0.4 s of work takes that long, which a full collection or one long turn may be. A sync on the router's thread would fit too.
The collapse itself has been mended, but that run has not been repeated.
