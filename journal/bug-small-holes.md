# Small holes that a peer can still use

    Findings: K19
    Status: open
    Test: HoardingTest

A peer that knows an address, and keeps sending it about 140 KB a second, can keep other people's messages of over 64 KiB out. A flood can also slow or bar new contacts. The senders are told that their messages failed, and nothing is lost or changed.

The numbers are those of [the review](../docs/review.md). 31 and the flood of streams were run for this list; the other open ones were read.

| hole | state |
| --- | --- |
| S19, S20: peer backups | Mended: [amplification](bug-backup-amplification.md), [the quota](bug-backup-quota.md) |
| S28: the second draw of guards | [Mended](bug-herding-to-new-guards.md) |
| N23: a doubled tip | [Mended](bug-doubled-tip.md) for a tip with files. A text that its author sends again on a later visit is a second tip, and [that is no fault](bug-doubled-tip.md#a-text-alone) |
| A download's dead or slow host | [Mended](bug-slow-download.md) |
| S31: a held-back tip | [Open](bug-provisional-tip-released.md), in a file of its own |
| 31: messages that are never finished | **Open**, and the worst here. The test shows it |
| 36: a flood through many endpoints fills a gateway | **Open.** The flood must outrun the tunnel, and senders are told `busy` |
| A flood that holds the published share low | **Open.** New contacts wait, and no proof of work is asked: [what was tried](surge.md#a-flood-that-bars-newcomers) |
| A flood of new streams | [Open](bug-flood-of-new-streams.md), in a file of its own |
| 37: reserving is turned off | The timed sweep is [mended](bug-reservations-held-by-waiting.md). **Open:** four datagrams still turn reserving off for five minutes, and seven senders of 1 MiB at once can then get `peer_full` |
| 38: a cached "not found" | It [can no longer be renewed](bug-false-not-found.md) without the replicas. **Open:** 16 `WATCH` frames from a floodfill's subnet still push a replica's subscriptions out, and a cache node then misses a returning record for up to 30 s |
| 39: a full floodfill never says "not found" | Not serious. The message fails after 60 s instead of at once, and no answer is wrong |
| S22: junk in the second socket; a shared port | Not serious. Probes recover what the kernel drops. A process of the same user can read the router's keys anyway |
| S32: small costs | Not serious. Each has a fixed bound, such as one fetch in 10 s or the keepalives of a busy link, and none changes an answer |

**To try next, for 31.** Six streams that keep pace look like six honest senders on slow lines, and addresses cost nothing, so a share for each peer does not help. Refused streams could queue for memory in order of arrival,
and keep their turn when a holder ends. The attacker would then have to fill that queue too, which proof of work can price. It was not built.
