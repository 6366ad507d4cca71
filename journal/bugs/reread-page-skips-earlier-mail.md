# A page that lacked a parcel hid earlier runs' mail until the next connection

    Findings: new
    Status: fixed
    Test: HostedMailTest.aPageThatLacksAParcelIsReadAgainFromItsStart
    Found by: a model testing stored mail, by reading, at f14d457b

**Cause.** Such a page is dropped, and the listing went on from the start of the missing parcel's epoch, which can be past the page's own start.

**Fix.** It goes on from the earlier of the two.
