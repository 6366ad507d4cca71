# A relay that has not measured its line accepts more tunnels than it carries

    Findings: W25
    Status: open
    Test: UnmeasuredLineTest.norDoesOneThatIsNot (expected to fail)
    Found by: a model testing the core, at 48c9be0a

**How it showed.** Twelve real relays had lines of 1 Mbit/s and no `--up-kbit`. 180 destinations opened within 30 s, and each sent 20 kB. In four runs 152 to 180 were let in, and 106 to 134 of their messages timed out.
With `--up-kbit 1000`, about 90 were let in and none timed out. That breaks promise 5.

**Cause, from reading.** `ReservationPool` admits by `Links.capacityKbit`. That begins at 8,000 kbit/s, and is meant to run ahead of what is known, to attract the load that tests it. Tunnels stay when it falls.

The test shows only the excess of reservations, 56 tunnels where 40 fit, and not the timeouts.

**Not tried.** Admit by `knownCapacityKbit`, with a floor, and begin a check when reservations come near it. A new network must still form on that floor.
