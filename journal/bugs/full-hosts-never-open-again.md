# Hosts with unequal full disks stayed closed after a restart

    Findings: new
    Status: fixed
    Test: FullHostsTest.mailThatTwoHaveRefusedDoesNotKeepThemFromOpeningAgain, norDoesMailThatOneHasRefusedWhileTheOtherWasDown, hostsOpenAgainThoughOneHasMoreMailThanTheOthersHaveRoomFor, alsoIfOnlyTheSmallerOnesRestart
    Found by: a model testing b664abbb

**How it showed.** Mail filled hosts of 40, 44 and 80 MiB, and a sender tried a few more times. After a shared power cut the group stayed closed, so no mail could be read to make room. A model testing ddc8b6ed6 showed the same after an upgrade from b664abbb.

**Cause.** The largest host went on taking mail that the others refused. That failed, but it stayed. A host serves only once it has copied all that the others have, and the second had no room for it.

**Cure.** A host refuses new mail while both others say that they are full, or one says so and the other has not answered for 10 s, since none could be confirmed. They say so while they can still copy at least 1.5 MiB.

The largest can still have more than the others have room for: if both were down while it took failing mail, or if b664abbb filled them. The two then answer as its [arbiters](../decisions/arbiters.md), so the mail can be read, and they catch up as that frees room.
On real processes, hosts that b664abbb had filled were upgraded one at a time. Two stayed catching up, and all 59 stored messages were read.

**What it costs.** When one of two full hosts is given room, the third may refuse one more message before it hears of that. While there are arbiters, the group needs its largest host, and works as if a third were silent.
[One case is left](no-host-has-room-for-all.md).
