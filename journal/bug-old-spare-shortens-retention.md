# An old spare folder that shortens the retention can hide mail early

    Findings: new
    Status: open
    Test: SpareFolderTest

If an old spare folder shortens the retention, and is forced with `--abandon` some days after it signed, mail from those days can be hidden before its time. Sign on the day that you publish.

**How it showed.** The spare's roster ran out on day 35, and the first folder has renewed it. Two hosts confirm a reply on day 60, for 30 days. The spare sets 7 days, and is forced on a host with an empty disk.
On day 90 the source was shown no reply, though it was stored. A desk erases its keys by the same date.

**Cause.** The former retention was counted from the expiry of the signer's own last roster. A renewal is not a listed change, so the other folder's roster is not kept as [a fork](bug-fork-drops-retention.md).

**Partly mended.** It is counted from the day of signing, if that is later. That covers all mail that exists when the spare signs, and costs nothing while the roster is renewed in time.
`anOldSpareThatShortens…` failed before.

**Mended further.** If the signer's own roster has run out, it is counted from the new roster's expiry, since that can be published until then. `norIfItWasSignedLongBefore…` failed before.
After such a shortening desks keep keys, and sources ask for boxes, by the longer retention for as many more days as the new roster lasts. Nothing was run on real processes.

**What is left.** The spare shortens while its own roster is in date, or renews the shortened roster later, and is then forced. `norIfTheShorteningRanOut…` shows it.

**Tried.** Always counting from the new roster's expiry keeps keys longer after every shortening, and that test still fails. The signer cannot know whether its shortening was published, so the cure belongs in the merge.

**To try.** Keep a lower roster as a fork for as long as its mail can outlast the winner's former retention. The merge has no clock, so a winner's own ancestors must not become forks once it has dropped its former retention,
and `publish` and `adopt` must know a fork that lists no missed change.
