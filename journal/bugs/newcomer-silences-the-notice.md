# A newcomer's desk ended the daily notice for tips that it could not open

    Findings: new
    Status: fixed
    Test: InboxTest

**How it showed.** Found by a tester of the operator's tools, on real processes. A tip was sealed to Ada, who was away. Ben joined and opened his desk. No host gave the notice after that, so the tip could have expired unread.

**Cause.** A desk acknowledged all up to its cursor, except for tips that lacked files.

**Fix.** It remembers which items did not open, and excepts them too. `aDeskThatCannotOpenATipDoesNotEndItsNotice` shows it.

**Cost.** A desk cannot tell junk from a tip for others, so junk that nobody can open keeps the notice coming until it expires. A desk with over 1,000 exceptions acknowledges nothing, as before. Both err towards a notice too many. Hosts learn which items a desk could not open. The record of a seen item has one more byte, which older programs ignore.

**Attacked.** By a second reader, on real processes. The first case now gives the notice, and a newcomer does not bring it back for a tip that a colleague has fetched. Nothing was found.
