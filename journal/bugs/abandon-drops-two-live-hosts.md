# `publish --abandon` dropped two running hosts at once, with a tip that they had just confirmed

    Findings: new
    Status: fixed
    Test: PublicationTest

**How it showed.** Found by the second reader of [the cure for `--abandon`](abandon-drops-live-host.md), on real processes. The newsroom moves from hosts 1 and 2 to host 3, which has a 4 Mbit/s line. One more host was added and never started,
so the guide says to add `--abandon`. While `publish` waits for host 3, hosts 1 and 2 confirm a tip with 16 MB. `publish` succeeds, and the desk is told that no host has all the files.
That happened in 2 of the 3 runs in which host 3 was still copying. One run with a plain `publish`, timed differently, kept the tip.

**Cause.** Catching up covers what the others had when it was asked for. A later tip is safe only because one of its two hosts stays. The plain rule drops one host at a time for that reason, and `Salvage` did not.

**Fix.** A roster may drop only one host that answers, and those that stay are asked to catch up again before each step. `abandoningNeverDropsBothHostsThatHaveJustConfirmedATip` checks that order.

**Cost.** One more reading of the store for each host that leaves, with or without `--abandon`.

**Rerun.** The same case three times on real processes, and the move with a dead and a restarted host. All kept the tip.

**Attacked.** The first case once more on real processes, which kept the tip. The rest was only read, and nothing was found.
