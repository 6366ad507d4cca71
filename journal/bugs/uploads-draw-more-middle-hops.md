# A stranger who uploads makes a hidden address keep six tunnels, and not four

    Findings: K80, W31
    Status: open
    Test: BusyHiddenAddressTest.notEvenForTransfers (expected to fail)
    Found by: a model reading the changed tests, at 0bc6f9fe

**How it shows.** Three strangers send long messages to a hidden address, which builds up to two inbound tunnels for transfers beside its two published ones. The test allowed two in all until 129d5033.

**Why it matters.** [Each new middle hop learns a guard](flood-draws-middle-hops.md). In the first 40 s the address drew 10 paths, where the older design drew 12. But tunnels expire, so by arithmetic a lasting upload draws half as many again as four tunnels would.

**Not tried.** Carrying transfers on the published tunnels [showed them in the leases](leases-show-a-transfer.md). Giving a hidden address no wide tunnels would cure both, and make every upload to it slow.
