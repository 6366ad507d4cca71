# A slot whose web server was down refused its share of the visitors

    Findings: K53
    Status: fixed
    Test: SitesTest.aSlotStandsAsideWhileItsServerIsDown, SlotsTest.newStreamsGoRoundASlotThatRefusesThemAndComeBackAfterwards
    Found by: a model reading the documents and the journal, at bac96f4a

A visitor chooses a slot by whether its router answers, before it has sent a byte.

**Fix.** A router that has failed to reach its server refuses new streams, so visitors go on to the next slot. It tries the server four times a second, and takes streams again once that answers. The protocol is the same.

**Limits.** The visitors that find the server down still fail. Probing a live server all the time would spare them, and fill its logs. A name with several servers does not stand aside, since the port is named only after the choice.

**Cost.** One empty connection to a server that has come back.
