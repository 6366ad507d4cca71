# An old spare folder that shortens the retention can hide mail early

    Findings: new
    Status: open
    Test: SpareFolderTest

If an old spare folder shortens the retention, and is forced with `--abandon` some days after it signed, mail from those days can be hidden before its time. Sign on the day that you publish.

**How it showed.** The spare's roster ran out on day 35, and the first folder has renewed it. Two hosts confirm a reply on day 60, for 30 days. The spare sets 7 days, and is forced on a host with an empty disk.
On day 90 the source was shown no reply, though it was stored. A desk erases its keys by the same date.

**Cause.** The former retention was counted from the expiry of the signer's own last roster. A renewal is not a listed change, so the other folder's roster is not kept as [a fork](bug-fork-drops-retention.md).

**Partly mended.** It is counted from the day of signing, if that is later. That covers all mail that exists when the spare signs, and costs nothing while the roster is renewed in time.
`anOldSpareThatShortens…` failed before. `norIfItWasSignedLongBefore…` shows the rest. Neither was run on real processes.

**To try.** Count from the new roster's own expiry, since it can be published until then. But after every shortening, desks would then go on keeping keys for the longer time, for up to 35 more days.
Or keep a lower roster as a fork for as long as its mail can outlast the winner's former retention.
