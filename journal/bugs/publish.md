# `publish` brought back a removed journalist, and dropped hosts whose files nobody had copied

    Findings: B14, B9
    Status: fixed
    Test: PublicationTest

**How it showed.** `publish` refused a spare stick's roster, and advised renewing it until its number was higher, which brought Ben back. And after `add-host` twice and `remove-host` twice, the new hosts said that they had caught up, with
0 bytes of a confirmed file.

**Cause.** `publish` gave the roster to the hosts first, and looked at theirs afterwards, and only at its number.

**Fix.** The file `roster` keeps the rosters that it replaced. `Publication` first asks for the hosts' roster, and stops if the folder did not sign it, whatever the numbers are. It says how they differ, and `newsroom adopt` takes
theirs over. A host that answers is removed only by itself, and only when all that stay have caught up; the rosters in between are published to get there. `--abandon` overrides that.

**Options that lost.** Hosts could go on copying from a removed host. But removing a hostile host is how one ends its hold on the others, and a restart would forget the debt.

**A sibling.** A host's key carries a roster, which that host gave to the others when it started, past all these checks. It now does so only if that roster differs from theirs by nothing but added hosts, or once someone else has shown it that roster.

The search, once its administrator used these checks, found `publish` waiting for ever for hosts that had lost an earlier removal (seed 9301802). While it waits, it now gives them the newest of the hosts' own rosters, if that drops
only hosts that are silent.

**What remained.** One host that did not answer for 30 s was taken to be dead, and a spare folder that removed someone was published even if only a host with an old disk answered.
[One rule](publish-through-stale-hosts.md) has since replaced these cases, and the giving of rosters while it waits.

**Cost.** One more round trip for `publish`, and up to 60 s of waiting for each host that is removed. The file `roster` grows by a roster with each change, up to 256.

**Rerun.** Both cases on real processes, and the replacement of every host, one at a time. `adopt`, `--abandon` and the sibling only in tests and the search.

**Attacked.** Both bugs came back by other ways. With both old hosts silent for 30 s, `publish` dropped them, and all their mail; that now needs `--abandon` (`twoSilentHosts…`). And while only a host with an empty disk answered,
a spare folder's renewal was given to it before the command failed, and Ben was back; the command now fails first (`aHostWithAnOldDiskDoesNotVouch…`). Both tests failed. Neither case was run on real processes, but the three earlier ones were run again, and hold.

**Attacked.** A later reader ran more cases. Both bugs still came back while only stale hosts answered: [a bug of its own](publish-through-stale-hosts.md).
