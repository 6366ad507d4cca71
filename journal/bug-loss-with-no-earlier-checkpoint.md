# A reader who looks like a newcomer is not warned of mail that two hosts have lost

    Findings: new
    Status: open
    Test: LossWarningTest

It takes the loss of both copies of a letter, and of everything that shows that its reader had been there before. So copy a desk with `desk backup`, and replace no disk until the other hosts have caught up.

**How it shows.** Found by the author of the cures for [an early backup](bug-early-backup-hides-loss.md) and [a later tip](bug-later-tip-hides-loss.md), while attacking them, and shown in one process only. Both cases break T15.

- A desk's folder goes back to a plain copy from before its first check, and the hosts lose its prekeys with its mail: `evenIfTheHostsHaveLostItsPrekeysToo`.
- A source sends a tip while one host has an empty disk, and cannot see their earlier tip on the other. That one then loses its disk too: `evenIfItsSourceCouldNotSeeTheEarlierTip`.
  They are told how many of their messages are stored and that any other may be lost, and get no warning beyond that.

**Cause.** The only checkpoint from before the loss is lost too.

**Why no fix seems possible.** This is yet to be checked by a second reader, and nothing was built. In the first case the desk and the hosts hold just what they would for a new desk at its first check, after the hosts had restarted.
Hosts could say how long they have run, and the roster says when a journalist was added. But that changes the protocol, and would warn new desks of mail that they cannot have had.

In the second, the hosts end up holding just what they would if the later tip were the source's first. A tip could leave out the run of every host that has not caught up. But if the other host is silent then, the tip would have no run at all,
and its source would be warned after a single restart, against T16.
