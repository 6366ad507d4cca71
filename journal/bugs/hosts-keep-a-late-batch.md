# A mailbox with hosts keeps a message that was stored too late, if its router is killed first

    Findings: new
    Status: open
    Test: none

Nothing is lost, and the sender was told `unknown`. But promise 1 says that nothing is handed over after its 60 s, and this message is shown.

**How it shows.** By reading, by a second reader, a model; it was not run. It is [a bug that was fixed for one copy](late-batch-outlives-a-crash.md), and comes back with hosts, in two ways:

- A host begins a write in time, and its disk stalls. The router is killed before it can take the batch back.
- One host has the batch in time, and the router is killed. The others copy it whenever they next reach that host, and a reader writes it back. Neither heeds the deadline.

**Cause.** One copy takes two commits, and a start drops a batch that lacks the second. With hosts there is one write, so a later run cannot tell a batch that had its receipt from one that had none.

**Not tried.** A second write before the receipt would tell them apart, for one more round trip and one more commit.
