# A stranger who uploads makes a hidden address keep six tunnels, and not four

    Findings: K80, W31
    Status: open
    Test: BusyHiddenAddressTest.notEvenForTransfers (expected to fail)
    Found by: a model reading the changed tests, at 0bc6f9fe

**How it shows.** Three strangers send long messages to a hidden address, which builds up to two inbound tunnels for transfers beside its two published ones. The test allowed two in all until 129d5033.

**Why it matters.** [Each new middle hop learns a guard](flood-draws-middle-hops.md). In the first 40 s the address drew 10 paths, where the older design drew 12. But tunnels expire, so by arithmetic a lasting upload draws half as many again as four tunnels would.

**Tried.** Carrying transfers on the published tunnels [showed them in the leases](leases-show-a-transfer.md). With no wide tunnels for a hidden address the test passes, but 16 MiB took 17.9 s to arrive in place of 7.3 (simulated, one run), and `FastTransferTest` fails. It was not kept.

**Reduced since.** The two further tunnels also [use the address's lasting middle hops](../decisions/lasting-middle-hops.md), if any is wide enough. So they cost a few draws in twelve hours, and not two in ten minutes.
