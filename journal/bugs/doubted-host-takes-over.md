# Mail could be left to a host that may have been removed

    Findings: new
    Status: fixed
    Test: SpareFolderTest

**How it showed.** Found by the second reader of [the cure that doubts such hosts](version-2-added-host-counts.md). On real processes, a removed host forwarded its mail, and said that it could be switched off, when only one host that counts had it.
By reading, `publish` removed the last host that counts once a doubted one said that it had caught up.

**Cause.** Only uploads asked about doubts.

**Fix.** A removed host still gives its mail to a doubted one, but does not count it. A host that counts leaves only if another that counts has copied its mail, unless it is silent and abandoned, or `--force` is given.
`remove-host` refuses to remove the last one, since a host that is added afterwards is never in a roster with it, and could not copy from it.

**Cost.** While only one of several hosts counts, a removed host keeps asking to be left running. If `adopt` or an earlier program has signed the removal of the last host that counts, it takes `--force`, and that host then forwards its mail.

**Rerun.** Three tests, which fail without the cure, and on real processes the forwarding and `remove-host`.

**Attacked.** A second reader reran the forwarding and `remove-host` on real processes, and read `publish` under each waiver, with a full roster and with a doubted only host. Nothing was found, and no test was made weaker.
