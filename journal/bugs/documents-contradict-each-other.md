# The documents contradicted each other

    Findings: C7, C8, C9, C10, C13, C17, C18, C19, C20, C21, C23, C24, C25, C26, C27
    Status: fixed
    Test: none, since only sentences changed
    Found by: a model reading the documents, at bac96f4a

For each pair the question was whether the stronger sentence can hold. Those for which the code had to change have entries of their own.

| | the stronger sentence | why it went |
| --- | --- | --- |
| C7 | A closed group loses nothing | A receipt stands for two disks, and both may be lost. Waiting for three would stop all mail whenever one host is down |
| C8 | A sender learns whether each message arrived | If every receipt is lost, no sender can know. The brief asks for an explicit failure |
| C9 | Nothing is handed over late | [A paused machine](paused-machine-keeps-wrong-time.md) can be stopped between any check and its write |
| C10 | A broken stream is never an end of file | A Unix socket has no reset |
| C13 | Hosts learn nothing of addresses or writers | They are told none, but see times and lengths. Only cover traffic hides those |
| C17 | A tip is on three hosts | It is confirmed by two, as for C7 |
| C18 | A group of two needs both hosts for everything | The code does more: one host passes unconfirmed tips |
| C19 | All desks and backups stay as they are | A backup cannot hold keys that were made after it |
| C20 | Versions only grow | With an empty disk and expired records, only the clock remembers |
| C21 | Duplicate keys are reported within a minute | Each of the two routers must publish, be refused and look itself up, and none does in its first 30 s. A minute was never measured as a bound |
| C23 | Streams go round a dead slot within 5 s | It stays for routers that name their slots, and [a miss is a bug](failover-is-slow-on-full-cores.md) |
| C24 | A site has 100,000 visitors at once | Its fixed share of sockets is 32,000. Shares are fixed so that filling one address shows nothing at another |
| C25 | A fast relay's heap is 4 GB | `fast-relay.options` has 6 GiB |
| C26 | The p99 is under 1.6 s | One run had 1.64 s |
| C27 | Three cards are enough | Three are accepted, and eight are advised. Both guides say so now |
