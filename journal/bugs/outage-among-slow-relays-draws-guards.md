# Among slow relays, a hidden router's own outages can draw more guards

    Findings: new
    Status: fixed
    Test: SlowRoutersTest.noGuardIsDrawnInAnOutageThatBeganJustAfterOneDied
    Found by: a model trying to break the cure of the collapse, at 0d8689b9

**How it showed.** On real processes, all that 8 of 24 relays sent was delayed by 2 s, and none died. Servers' lines were cut about three times, for 14 to 23 s. In four runs of five, one server then had five to seven guards, where it had had four.
bac96f4a showed it in one run of four, so it is not proved to be new. Only seven is more than four with two reserves.

**It shows in virtual time.** In a `VirtualNetwork(8, 16)`, eight relays had an uplink delay of 2 s. For 100 s, ten hidden servers were each cut off for 14 to 23 s at a time, with 5 to 15 s between.
On 9 of 12 seeds they drew guards during or after the outages, 18 in all. Five more were drawn in the 15 s **before any outage**, so slowness alone seems to draw guards too. With [less patience](../decisions/slowness-is-not-death.md#patience-only-after-most-were-late) the figures were 16 and 6,
and with that and a delay of 2.3 s, 43 and 26. There was no control without slow relays.

**Causes.** Each draw was logged, with the state of every guard. There were 24 during or after the outages, 11 of them when nobody had answered for over 3 s.

- An outage was looked for only at a guard's first failure. If that came within 2 s of somebody's answer, as it does when answers are 2 s on their way, none was suspected. The guard's new dial then failed, and another was drawn in the middle of the outage.
  That needs no slow relay: a guard that dies just before an outage does the same.
- An outage was over 2.5 s after the line's return. A guard with a round trip of 2 s answers too late for the dial that is then under way, and needs a second one. This is from reading.

**Fix.** The failure of the new dial counts too. No guard beyond two is drawn while a link has become suspected and nobody has answered since. And an outage lasts for two round trips of the slowest guard that was lost, and a second more.
On the same twelve seeds one guard was drawn where 24 had been, and none during an outage. It replaced a slow one that was still down 7 s after its link had failed. The longer hold has no test of its own, and real processes were not run again.

**The five draws before any outage remain.** Each replaced a guard that had lost its role, presumably because relays that suddenly took 2 s seemed dead, and the roles shifted as they do after deaths.

**Cost.** If a guard with a round trip of over 0.75 s is lost, the next outage is taken to last up to 3.5 s longer.
