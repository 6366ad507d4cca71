# A flood makes the hosts erase an unfetched tip that is past its date

    Findings: K6
    Status: open
    Test: UnfetchedMailTest
    Found by: a model reading the project's documents and journal, at bac96f4a

**How it shows.** A tip that no desk has fetched is kept past its date only while its host is under 75% full. A stranger who fills it that far ends the grace. No tip goes before the date on its receipt.

**Cause.** A host's room is finite, and it cannot tell an unfetched tip from junk that no desk can open. So a flood must cost either old letters or new ones.

| option, none of them built | what it loses |
| --- | --- |
| Refuse new mail instead | Nobody but its author can delete junk that does not open, so one flood would close the newsroom for good |
| Erase the latest overdue letter first | One flood would hold the room for good, and no later tip would have any grace |
| Let desks release what they cannot open | That was the rule at bac96f4a, and [it lost tips with no flood](shorter-retention-releases-unread-tip.md) |

**Left to try.** Refuse new mail, and give the administrator a signed order that releases all overdue letters up to a day. A person would then decide on each loss.
The grace also ends if [two disks have lacked the tip](old-disk-revives-an-expired-tip.md), or if one of two hosts lies when the other restarts.
