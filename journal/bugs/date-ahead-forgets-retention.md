# A renewal under a date far ahead hid stored mail from its source

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** The retention went from 30 days to 7, and the next `renew` ran on a computer whose date was a year ahead. A source was then told that nothing was stored, 19 days early. Renewing with the right date changed nothing.
Found by a tester of the operator's tools, on real processes.

**Cause.** A roster dropped the former retention by the signer's clock, and each roster took it only from the one before.

**Fix.** `publish` refuses a roster that lacks a former retention which an earlier one of the folder has, and which still runs by the network's clock. `renew` takes it from all of the folder's rosters, so the right date mends it.

**An option that lost.** Never dropping it needs no clock. But each later shortening would then keep the desks' keys for the longest retention that the newsroom ever had.

**Cost.** After such a renewal nothing can be published, not even a removal, until `renew` has run with the right date.

**Rerun.** The story, on real processes.

**Attacked.** On real processes the roster was refused, and a renewal mended it. But [a step](step-forgets-retention.md) could still hide mail, which is mended. By reading, hosts copy such mail from each other under any roster, so none was lost.
