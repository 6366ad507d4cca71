# One subnet could use up a router's signature checks

    Findings: new
    Status: fixed
    Test: SyncFloodTest, FairTokenBucketTest

**How it showed.** Found by the second reader of [the cure for one address's floods](one-address-spends-shared-work.md), on real processes. From 32 sites of one subnet, 4,000 forged router infos a second went to a floodfill, which is 6 Mbit/s.
It then ignored 18 and 19 of 30 router infos from another subnet. With the same flood from one site, it ignored none. No release had this fault.

**Cause.** That cure shared the checks by position. A subnet has 64 positions, and sixteen shares are the whole rate.

**Fix.** A subnet has one share of the reserve, and each of its positions a sixteenth of that. The test in `SyncFloodTest` fails without this.

**Rerun.** None of 30 was ignored, in two runs.

**Cost.** While checks are short, a position is sure of two a second, and not of 31. It can list only one router. As before, sixteen sites can crowd out the rest of their own subnet.

**What failed.** The harm to a real newcomer could not be measured, since it tries again and has several floodfills. Under the flood, four of four were found reachable. The time until a new floodfill was known varied as much in the control.
