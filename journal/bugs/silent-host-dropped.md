# `publish` dropped a silent host that had the last copy of confirmed mail

    Findings: new
    Status: fixed
    Test: PublicationTest

**How it showed.** It was left by [the cure for `publish`](publish.md). A tip has two receipts, host 2 stops, host 1 returns with an empty disk, and host 2 is removed.
Host 2 then returned with the tip, and the desk did not get it. That broke T38 of [the promises](../../verify/promises/promises-newsroom.md): a pause may cost only time.

**Cause.** Thirty seconds of silence were taken to show that a host was dead, and nobody copies from a removed host.

**Fix.** By [the one rule](publish-through-stale-hosts.md), a host is removed only if it answers, and all that stay have caught up. That they have caught up would do for mail with two receipts, but a silent host may have the only copy of mail with one.
They must have caught up under a roster of the same hosts, since each removal starts that again; and a host no longer gives its old freshness with its new roster.

**Cost.** Removing a dead host always needs `--abandon`. The guide says so. The flag was added to `aHostThatIsDownCanBeRemovedThoughTheOtherCannotCatchUp`, which now also requires the refusal,
to the story `the_dead_host_is_removed…`, and to the replacement of a destroyed host in the two checks under load.

**Rerun.** The case in `PublicationTest`, and on real processes as `a_silent_host_has_the_last_copy`.

**Attacked.** A second reader got mail dropped without `--abandon` in two more ways: [a silent host that the others had forgotten](forgotten-host-dropped.md), and [a running one whose mail was still being copied](leaving-host-not-copied.md). Both are mended.
