# Drops had no verdict under their heaviest plan, with full hosts, or on expiry

    Findings: K4
    Status: fixed
    Test: verify/harness/run drops five, verify/harness/run router full-hosts
    Found by: a model reading the runs, at bac96f4a

Each plan has now run to its end, on four cores that builds and searches shared. None lost `stored` mail, or showed any after its ack.

| plan | commit, seed | verdict |
| --- | --- | --- |
| drops `expiry`, which is new: 33 days pass, with a full drop and a resend | just before e4260422, 58001 | kept |
| drops `two` | e4260422, 58002 | kept, with 11,246 confirmed |
| drops `five` | e4260422, 58002 | **R83 broken**, with 24,569 confirmed. 42 of 2,765 streams failed, where 27 may, and hosts once took too long to serve again |
| drops `five`, on ten cores of its own | d1dd1ba4, 58003 | kept, with 22,244 confirmed |
| router `full-hosts`, which also fills a token and a drop | e4260422, 58002 | **R64 broken**: the full drop showed 7 messages, of which 6 had receipts |
| drops `five`, `two` and `expiry` | as ab84fad5, before a rebase, 58102 | kept, with 28,367, 12,813 and 2,245 confirmed |
| router `full-hosts`, as mended below | eb417c2d, 58002, and as ab84fad5, 58102 | kept |

`five` broke while its cores were overloaded. The cause was not traced, so [the added writes](../decisions/what-an-ack-names.md) are not ruled out.

In `full-hosts` the seventh had failed as `unknown` with `peer_full`. The socket's page says that such a message may still be read, and no sender can take back a letter that one host had room for. So the plan asked more than is promised.
It now lets a drop show such a letter once, and compares each message and their order, where it only counted.
