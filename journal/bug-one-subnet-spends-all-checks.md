# One subnet can use up a router's signature checks

    Findings: new
    Status: open
    Test: SyncFloodTest

**How it showed.** Found by the second reader of [the cure for one address's floods](bug-one-address-spends-shared-work.md), on real processes. From 32 sites of one subnet, 4,000 forged router infos a second went to a floodfill, which is 6 Mbit/s.
It then ignored 18 and 19 of 30 router infos from another subnet. With the same flood from one site, it ignored none.

**Cause.** That cure shared the checks by position. A subnet has 64 positions, and sixteen shares are the whole rate.

**A cure that was built.** A subnet had one share of the reserve, and each of its positions a sixteenth of that. Then none of 30 was ignored, in two runs, and core's tests passed. It was left out because the simulator's tests had not finished in time.

**Why the first cure stays.** Without it, one address takes the router's whole thread.

**What failed.** The harm to a real newcomer could not be measured, since it tries again and has several floodfills. Under the flood, four of four were found reachable. The time until a new floodfill was known varied as much in the control.
