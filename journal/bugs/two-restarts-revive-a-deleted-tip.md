# With two hosts, a deleted tip can come back after its date

    Findings: K8, C3, C4
    Status: fixed
    Test: UnfetchedMailTest
    Found by: a model reading the project's documents and journal, at bac96f4a

**How it showed.** A tip is deleted, and its tombstone expires. Every journalist who had fetched it is removed. Both hosts then restart together, one from a disk that still has the tip, and a colleague who never had it reads it.

**Cause.** [Nothing shows which disk is the old one](old-disk-revives-an-expired-tip.md), and a removed journalist's fetch marks do not count.

| option, none of them built | what it loses |
| --- | --- |
| Let those marks count | A tip that only the leaver had fetched would be erased unread. With a hostile host, a removed key could end every tip's grace |
| Keep tombstones for longer | A seized phrase would show on which days its owner wrote |

**Fix.** A disk that has served with anyone's fetch mark for a letter is not from before that letter. So if it lacks the letter, it has erased it, and its word counts as a serving host's does.
A mark may be copied before its letter. So only those count that the disk had when it was opened, and none if it has copied anything since it last served.

**What it costs.** Two more writes of the label when one of two hosts catches up. `overdue.pml` does not have this rule.

**Limits.** Marks last a year past their date, and a desk that deletes a tip before it has the files makes none. A restart in the middle of that catching up also keeps the tip.
A cure for the first two, which was not built: a new kind of record, with the letter's id and its delete token encrypted under the payload's digest. Only a reader can make it, only a host that has the letter can check it, and no phrase leads to it.

The threat model and the journalists' guide denied this case, and that a hostile host which answers alone can show a deleted tip. Both now state them.
