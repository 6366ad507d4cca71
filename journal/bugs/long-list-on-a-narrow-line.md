# A narrow line may refuse every live address of a long list

    Findings: new
    Status: open
    Test: sim --explore --loads --seed 10048
    Found by: the search of loads

An application on 128 or 256 kbit/s writes to 12 live addresses among 1,000 or 3,000 offline ones. The line has time to look up 120 to 300 of them, and the rest get `no_capacity`. Often all 12 are among the rest.

Nothing that was accepted for a live address fails, so the five promises hold. The search counts it as a failure, since nothing was delivered.

[The decision](../decisions/one-admission.md#a-long-list-on-a-narrow-line) has what was tried, and the argument that no design passes by more than chance.

**A second reader** agrees that no promise is broken, and that the best design would fail one such burst in 90. But this one tries 120 to 300 addresses of a possible 935, and so misses all twelve in 28 to 61% of them. So it stays open as a shortfall, and the judge is unchanged.

**To try.** Look an address up once before its message is accepted, and let denials wait while others do. Within the 30 s that a new stream waits, that could try 510.

**It has probably widened to unstated lines of 500 kbit/s,** since [an untested estimate counts an eighth](../decisions/one-admission.md#bursts-to-and-from-128-kbits) for conversations too. At 55cc50383, 4 of the new seeds 30,001 to 30,120 failed, all in this way, and none failed an accepted message.
Seed 30115 is on such a line, and passes if `SendScheduler.knownPerSecond` applies that margin only to transfers. But the margin is what should keep a hundred new streams from timing out on an overestimated line. Streams that only wait for a lookup could be left out of it.
