# Some routers that saw one visit are unknown to the next

    Findings: K20
    Status: open
    Test: SecondRoleTest

A router that saw a source's program start may see the call of a later run, unless that run knows of it. [On Linux it now does](earlier-visit-dates-a-call.md). After a failure, wait for an hour or more all the same, since these cases remain:

1. The machine has no kernel keyring: macOS, Windows and most containers. Or it was restarted in between. `norOnAMachineThatKeepsNothingBetweenRuns` shows this.
2. Two programs of one user run at once. Neither learns of the witnesses that the other gains meanwhile. (The one that wrote last also replaced the other's. Each write now merges them, as `WitnessesTest` shows, unless both write in the same instant.)
3. A router that has heard nobody at all hands over nothing, though its packets may have arrived.
4. A program that is killed forgets a relay that it first dialled during its last write.
5. The order is reversed: a floodfill that saw one visit's lookup is drawn as a card by the next.

The first could be cured by a detached process that ends after ten minutes. The last needs a second list, of those who have seen a call.
