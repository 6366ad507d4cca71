# Upgrading a mailbox to facts

**The problem.** [Facts](mail-as-facts.md) replace the notes, keys, pins and uses of labels that `bac96f4a` and `4498513b` stored. Mail, acks and keys must open whole, under the same labels, though a router is killed at any moment, two routers upgrade at once, or a host lies.

**The design.** Letters stay where they are. A run's first listing reads the old records into temporary tables, meets each letter, and writes facts. [The protocol](../../docs/protocol/mail.md#records-of-earlier-releases) has the table.
A file and hosts share that code, `upgrade.OldRecords`. Files of earlier releases are first converted to the format of `4498513b`, as they were before.

| choice | what lost, and why |
| --- | --- |
| Facts are named by their content, and dated by their mail | With the present time, each repeat would add all keys again, and a file would need a clock before its router has one |
| Two hosts' word is enough to go on, but no listing counts as one of three until all three have been read | To wait for all three would shut a mailbox while one host is down. To trust two would let a liar hide that a copy was detached, which is [the loss](../bugs/liar-splits-an-election.md) that facts end |
| Every stored keyed message gets a pick, even without a pin | An ack that was sent again after the upgrade would otherwise reach its place, but not its key, and it would come again alone |
| On a full disk a file's facts are kept in memory | Mail that cannot be read can never make room |
| Old routers are stopped by a record that they cannot parse | They would show acknowledged mail, and misread acks that rest on skips |
| An expired letter's erasure still counts as its ack | The first draft took expiry first, and showed a false `gap` in seed 50153. The old release left no other trace |
| The later of two streams with one label is written again, with an asker | An ack now outlives its letter, and would reach both. The first releases could store such a pair. Both then come under labels of the router's |

A new mailbox pays for it once, in its first `open`: a few more round trips, and a wait for the third host if that is down. That was not measured.

## How it was tested

[The search](../measurements/mail-search-on-facts.md) begins a story on the old code, kills every machine, and ends it on the new. It found three faults in the upgrade:

| seed | fault |
| --- | --- |
| 50153 | The false `gap` above |
| 50561 | An old move was killed between its parcels and their fingerprints. The new move uploaded them again, and both were shown. It now erases such twins |
| 50335 | A new move came before the upgrade, whose pick then preferred a resend in the drop to what the file had shown |

`UpgradeStoriesTest` keeps those, and the first small story that failed without each part:

| without | seed |
| --- | --- |
| keys | 50019 |
| acks | 50003 |
| picks | 50133 |
| skips | 50105 |
| the order of pins | 50774 |
| the old uses of labels | 50287 |

None failed without the labels' text, which `OldRecordsTest` covers in a file. None of 600 failed without the name of a copy that was shown alone, and nothing else covers that.

On real processes, three kinds of mailbox kept 244 unread messages with their labels and keys, and the 288 that came between the releases. Every router was killed, and the mailboxes' seven times as they started.
That was run once from `4498513b`, and twice from `bac96f4a`. In the first of those two, one message to a mailbox that had just been restarted failed at once, and the script did not print why. It may have been `peer_restarted`.

A real router of `4498513b` was also left at a mailbox that a new one opened. Its open connection went on, and its ack counted. Its next connection got `stopped`, with "another version of Hollowmere made it".

## What it does not keep

- A pin names its stream only by a hash. If nothing else of that stream is stored, an ack that comes after the upgrade does not cover the resend of an expired or void letter. That resend is shown.
- `4498513b` showed an answer that another router had stored under a label of the router's, for that connection. It now has its asker's label. An ack of either counts.
- What an old move could not take back from full hosts, and was then read in the file, is shown again, as it would have been at another router.
