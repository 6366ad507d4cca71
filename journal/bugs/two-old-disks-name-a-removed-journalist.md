# Two hosts with old disks can have a tip sealed to a journalist who has left

    Status: open
    Test: FewHostsTest.norIfTwoHostsOfThreeHaveDisksFromBefore (expected to fail)

**Found by** reading, when [sealing on one host's word](tip-sealed-on-one-hosts-word.md) was ended. The test shows it.

**How it shows.** Ben is removed. Of three hosts one is down, and two have disks from before the removal. A source is told that the list cannot be checked, consents, and the tip is sealed to Ben too.
If one of the two is hostile and says that it serves, a warning is all that the source gets. A liar can also give its roster to a host that has lost its disk, and a source who consents then seals to Ben. Honest hosts do not give Ben the tip.

**The cure that is left** is to seal only when two hosts serve. Then no tip could be sent while one host of three is down and another has merely restarted, which are two ordinary faults, and which T19 promises against.
[A router's restart no longer counts](restart-beside-a-dead-host.md), so that would now stop tips only after [a reboot](reboot-beside-a-dead-host.md). Provisional tips, their warnings and `--send-unchecked` could then all go.

A smaller step ends the case without a liar: `DirectoryView.isSeconded` requires that one of the two serves. It stops tips only if one host is down and both others have rebooted, which no source can tell from two old disks.
It was not taken, since T20 and the stories `three_hosts_one_down_both_restarted` and `three_hosts_one_down_others_restart` promise a tip in just that case.
