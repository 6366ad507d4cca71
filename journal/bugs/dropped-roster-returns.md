# Changes that `adopt` had dropped could take effect at any later time

    Findings: new
    Status: fixed
    Test: SpareFolderTest

**How it showed.** A spare folder removes host 2 and adds host 3. `publish` refuses, and `adopt` drops both changes. Whoever has host 3's key then gives its roster to a host.
Host 3 joined the newsroom and host 2 left it, past every check of `publish`. No later roster would have prevented that.

**Cause.** [Forks](spare-removal-undoes-another.md) brought it. A lower roster used to be dead; now its changes hold until a roster lists them, and `adopt` did not list them.

**Fix.** `adopt` applies the folder's own changes to the hosts' roster, as a rebase does, with one roster for each, so that `publish` can still remove hosts one at a time. An urgent removal is also no longer lost by following the advice.

**An option that lost.** Listing them without applying them would cancel a removal that a silent host had confirmed.

**Cost.** A host's removal that was signed cannot be taken back, and an unwanted new host must be removed. Changes that a roster of version 2 made are not listed, and are dropped as before.

**Rerun.** Two tests, which failed before. On real processes `the_spare_stick`, which no longer repeats its removal, but not the replay.

**Attacked.** A second reader found that the rebase [could sign a wrong retention](adopt-wrong-retention.md). By reading, adopting twice, adopting a roster with forks, and replaying a roster from before or in between undid no removal.
