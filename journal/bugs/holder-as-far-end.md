# The holders of a router's backups were the far ends of its tunnels

    Findings: new
    Status: fixed
    Test: HiddenServerTest

**How it showed.** Suspected by the author of [the cure for cards that see restarts](cards-and-new-guards-see-restarts.md), and found by its second reader, on real processes. Among twenty relays, four could end the tunnels of three unlisted routers.
Those sent to one, three and all four of them at each restart. Such a relay sees a tunnel lead to a destination, and sees it fall silent together with a link whose IP address it knows.

The same record showed the holders grow: ten or eleven relays saw the first restart, and thirteen went on hearing from a router after its line had failed once.

**Cause.** Holders were drawn from all relays, and paths took no notice of them. A guard counted as a holder only while it carried a tunnel, so each moment without tunnels added strangers for good.

**Fix.** An unlisted router takes its guards first, then relays that cannot be far ends, and last those at which a tunnel ends. Its tunnels avoid its holders as they do its cards. Holders that have just died come after all others, since they may still be listed.

**What went wrong.** Preferring the guards did not suffice at first: an outage takes them off the list of relays.
And when many of the preferred relays had died, finding ten live ones took over three minutes, which `aHolderThatBecomesAGuardIsCountedOnce` showed. After a death the next review now comes in 5 s, and not 30.

In the same run on real processes, the same ten relays saw each of three restarts and the end of the outage, and none of them could be a far end.
The `unlisted` plan kept its promises on seed 9302, apart from the stated limit of R30. `sim --explore --unlisted --seed 95200000` failed none of 60 seeds, and counted one apart, as it did before.

**Cost.** Relays in low positions hold all backups of unlisted routers. A holder that was chosen earlier stays one, and is only avoided as a far end.

**Elsewhere.** [Among a dozen relays there were too few others](holder-as-far-end-among-few.md).

**Attacked.** By a third reader, on real processes, with twenty relays, fourteen of them floodfills. An unlisted router lost all but its destination's key, and its four cards and five or six of the other relays to which it had been sending died with it.
It was reached again after 9 to 12 s, six times of six. In two of those runs its packets were recorded for longer than a keepalive takes, and went to ten relays beside its cards. Not tried: NAT, and networks in which the cards and all holders are under half.
With eight floodfills the same fault left only one, and [the router did not come back](last-floodfill.md), which is older than this cure. The change to the fixture `Machine` keeps every existing test's router as it was.
