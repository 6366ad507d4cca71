# `publish` removed a running host before its mail had been copied

    Findings: new
    Status: fixed
    Test: PublicationTest

**How it showed.** Host 1 is cut off, and host 2 alone signs for a tip with a file. Host 1 is back, and is still copying the file. Host 2 is removed, and `publish` succeeded without `--abandon`.
The file was lost, though no disk had failed. The guide leads there: it says to start a failing host once more, so that its mail is saved.

**Cause.** "Caught up" means that a host has what the others had when it started. That covers mail with two receipts, but not what came later with one.

**Fix.** `publish` first asks the hosts that stay to catch up afresh, and counts only answers from after that. The request carries a permit for the roster that is about to be published, so a stranger cannot make it.
A host goes on from its place in each log, so a repeated `publish` does not start the work again.

**Options that lost.** A host could say when it last had everything, but that would tell strangers when tips arrive. A removed host could hand its mail over, but it may be switched off as soon as `publish` ends.

**Cost.** One more request in the protocol, and two more round trips for a removal. The hosts say meanwhile that they have not caught up, and go on saying so if the leaving host dies just then.
A tip that reaches only the leaving host after that has the one receipt that its author is told of, and no more.

**Rerun.** The case in `PublicationTest`, where it failed before, and on real processes as `the_only_host_that_signed_is_removed`.

**Attacked.** The request first carried the roster itself, and a hostile host [could publish it at once](catch-up-gives-roster-away.md). By reading: the request needs the permit for a higher roster of this newsroom, makes no host stale, and only delays what a host inherits.
A listing that is under way does not count for it, and if no host takes it, nothing is published.
