# Three applications that do not read keep long messages from the others

    Findings: new
    Status: fixed
    Test: OutputQueueTest

**How it shows.** Foreseen by the second reader of [the budgets](local-buffers.md), and shown on real processes by a tester in [the third attempt at floods](../reviews/floods-third-attempt.md).
Three applications stopped reading, and each was sent six messages of 1 MiB. Such a message to a fourth then failed with `peer_full`, at once and 20 and 40 s later. After 60 s, when the others' messages had expired, it was delivered.
The failure is explicit, and messages of up to 12 KiB always have room. A mailbox's messages do not expire, so by reading, its stuck reader holds its part for good.

**Cause.** Messages that wait for applications share 19 MiB by dynamic thresholds. Three queues leave less than one longest message, and nothing is taken back.

**What was first proposed.** No cure was built. When a connection whose queue is empty finds no room, the fullest queue could give up its newest lines: a stream would fail with `peer_full`, and a mailbox's cursor would go back.
Letting every empty queue take one message of any size is what [once filled the heap](local-buffers.md).

**Fix.** Push-out, as in a switch's shared buffer (`Budget.makeRoomFor`). For a message of over 16 KiB, a queue that would still be the longer afterwards gives up its newest lines, but never one that is begun. Their streams fail with `peer_full`.
Short messages push nothing out: an empty queue always has room for one.

**What is left.** Fourteen applications that each leave one longest message unread fill the pool, until those expire.
