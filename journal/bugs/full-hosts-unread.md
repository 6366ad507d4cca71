# Hosts that could not write could not be read

    Findings: G9
    Status: fixed
    Test: HiddenTipsTest, UnjudgedStoriesTest, DeskSafetyTest

Each week a desk offers one new prekey, and a check failed if no host stored it. So with full or read-only hosts it fetched nothing, and
said that none could be reached.

The check now goes on, and warns that no host has stored the desk's newest keys. It cost nothing.

The fault search now checks "None of the newsroom's servers can be reached", and found a sibling: `newsroom publish` said that of hosts with full disks. So did a desk whose journalist was removed in the middle of a check.
A refusal is now reported as what it is.

It was not run on a real network, and nor was the review's case.

**Attacked.** The cure holds for hosts that keep running, but two siblings did not, in the lab. A full host that restarted in a later week could not store its directory, so it stayed stale, and nothing could be read once the other was down.
And a full host that had seen a journalist's removal went on naming them, and listing letters to them. A host now goes by a merged directory at once, and stores it when it can; it still confirms only what is stored.
Both stories are in `UnjudgedStoriesTest`, and failed before. A restarted host whose disk fails while it copies the log still stays stale, since it may lack a tombstone.

**Attacked.** On real processes (`a_full_host_heeds_a_removal`), a full host saw a removal, restarted and was left alone. One desk read its tip there, and the removed one was refused. The change of week was not run.
