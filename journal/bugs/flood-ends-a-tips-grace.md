# A flood makes the hosts erase an unfetched tip that is past its date

    Findings: K6
    Status: fixed
    Test: UnfetchedMailTest.aFloodDoesNotEndItsGrace
    Found by: a model reading the project's documents and journal, at bac96f4a

**How it showed.** A tip that no desk had fetched was kept past its date only until its host was nearly full. A stranger who filled it that far ended the grace. No tip went before the date on its receipt.

**Cause.** A host's room is finite, and it cannot tell an unfetched tip from junk that no desk can open. So a flood must cost either old letters or new ones.

| option, none of them built | what it loses |
| --- | --- |
| Only refuse new mail | Nobody but its author can delete junk that does not open, so one flood would close the newsroom for good |
| Erase the latest overdue letter first | One flood would hold the room for good, and no later tip would have any grace |
| Let desks release what they cannot open | That was the rule at bac96f4a, and [it lost tips with no flood](shorter-retention-releases-unread-tip.md) |

**Fix.** Full hosts refuse new mail. `newsroom renew --release-overdue` signs a roster entry that releases what has expired by that day, and hosts erase only as much of it as they need. So a person decides on each loss.

**What it costs.** After a flood that fills the hosts, the newsroom takes no mail until the quota is raised, or the junk has expired and is released. Without a flood, a junk letter every few days keeps all files past their dates, which fills the hosts slowly. They warn, and name the command.
bac96f4a cannot read a release.

**Limits.** The grace still ends if [two disks have lacked the tip](old-disk-revives-an-expired-tip.md), or if one of two hosts lies when the other restarts.
