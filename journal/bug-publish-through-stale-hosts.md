# `publish` gives a removal to hosts that cannot vouch for their roster

    Findings: new
    Status: open
    Test: PublicationTest

While no host that is up to date answers, `publish` can report a failure and take effect all the same. From an old spare folder it can then bring back a removed journalist,
and removing two silent hosts one at a time drops their mail without `--abandon`.

**How it showed.** In an attack on [the cures for `publish`](bug-publish.md), with `FakeNewsroom`. Neither case was run on real processes.

1. Ada, Ben and Cy are in the roster, and host 1's disk is copied. Cy is removed, the folder is copied to a spare, and Ben is removed. Host 2 stops, and host 1 returns on the old disk.
   The spare is renewed twice and published. The command fails. Once host 2 is back, the roster has Ada and Ben.
2. Hosts 3 and 4 are added, and hosts 1 and 2 go silent with a confirmed tip. Host 1 is removed, and `publish` fails, with the advice to start the other hosts "or remove them".
   Host 2 is removed, and `publish` succeeds. Host 3 has none of the mail, even after 1 and 2 have returned. It is still on their disks.

**Cause.** `Publication.run` needs no conclusive view if the roster removes anyone, and compares it with the stale host's roster to see that. In the first case the spare's old removal of Cy counts.
`give` then stores the roster, and only afterwards fails to read it back. In the second case `dropsTwoSilentHosts` compares with the roster that the failed command left, so it sees one silent host each time.

**To try next.** No cure was tried. Give nothing on an inconclusive view without `--abandon`. That puts one more step before removing a journalist or a dead host, while the only live host has restarted.
At the least, a command that has given its roster must say so.
