# A guard that keeps a router's record can be dialled by it

    Status: open
    Test: FloodfillRecordsTest.norASavedGuardThatKeepsTheRecordOfItsLastRun (expected to fail)
    Found by: a model reading b664abbb

A floodfill that was given an unlisted router's record is withheld as a guard for 65 s. Two ways lead round that, and each gives the floodfill [the address beside the record](floodfill-links-address-and-record.md), against promise 2.

| way | shown? |
| --- | --- |
| A restart with an intact disk forgets who was given the record, which outlasts it by up to a minute. A saved guard among them is dialled at once | In virtual time, with a disk that names such guards. That model's simulation of 1,500 routers had a pair after 2 of 144 such restarts |
| The probe of a guard that is down does not ask whether it is withheld | No. Two guards were cut off for 400 s while relays joined, and came back as replicas. No pair appeared in 300 s, whether or not the server could reach them at first |

Both are one more caller that skips a rule. Saving the list, and asking it in the probe, would add to the rules whose cures have caused each other. [The cure](../decisions/records-or-addresses.md) is to have the floodfill enforce it.
