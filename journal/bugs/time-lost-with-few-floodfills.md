# With fewer than nine floodfill subnets, every router lost the time after 90 minutes

    Findings: F9
    Status: fixed
    Test: ClockQuorumTest

**How it showed.** With four floodfills and no fault, each relay was unsynchronised for 1 to 25 s after 90 minutes.

**Cause.** A router that was short of samples asked four peers a minute, and floodfills came first. The relays' samples expired,
and the quorum stayed at nine.

**Fix.** A router with fewer than nine samples asks 14 subnets, whether or not it has the time.

**Cost.** In a network of under ten subnets, each router pings every other once a minute.

**Rerun.** `aCalmNetworkWithFewFloodfillsNeverLosesTheTime`, in virtual time. It was not run on real processes.

**Attacked.** Calm networks of 4, 10 and 11 subnets, with two to four floodfills, ran for 130 virtual minutes. No router lacked the time at any second.
