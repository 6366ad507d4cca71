# A guard that kept a router's record could be dialled by it

    Status: fixed
    Test: FloodfillRecordsTest.norASavedGuardThatKeepsTheRecordOfItsLastRun
    Found by: a model testing b664abbb

A floodfill that was given an unlisted router's record was withheld as a guard for 65 s. A restart with an intact disk forgot that, while the record outlasted it by up to a minute. A saved guard was then dialled at once, and had [the address beside the record](floodfill-links-address-and-record.md), against promise 2.
A simulation of 1,500 routers had such a pair after 2 of 144 restarts. By reading, the probe of a guard that is down skipped the rule too, but no run showed that.

**The cause.** The owner kept the rule, so each caller had to ask, and each loss of its list broke it.

**The cure.** [A floodfill that keeps records drops the dial](../decisions/records-or-addresses.md), and the owner's list is gone.

**What it costs.** A saved guard that has begun to keep records is lost, and another is drawn.
