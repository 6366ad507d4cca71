# A key that was never started ousted a healthy host

    Findings: new
    Status: fixed
    Test: GroupFolderTest.aKeyThatWasNeverStartedOustsNobodyAndCanBeCancelled
    Found by: a model testing the operator's tools, at bac96f4a

`mail-hosts replace 2` was run, and its key left unused. The key of a later `replace 3 --seized` ousted host 2 as well, and the group closed.

**Cause.** A folder kept one view, of seatings in force and seatings that waited alike, and put it in every key. Newsrooms did the same.

**Fix.** `Seats` keeps the two apart. `status` names a key that waits, and `--cancel` deletes it. A seat that is replaced twice keeps its running host among the formers. See [the decision](../decisions/who-holds-a-seat.md).

**Cost.** While a key waits, each command that goes online spends up to 10 s asking whether its host has started.
