# A spare folder that had outnumbered a removal under version 2 brought a first host back

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** Found by the author of [the same cure for journalists](bug-version-2-hirings-unlisted.md), by reading. Its second reader showed it on real processes: after the spare was forced, the removed host got the next tip.

**Cause.** Every copy of the folder began with roster 1, so a roster that lacks one of its hosts has removed it. But a winner whose list begins after roster 1 did not say which hosts those were.

**Fix.** A folder with such a list names the first hosts in the next roster that it signs, and `adopt` does before it forgets roster 1. The merge infers the removal if either side lists the host so. `--abandon` and `--force` refuse a roster that could list them and does not.

**An option that lost.** Listing them as additions needs no new version, but earlier programs would take a lower spare's list as a reason to bring them back.

**Cost.** 45 bytes for each first host. Such a roster has version 5, which earlier programs refuse, so upgrade hosts and desks before signing. A newsroom that never had a second roster of version 2 is not affected.

**A wrong guess.** The check before `--abandon` compared two lists for equality. While a full list was forgetting the first hosts, it refused a roster that had just been signed.

**Rerun.** Four tests, which fail without the cure, and the case on real processes.
