# `publish` gave a removal to hosts that could not vouch for their roster

    Findings: new
    Status: fixed
    Test: PublicationTest

While no host that was up to date answered, `publish` could report a failure and take effect all the same. From an old spare folder it could then bring back a removed journalist,
and removing two silent hosts one at a time dropped their mail without `--abandon`.

**How it showed.** In an attack on [the cures for `publish`](publish.md), with `FakeNewsroom`.

1. Ada, Ben and Cy are in the roster, and host 1's disk is copied. Cy is removed, the folder is copied to a spare, and Ben is removed. Host 2 stops, and host 1 returns on the old disk.
   The spare is renewed twice and published. The command failed. Once host 2 was back, the roster had Ada and Ben.
2. Hosts 3 and 4 are added, and hosts 1 and 2 go silent with a confirmed tip. Host 1 is removed, and `publish` failed. Host 2 is removed, and `publish` succeeded. Host 3 had none of the mail.

**Cause.** `publish` needed no conclusive view if the roster removed anyone, and went by a stale host's roster to see that. It then stored the roster, and only afterwards failed to read it back.
Two earlier cures had each added a case: one for renewals, and one for two silent hosts.

**Fix.** Those cases are deleted, with the giving of rosters during the wait. `Survey` has the rule: silence counts for nothing. A host that is not stale must show the roster in use, and
a host leaves it [only if all answer and the others have caught up](silent-host-dropped.md). Otherwise nothing is sent, and the refusal says what `--abandon` risks. Any failure after a roster was sent says that it may be in effect.
Hosts are counted only if they show the roster afterwards.

**A wrong guess.** A *conclusive* view is not enough. A wiped host and an added one are all the hosts of the roster in the latter's key, so their two stale answers would have dropped a silent third.

**Siblings.** The roster in an added host's key had two more ways past `publish`. The host gave it to a stale peer. And it showed it to a desk that had the new invitation too early, which gave it to everyone.
It now does neither, and does not store it, so a restart cannot make it seem published. Also, a hostile host could block its own removal for ever by showing a rival of the roster that had been adopted.

**Cost.** While only stale hosts answer, even a journalist's removal needs `--abandon`, and the refusal takes 60 s. An added host whose disk is empty takes no provisional tip until it has heard from another.

**Checkers.** The search now draws a spare folder, and a host's removal, while one host is silent and another has lost its disk. It has two more checks: no host takes a removed journalist back, and none is removed
unforced with the last copy of a letter. With the cures taken out, 9 of 400 seeds fail those. Its administrator passes `--abandon` if all hosts wait for one that was switched off, and publishes again if hosts report a fork.
Seed 20301233 showed an error of the judge: it took a tip for destroyed that a late request had stored again, and that was deleted while its source counted it. A tip that a host had when the visit began may now be counted.

**Rerun.** Both cases in `PublicationTest`. On real processes all the `roster` stories, with two new ones for a silent host and a spare stick, but not these two cases exactly; and three hosts under load, with hosts replaced. After the changes above, 2,200 new seeds of the search, from 20400000, showed nothing.

**Attacked.** A second reader ran both cases on real processes, and they hold (`the_spare_stick_meets_a_disk…`, `two_silent_hosts_are_removed…`). So did `verify/newsroom/run` with three hosts. But the rule missed [a host that the roster in use does not name](forgotten-host-dropped.md), which is mended.
