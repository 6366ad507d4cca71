# Among slow relays, a hidden router's own outages can draw more guards

    Findings: new
    Status: open
    Test: none yet
    Found by: a model trying to break the cure of the collapse, at 0d8689b9

**How it showed.** On real processes, all that 8 of 24 relays sent was delayed by 2 s, and none died. Servers' lines were cut about three times, for 14 to 23 s. In four runs of five, one server then had five to seven guards, where it had had four.
bac96f4a showed it in one run of four, so it is not proved to be new. Only seven is more than four with two reserves.

**Cause.** Not traced. By reading, the allowance for slow neighbours fades in 20 s, also during an outage. `OutageCheck` then holds for too short a time, and live guards are blamed.

**To try.** Keep the largest allowance since the suspicion began.

**It shows in virtual time.** In a `VirtualNetwork(8, 16)`, eight relays had an uplink delay of 2 s. For 100 s, ten hidden servers were each cut off for 14 to 23 s at a time, with 5 to 15 s between.
On 9 of 12 seeds they drew guards during or after the outages, 18 in all. Five more were drawn in the 15 s **before any outage**, so slowness alone seems to draw guards too. With [less patience](../decisions/slowness-is-not-death.md#patience-only-after-most-were-late) the figures were 16 and 6,
and with that and a delay of 2.3 s, 43 and 26. There was no control without slow relays.
