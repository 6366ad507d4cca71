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

## No cure keeps T20

In one world the third host is down, and the two others have rebooted on their own disks, in a newsroom where Ben still works. In the other he was removed, and the two have disks from before that. Both disks, both memories and all that the source can reach are the same.
T20 demands a tip in the first world, which Ben must be able to read if he is the only journalist who comes. So the same bytes are sent in the second, and he can read them there.

| a design that sends all the same | why it is no cure |
| --- | --- |
| Ben's part of the seal needs a colleague's help | So would Ada's, and her only colleague may be Ben |
| It needs a key of the two hosts, which they use once they have caught up | Honest hosts already keep the tip from him. One that is hostile, or whose disk is taken, gives up the key with it |
| The tip is sealed to the root key, and the administrator passes it on | The root key then reads tips, and nothing arrives while it is offline |

So it can end only if T20 is withdrawn. T33 already leaves this case out.

**A second reader, a model that wrote none of it: the argument holds only in part.** The two worlds are the same if both machines have rebooted, and T20 has no limit of time. Three things escape it. None was built or run.

1. *Disks that go back with no reboot.* `Checkpoint` then sees that the disk is not the one which it left, and only gives up its run. If such a host said so, and did not count for `isSeconded`, T20 would be kept, since a host that has rebooted has no such evidence.
2. *The table's second row takes one host's key to suffice.* If Ben's part needed shares of two of the three hosts, one liar or one seized disk could not give it to him, and the tip would still outlast a lost disk. That is a new format of seal.
3. *A disk can show when it last served.* If consent needed that to be under a day ago at both hosts, a removal would be final after a day, and not after the roster's 35. T20 would then last for a day, so this trades one row for the other.
