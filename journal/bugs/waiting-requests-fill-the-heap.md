# One application's requests could fill its router's heap

    Findings: new
    Status: fixed
    Test: ApiConnectionTest, LookupAndPingTest, MailboxesTest

**How it showed.** Found by a tester in [the third attempt at floods](../reviews/floods-third-attempt.md), on real processes. Meanwhile 40 messages were sent to another application on the router, which at rest takes 79 MiB.

| the application sent | cause | before | after |
| --- | --- | --- | --- |
| Sends with ids of 2 MB, behind a full window | No queue counts an id | `OutOfMemoryError` in 7 s | 40 delivered |
| Lookups without a pause, while the line was down for 15 s | Only those that waited for a throwaway's tunnels had a limit | 1 delivered | 40, in 103 MiB |
| `delete_mailbox` without a pause | Each was a job for the mail thread | 5 delivered | 40 delivered |
| Unknown fields with long names | The parser remembers 6,000 names | 513 MiB | 80 MiB |
| Ids of nested objects | One line of 3 MB parses into about 100 | 428 MiB | 209 MiB |

**Fix.** A request may have 1,024 tokens and names of 256 bytes. Its id may take 256 bytes, and is kept encoded. A connection may have 1,024 lookups under way, and a mailbox one request to delete it.

**Cost.** Requests beyond those limits are refused, so `id` is no longer any value at all. Refusing ids of 2 MB still makes enough garbage to grow the process to 508 MiB.

**What lost.** One budget for all requests without a reply would need no separate limits. But while it was spent, the connection's acks would not be read.

Each test fails without its cure.

**Attacked.** On real processes, every pipelined request got its reply. 1,024 lookups at once all succeeded, also after 3,000 had failed on a line that was down. Of 5,000 at once, 47 to 766 got `no_capacity`, so an application must keep to the limit.
5,000 pipelined sends arrived in order. Of 50 requests to delete one mailbox, one succeeded, and its name could be opened and deleted again. The limits on JSON were only read. No fault was found.
