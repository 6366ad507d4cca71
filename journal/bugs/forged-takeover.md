# One hostile host could hide from a source what a removed host and another had lost

    Findings: new
    Status: fixed
    Test: LossWarningTest

**How it showed.** As a stated limit of [the source's warning](source-not-warned-of-lost-reply.md), against T54. Host 2 died, host 1 lost its disk, and host 2 was removed. Host 3 then made the warning go away.

**Cause.** The token that let a tip's checkpoint outlast a removed host was a run and two addresses, all of them public. Any host could make one, or push the real ones out of the list.

**Fix.** The host that stays signs a `Handover` of its runs with the removed one, at the moment of the removal, so one that had lost its disk cannot sign for the old runs. Others keep it once they have copied from that host, and at most eight of one signer.
The test failed with a token that host 3 had made.

**What no fix can change.** If the honest host signs and loses its disk afterwards, a hostile one can show the handover and withhold the mail. It could do the same after really copying it, so this is no more than a false receipt allows.

**Cost.** At least 138 bytes and one check of a signature in each listing, for each host that outlived another, up to 32.

**Rerun.** See [the false warnings](false-warning-to-sources.md).

**Attacked.** By reading only: a forged or replayed handover, one signed from an old disk, crowding out, and catching up again gave nothing. A doubt about [a full host](full-host-takes-over.md) proved true.
