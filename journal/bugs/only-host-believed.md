# An only host was believed after 90 s, whatever its disk

    Findings: new
    Status: fixed
    Test: HostFaultsTest

**How it showed.** Found by a tester of the operator's tools, on real processes. A host is restored from a time when it was the only one, and the newer host is down for longer than [its wait](lone-host.md). Sources saw no replies, and sealed tips to a removed journalist.
The author of this cure found a sibling by reading: a stale host of two became up to date as soon as anyone showed it the other's removal, however old.

**Cause.** "It has copied from every other host" and "every host has answered" are both true at once if there is no other.

**Fix.** Neither counts for an only host. It stays stale until `publish` sends it the permit of its own roster, which `publish` does only for its newest. That permit is shown to no other host, so it needs no clock and no root key. Meanwhile a source may send a provisional tip, with consent.
The wait of 90 s stays, so that a spare folder is not published before a forgotten host has called.

**Options that lost.** Asking for consent whenever the roster names one host would still have given the tip to the removed journalist. A desk cannot vouch, since it may be theirs. A roster signed after the restart needs the root key and a right clock.

**Cost.** After each restart of an only host, nobody can read until the operator runs `publish`. The host says so. So does a new newsroom's only host, until the first `publish`. If the roster has expired meanwhile, reading needs the root key too. A folder from before permits must be renewed first.

**Tests that changed.** `theOnlyHostStopsSayingThatItHasNotCaughtUp` required the very fault, and now publishes first. `norIfThatHostStaysAway` asked for a roster that nobody who answers has; it now requires that the host is not believed, and the right roster once the other is back.
`FakeNewsroom.publish` vouches as `publish` does, and so do the tests in `DamagedHostTest` that restart an only host.

**Rerun.** Three tests, which fail without the cure. On real processes as `the_only_host_comes_back_with_a_disk_from_before_another`.

**Attacked.** By its author. An operator who publishes an old copy of the file `roster` vouches for that, as with any spare folder while the hosts that know better are down.

A second reader rebooted a `--hosts 1` newsroom on real processes. For 90 s it refuses everyone. After that a tip is taken with consent, and reaches the desk after `publish`. `testnet up` makes two hosts, and is not affected.
That reader found that [an empty disk was still believed](only-host-with-empty-disk.md), and that [`publish` failed just after a restart](publish-fails-after-only-host-restarts.md).

**Is the cost too high?** The host can be reached throughout, so promise 4 holds. [T17 does not hold](only-host-waits-for-a-person.md) for such a newsroom until a person has acted. But T13 and T17 cannot both hold here: after a reboot and after a restored snapshot, the host has the same disk and gets the same packets.
A right answer ranks above time, so the cure stays. [The mailbox's witness](rollback-unnoticed.md) would not narrow it safely, since it misses a snapshot of the whole disk, which is how a rented server is restored. Nor would the word of every desk, since none need have fetched since the newer roster.

The same reader checked the changed tests. `theOnlyHostStopsSayingThatItHasNotCaughtUp` no longer requires recovery without `publish`, which is the cost above. The others require all that they did and that can be known.
