# Hosts with unequal full disks stay closed after a restart

    Findings: new
    Status: open
    Test: FullHostsTest.mailThatTwoHaveRefusedDoesNotKeepThemFromOpeningAgain, norDoesMailThatOneHasRefusedWhileTheOtherWasDown, and hostsOpenAgainThoughOneHasMoreMailThanTheOthersHaveRoomFor (expected to fail)
    Found by: a model testing b664abbb

**How it showed.** Mail filled hosts of 40, 44 and 80 MiB, and a sender tried a few more times. After a shared power cut the group stayed closed, so no mail could be read to make room.

**Cause.** The largest host went on taking mail that the others refused. That failed, but it stayed. A host serves only once it has copied all that the others have, and the second had no room for it.

**What is mended.** A host refuses new mail while both others say that they are full, or one says so and the other has not answered for 10 s, since none could be confirmed. At first it waited for both to say so, and a model testing ddc8b6ed6 closed the group with one host down. They say so while they can still copy at least 1.5 MiB.

**What it costs.** When one of two full hosts is given room, the third may refuse one more message before it hears of that.

**What is left.** The largest host can still have more than the others have room for: if both were down while it took failing mail, if more than the margin was on its way, or if b664abbb filled them. A model testing ddc8b6ed6 showed the last on real processes. The group then stays closed after two restarts, until one of the smaller disks is given room. Nothing is lost.
A host that cannot copy a record could serve all the same, if its answers counted only together with those of a host that has the record. But it would then answer before it has caught up, and cannot know that its own disk is not an old one that had confirmed that record. That was not built. The guides say to make room before a restart.
