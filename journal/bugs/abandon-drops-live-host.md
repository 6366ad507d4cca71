# `publish --abandon` dropped a healthy host before its mail was copied

    Findings: new
    Status: fixed
    Test: PublicationTest

**How it showed.** Found by a tester of the operator's tools, on real processes. One of two hosts is dead, and the newsroom moves to two new ones as the guide says. `--abandon` dropped the other old host too, with the only copy of a confirmed tip.

**Cause.** The option skipped every check, and not only those that a dead host makes impossible. Nor could the operator wait for a sign, since no host says that it has caught up while one is dead.

**Fix.** `--abandon` now waives only hosts that stay silent for 30 s (`Salvage`). The new hosts are brought in by the rosters in between, asked to catch up afresh, and then asked with which hosts they have. A seized host can answer and yet hold that up for ever,
so what the option used to do is now `--force`.

**An option that lost.** Publishing the dead host's removal first needs no new request. But no such roster exists if the operator removed the live host first.

**Cost.** One more request, *get copied*, and one more option. Dropping a silent host takes 30 s. `--force` drops every removed host at once, as its help and the guide say.

**Checkers.** The search's administrator passes `--force` where a host is hostile, which is what `--abandon` did before.

**Rerun.** The tester's cases on real processes: host 2 restarted, host 2 on a slow line with 60 MB, and the control. The other order of removals is the story `the_newsroom_moves_after_a_host_has_died`.
Of 1,500 new seeds of the search, 9601059 and 9601432 failed, as they do without this change: the judge wanted two receipts from a newsroom that was left with one host. It now wants one there.

**Attacked.** On real processes, the guide's rows for a dead and a seized host held. The row for moving [lost a tip that came meanwhile](abandon-drops-two-live-hosts.md).
Only read: a host that is paused or restarting for those 30 s is dropped like a dead one, and `publish` does not say which hosts were silent. Such a host now [forwards its mail](removed-host-keeps-its-mail.md). The checkers' changes [were read too](../reviews/changed-tests-moving-hosts.md).
