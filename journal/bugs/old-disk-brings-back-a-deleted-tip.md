# One old disk brings back a deleted tip after its date

    Findings: new
    Status: fixed
    Test: OverdueTipTest

**How it showed.** Found by the second reader of the store, by reading and then in one process. A desk deletes a tip, and is told that the hosts have erased it. After the tip's date, one host is restored from an earlier snapshot.
All three hosts had the tip again, and a colleague who had been away read it, against T25. 179b17f6 let it expire.

**Cause.** A tip that no desk has fetched now outlives its date, but its tombstone and its fetch mark did not. The old disk had neither, so the tip looked unfetched.

**Cure.** Hosts keep a tombstone for 365 days past its date, while they are under 75% full: `oneOldDiskDoesNotBringBackADeletedTipAfterItsDate`.
That had been rejected, since a phrase that is seized later would show on which days its owner wrote. So a listing by box now leaves out whatever has expired, overdue tips included. It takes the phrase and a host's disk, or a desk's credential, to see those days.

**An option that lost.** A serving host could decline to copy an overdue letter. The next host to restart would copy it all the same, since it must not lose one that is truly unfetched.

**What remains.** A disk that is restored more than a year after the date, or after the hosts have been over 75% full, still brings the tip back. A desk that has checked in between does not take it.
