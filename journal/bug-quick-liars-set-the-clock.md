# A minority that answers first sets the clock for a moment

    Findings: new
    Status: open
    Test: WrongClocksTest

Five liars among the fourteen peers that a router asks can set its clock to any date, if they answer first. It says that it is
synchronised until the honest answers arrive, which took 15 to 75 ms in the tests.

**Cause.** After a start, a suspend or a clock step, the first nine samples set the clock at once, and five are a majority of those.
Later answers take that back, but not what was done meanwhile. So the assumption behind promises 1 and 3 fails although most peers are honest.

**What lasted.** A floodfill dated its router info a year ahead. After an ordinary restart all 14 others kept that one and not the new one,
until it had been down for a minute. Its destination stayed reachable. No late message or stale lease was shown, and none was looked for
within the moment itself.

**To try.** Set the clock only when those that agree are a majority of all who were asked, or when 2 s have passed. A doubt already waits so.
`NetworkClockTest.aMajorityOfTheQuickestAnswers…` requires the present behaviour, and would have to be replaced.
