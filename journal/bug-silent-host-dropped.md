# `publish` drops a silent host that has the last copy of confirmed mail

    Findings: new
    Status: open
    Test: PublicationTest

If a host is removed while it does not answer, and the host that stays has lost its disk, `publish` drops confirmed mail that only the silent host has, without `--abandon`.

**How it showed.** It was left by [the cure for `publish`](bug-publish.md). In `aSilentHostIsNotDroppedWithTheLastCopyOfATip`, a tip has two receipts, host 2 stops, host 1 returns with an empty disk, and host 2 is removed.
Host 2 then returns with the tip, and the desk does not get it. That breaks T38 of [the promises](../verify/promises/promises-newsroom.md): a pause may cost only time. It was not run on real processes.

**Cause.** `Publication.isSafe` accepts a roster if no leaving host answers, whether or not those that stay have caught up. Thirty seconds of silence do not show that a host is dead, and nobody copies from a removed host.

**To try next.** No cure was tried. Unless all that stay have caught up, refuse, and name `--abandon`. Removing a dead host after the other has restarted (T19) then needs that flag,
in the guide and in `aHostThatIsDownCanBeRemovedThoughTheOtherCannotCatchUp`. The same rule should mend [two silent hosts](bug-publish-through-stale-hosts.md).
