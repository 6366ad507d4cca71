# Hosts with unequal full disks stay closed after a restart

    Findings: new
    Status: fixed
    Test: FullHostsTest.mailThatTwoHaveRefusedDoesNotKeepThemFromOpeningAgain
    Found by: a model testing b664abbb

**How it showed.** Mail filled hosts of 40, 44 and 80 MiB, and a sender tried a few more times. After a shared power cut the group stayed closed, so no mail could be read to make room.

**Cause.** The largest host went on taking mail that the others refused. That failed, but it stayed. A host serves only once it has copied all that the others have, and the second had no room for it.

**Cure.** A host refuses new mail while both others say that they are full, since none could be confirmed. They say so while they can still copy at least 1.5 MiB.

**What it costs.** When one of two full hosts is given room, the third may refuse one more message before it hears of that. More than the margin can be on its way when the second host fills, and the smallest host stays out after a restart until mail has been read. A host that could serve without its missing records would cure both.
