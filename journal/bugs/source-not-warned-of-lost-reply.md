# A source could not tell that a reply was lost

    Findings: new
    Status: fixed
    Test: LossWarningTest

**How it showed.** By comparing T15 of [the promises](../../verify/promises/promises-newsroom.md), "if every copy may be lost, desks and sources are warned", with [what the judges still asked](../reviews/changed-tests-hosts.md). If every host went back to a disk from between a tip and its reply,
the visit read exactly as if nobody had answered.

**Cause.** [The lineage](epoch.md) needs a checkpoint to compare with, and a source keeps nothing.

**Fix.** The tip keeps it. One more slot, which only the source can open, has the hosts and their runs from just before it was sealed. Hosts give their lineage to sources too, and a visit applies the desk's own rule, now in `Checkpoint`, to every stored tip.
Readers skip the slot like anyone else's, so letters of both kinds are still read.

A desk's checkpoint moves on at each check, and a tip's cannot. So after a host was removed, the next restart of its peer would have warned every earlier source, against T16. A host now [signs for that pair](forged-takeover.md), and its word passes from run to run. Only sources accept those.

**Options that lost.** A larger memo would have made stored tips unreadable. A time since which each host has had no break needs the tip's time, and letters have only a day. Desks could send lost replies again, but that warns nobody meanwhile.

**Cost.** 1,168 bytes and about 9% more proof of work for a short tip. The listing changed, and strangers can read in it how often hosts have restarted. The warning lasts as long as the tip does.

**Limits.** If none of a source's tips is stored, nothing shows that they wrote, and they are told that nothing is stored, or that their tips and any reply may have been lost. That was so under the epoch too.

**Checkers.** The search's `LOSS` again needs the real warning while an earlier tip is stored, and its `REASON` now checks a source's warning. The stories of `verify/promises/newsroom` need the real warning again. So does `verify/newsroom`.

**Rerun.** 900 new seeds under the stricter judge. On real processes the source was warned when every disk went back, and when the dead host was removed beside an old disk, and was not when disks or a host were replaced one at a time.

**Attacked.** The tokens [could be forged](forged-takeover.md), and the warning [came falsely in three ways](false-warning-to-sources.md). Forks were only read: a handover is signed on a removal that holds in the merged roster, and no fork undoes one.
The lineage gives a stranger a count of restarts and no times, and the run in each directory already showed a restart as it happened. The checkpoint needs the phrase, and narrows the day of a tip only if a host restarted on it. Neither says where anyone is.
