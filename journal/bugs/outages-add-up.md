# Each outage showed an unlisted router to two more relays

    Findings: new
    Status: fixed
    Test: StandInTest

**How it showed.** Found together with [the guards that a stalled uplink drew](stalled-uplink-draws-guards.md), in virtual time. After ten outages of 12 s, 28 of 75 relays had seen the router's address, and the number was still rising. Its guards and holders are 14.

**Cause.** The search for stand-ins drew anew in every outage. The test that was meant to show that they do not add up counted each outage by itself.

**Fix.** Every search tries the same peers first, in the same order. It reaches new ones only in a longer outage than any before, or when earlier ones may no longer stand in. The same outages now show it to 16. The order is not saved, so a restart draws a new one.

**Cost.** Those few see every outage, as its guards do. If they have died, each search spends 2.5 s on each two of them.

**Attacked.** On real processes, among 24 relays, eight stalls of an uplink, of 5 to 12 s, took those who had seen a router from 14 or 15 to 17 or 18, where the number stayed. Outages in both directions were not run. Nothing was found by reading.
