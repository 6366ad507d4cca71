# A source could not tell that a reply was lost

    Findings: new
    Status: fixed
    Test: LossWarningTest

**How it showed.** By comparing T15 of [the promises](../verify/promises/promises-newsroom.md), "if every copy may be lost, desks and sources are warned", with [what the judges still asked](changed-tests-hosts.md). If every host went back to a disk from between a tip and its reply,
the visit read exactly as if nobody had answered.

**Cause.** [The lineage](bug-epoch.md) needs a checkpoint to compare with, and a source keeps nothing.

**Fix.** The tip keeps it. One more slot, which only the source can open, has the hosts and their runs from just before it was sealed. Hosts give their lineage to sources too, and a visit applies the desk's own rule, now in `Checkpoint`, to every stored tip.
Readers skip the slot like anyone else's, so letters of both kinds are still read.

A desk's checkpoint moves on at each check, and a tip's cannot. So after a host was removed, the next restart of its peer would have warned every earlier source, against T16. A host that catches up after a removal now says so with a token for that pair, which passes from run to run. Only sources accept those.

**Options that lost.** A larger memo would have made stored tips unreadable. A time since which each host has had no break needs the tip's time, and letters have only a day. Desks could send lost replies again, but that warns nobody meanwhile.

**Cost.** 1,168 bytes and about 9% more proof of work for a short tip. The listing changed, and strangers can read in it how often hosts have restarted. The warning lasts as long as the tip does. It also comes, with nothing lost, if two hosts were both silent when the tip was sealed.

**Limits.** If none of a source's tips is stored, nothing shows that they wrote, and they are told that nothing is stored, or that their tips and any reply may have been lost. That was so under the epoch too. A hostile host can forge a token, and so hide from a source, but not from a desk, what a removed host and one other have lost.

**Checkers.** The search's `LOSS` again needs the real warning while an earlier tip is stored, and its `REASON` now checks a source's warning. The stories of `verify/promises/newsroom` need the real warning again. `verify/newsroom` still accepts the standing sentence.

**Rerun.** 900 new seeds under the stricter judge. On real processes the source was warned when every disk went back, and when the dead host was removed beside an old disk, and was not when disks or a host were replaced one at a time.
