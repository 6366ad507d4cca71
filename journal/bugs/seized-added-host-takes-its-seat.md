# A third host that was seized before its first start could take its seat

    Findings: new
    Status: fixed
    Test: PublicationTest.aThirdHostThatIsSeizedBeforeItStartsGetsNoSeat
    Found by: a model trying to break the ranked seatings, at a055e468

`publish` withheld every seating for a vacant seat, even that of a seized host's successor. It now withholds only the one that `init` made.

**Cost.** Until the successor starts, the two hosts are a group of three with one down, so one that restarts cannot catch up.
