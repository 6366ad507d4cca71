# The epoch missed losses, invented others, and obeyed one host

    Findings: G8, K8, K10
    Status: fixed
    Test: LossWarningTest, HiddenTipsTest, RegressionStoriesTest

**How it showed.** With honest hosts, removing one holder of a tip while the other lost its disk gave no warning. Sources were told that the servers had "restarted together" when none had
(seeds 1101281 and 1107106, where a listed item had merely expired). One hostile host could raise the warning, suppress it, or have a desk say that mail was certainly lost.

**Cause.** Hosts inferred an event, merged their guesses into one number, and readers stated it as a fact.

**Fix.** The epoch, `settled`, the canary and the source's conditional warning are gone. Each host reports its [lineage](../../docs/protocol/newsroom.md#lineage): its own run, and for each peer the
earlier runs of the two whose mail it has copied. A desk checks for each pair of hosts that one of them reaches back to its last complete fetch, and otherwise says that it cannot confirm it. It does so after
incomplete fetches too. A host now counts as caught up only when a further listing shows that its peer did not restart meanwhile.

**Options that lost.** Comparing runs alone is shorter, but warns after every rolling restart, which the guide promises not to do. One list of runs for all peers would let a hostile host vouch for two honest ones.

**Cost.** The listing changed, and grew by 60 to 400 bytes for desks and hosts. Catching up takes one more round trip. A desk also warns, with nothing lost, if between two checks a dead host was replaced by
`add-host` and then `remove-host`, or a host was added and another restarted before it had caught up with it. Nothing can be called certainly lost any more. A source whose reply was lost had only a standing sentence,
[until tips got a checkpoint](source-not-warned-of-lost-reply.md).

**Checkers.** The search's judge no longer excuses a missing warning because a host is hostile, takes "has not caught up" for one, or accepts one after any single restart, and it requires that the warning clears. Its hostile host
now lies about its runs. Its rule for sources, and that of `verify/newsroom`, accept the standing sentence, since the other is gone. `nobodyIsWarnedWhenDisksAreReplacedOneAfterTheOther` has the desks check once between the
restarts and the change of hosts; without that they got [a false warning](false-warning-after-new-host.md), which has since been fixed. Two of the new rules were narrowed after a seed had failed: a check under a fault does not count as the last full one (9301357), and a failure is
excused while every host has lost a removal with its disk (9300856).

**Rerun.** Seeds 1101281 and 1107106, and 8,000 new ones, whose few failures had other causes and were mended. On real processes, rolling restarts and disks (twice over) and the replacement of a running host raised no warning, and both desks were warned when every disk went back.
That check's claim that a source is told "may have lost" fails, since the sentence is gone. No hostile host was run on real processes.

**Attacked.** By reading: a peer that restarts during the copying, runs that a third host supplies, and hosts that are added or removed. No missed loss was found, but for [one race](loss-between-receipts.md), since mended: between one letter's two receipts, the first host loses its disk and
catches up, and then the second loses its disk at once. Four changes of the roster between two checks also warned a desk, with no restart at all, until rosters [listed their changes](false-warning-after-new-host.md). [The changes to the judge](../reviews/changed-tests-hosts.md) were checked, and one excuse was narrowed.
