# A full host never caught up, and one that could not erase froze its warnings

    Findings: G14, G17
    Status: fixed
    Test: HiddenTipsTest, HostFaultsTest

**How it showed.** A host with little room skipped an upload that was then abandoned. It said for a month that it had not caught up. And by reading, a failure to erase expired mail skipped the update of the warnings and the status.

**Cause.** `Replicator` waited for everything that it had skipped until it expired. `runUpkeep` did both of its jobs in one `try`.

**Fix.** Only items that the peer has in whole are waited for: an unfinished one has no receipt, and is listed again if it grows. What was skipped in an earlier run of the peer is forgotten once the new run's log has been read.
A failed sweep is now one more warning, and is tried again.

**Cost.** None. **Rerun.** The review's test for the first, and a new one for the second. Neither was shown on real processes.

**Attacked.** By reading: a skipped upload that grows later is listed and waited for, and one that the peer has erased is forgotten. Nothing was found.
