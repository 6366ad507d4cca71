# Small holes that a peer could use

    Findings: K19
    Status: fixed
    Test: HoardingTest, CrowdTest, NegativeCacheTest

The numbers are those of [the review](../reviews/internal-reviews.md). Each hole is mended, has a file of its own, or is shown here not to be serious.

| hole | state |
| --- | --- |
| S19, S20: peer backups | Mended: [amplification](backup-amplification.md), [the quota](backup-quota.md) |
| S28: the second draw of guards | [Mended](herding-to-new-guards.md) |
| N23: a doubled tip | [Mended](doubled-tip.md) for a tip with files. A text that its author sends again on a later visit is a second tip, and [that is no fault](doubled-tip.md#a-text-alone) |
| A download's dead or slow host | [Mended](slow-download.md) |
| S31: a held-back tip | In [a file of its own](provisional-tip-released.md) |
| 31: messages that are never finished | [Mended](hoarded-receive-memory.md) |
| 37: reserving is turned off | [Mended](hoarded-receive-memory.md), and so is [the timed sweep](reservations-held-by-waiting.md) |
| A flood of new streams, or one that holds the published share low | [Mended](flood-of-new-streams.md) |
| 38: a cached "not found" | Mended: it [cannot be renewed](false-not-found.md) without the replicas, and see below |
| 36: a flood through many endpoints fills a gateway | Not serious: see below |
| 39: a full floodfill never says "not found" | Not serious. The message fails after 60 s instead of at once, and no answer is wrong |
| S22: junk in the second socket; a shared port | Not serious. Probes recover what the kernel drops. A process of the same user can read the router's keys anyway |
| S32: small costs | Not serious. Each has a fixed bound, such as one fetch in 10 s or the keepalives of a busy link, and none changes an answer |

**38.** A replica kept subscriptions for 16 keys, and dropped the oldest. So 16 `WATCH` frames from a floodfill's subnet cancelled a watch, while its cache node went on denying the key for up to 30 s.
`QUIET` is now a promise to push, which is kept in a table that refuses when it is full. A cache node that gets no promise forwards its lookups, as for any other key.
The cost is that whoever fills that table turns negative caching off at that replica. Only virtual time was run.

**36.** The review found by reading that about nine subnets fill the room that a gateway keeps for light senders. `CrowdTest` now sends noise from 12 and from 48 subnets, at about 500 datagrams a second for each lease, which is more than the gateways'
lines carry. Every first contact is delivered, with no change to the code. A gateway cannot know more of a sender than its subnet, so a still wider flood is a crowd that outruns the tunnels. It must keep sending at that rate,
and [the threat model](../../docs/threats/floods.md) lists it with other floods of bandwidth.

**Attacked.** A second reader agrees about 36, by reading: a gateway must not know who sends, so a flood from more subnets cannot be told from a crowd. The test has only short first messages. The other rows were not examined again.
