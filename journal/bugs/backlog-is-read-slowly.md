# A drop's large backlog is read at only about 60 messages a second

    Findings: new
    Status: open
    Test: verify/harness/run drops two

R90 broke at 42c14851, with seed 93001. A tenth of the cores' time was idle. Every message came, once and in order.

| plan | reader | backlog | it took | R90 allows |
| --- | --- | --- | --- | --- |
| `two` | two owners, each on a new machine | 7,780 and 7,750 messages | 124 s and **134 s** | 128 s |
| `five` | five owners, likewise | 3,017 to 4,849 | 70 to 101 s | 128 s |

The limit is the harness's own, and no document states it. The cause was not traced. A reader gets [at most 256 KiB, or one message, in each round trip](../../docs/application-socket.md#drops), and a few of these messages had 150 kB or 1 MB.
