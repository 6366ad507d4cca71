# A spare folder that had outnumbered a removal under version 2 brought a first host back

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** Found by the author of [the same cure for journalists](version-2-hirings-unlisted.md), by reading. Its second reader showed it on real processes: after the spare was forced, the removed host got the next tip.

**Cause.** Every copy of the folder began with roster 1, so a roster that lacks one of its hosts has removed it. But a winner whose list begins after roster 1 did not say which hosts those were.

**Fix.** A folder with such a list names the first hosts in the next roster that it signs, and `adopt` does before it forgets roster 1. The merge infers the removal if either side lists the host so. `--abandon` and `--force` refuse a roster that could list them and does not.

**An option that lost.** Listing them as additions needs no new version, but earlier programs would take a lower spare's list as a reason to bring them back.

**Cost.** 45 bytes for each first host. Such a roster has version 5, which earlier programs refuse, so upgrade hosts and desks before signing. A newsroom that never had a second roster of version 2 is not affected.

**A wrong guess.** The check before `--abandon` compared two lists for equality. While a full list was forgetting the first hosts, it refused a roster that had just been signed.

**Rerun.** Four tests, which fail without the cure, and the case on real processes.

**Attacked.** By a second reader, on real processes. A newsroom with rosters of version 2 ran ecfcc2d8, and was upgraded: the stick first, then one host at a time, then the desk. No tip was lost, an old source and desk worked through the old host, and a spare took over with `adopt`.
While no host was upgraded, `publish` blamed full disks. It now also says that their program may be too old. A folder of 557cbaf4 has formats of version 1, and is refused as such.
Found: [a lower spare still brought a first host back](version-2-lower-spare-adds-host.md). There was no test vector of version 5, and now there is. The kind *first host* has become [*host named*](version-2-added-host-counts.md), with the same bytes.
