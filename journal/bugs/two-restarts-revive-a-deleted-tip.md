# With two hosts, a deleted tip can come back after its date

    Findings: K8, C3, C4
    Status: fixed
    Test: UnfetchedMailTest, RegressionStoriesTest
    Found by: a model reading the project's documents and journal, at bac96f4a

**How it showed.** A tip is deleted, and its tombstone expires. Every journalist who had fetched it is removed. Both hosts then restart together, one from a disk that still has the tip, and a colleague who never had it reads it.

**Cause.** [Nothing shows which disk is the old one](old-disk-revives-an-expired-tip.md), and a removed journalist's fetch marks do not count.

| option, none of them built | what it loses |
| --- | --- |
| Let those marks count | A tip that only the leaver had fetched would be erased unread. With a hostile host, a removed key could end every tip's grace |
| Keep tombstones for longer | A seized phrase would show on which days its owner wrote |

**Fix.** A disk that has served with anyone's fetch mark for a letter is not from before that letter. So if it lacks the letter, it has erased it, and its word counts as a serving host's does.
A mark may be copied before its letter. So only those count that the disk had when it was opened, and none if it has copied a mark since it last served.

At first any copying ended that, so a third restart brought the tip back: an old disk always has expired prekeys to give. And a desk that deleted a tip before its files had come made no mark.
A desk now marks each letter whose deletion every host has confirmed. Both stories failed in virtual time before that.

**What it costs.** One more round trip for a deletion. Two more writes of the label when one of two hosts copies a mark while it catches up. `overdue.pml` does not have this rule.

**Limits.** Marks last a year past their date, while there is room. With an older backup the two disks are like those of a tip that nobody has fetched and a backup from before it, so the tip is kept.
Only a record of every letter that lasts for ever could tell those apart, and it would tell whoever seizes a host how much mail the newsroom has ever had, and when.
It now takes a reboot of the intact host, since [one whose router has only restarted serves on](restart-beside-a-dead-host.md).

The threat model and the journalists' guide denied this case, and that a hostile host which answers alone can show a deleted tip. Both now state them.
