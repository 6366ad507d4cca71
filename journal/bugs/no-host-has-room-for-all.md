# A group stays closed if no host has room for what the others have

    Status: open
    Test: FullHostsTest.orIfEachHasBeenFilledWhileItWasAlone (expected to fail)
    Found by: the mailbox's search with small hosts (seed 9102299)

**How it shows.** Each host has taken mail that failed, and that the others lack. After two of them restart, none has room for all of it, so none serves and no mail can be read. Nothing is lost. `status` says that they have no room.
In the search, their quotas were 1.3 MB and the letters had 400 kB. At usual sizes, each host must have been alone with senders for long enough to fill.

**Cause.** [Arbiters](../decisions/arbiters.md) need one host that has everything. Raising the quota or the disk of any one host is enough to open the group.

None of these has been built.

| cure | what is wrong with it |
| --- | --- |
| A host that is alone refuses mail | It is then of no use to a client that still reaches another host, from which it is only cut off |
| It takes only so much while it is alone, and new mail leaves twice that free for copies | A host would have to know which of its mail no other has, across restarts. With one host dead and the two others cut off from each other, confirmed mail would stop at that limit |
| A closed group copies beyond its quota | It helps only where the disk has room, and lets a liar's junk take that |
| A read of all three counts although none has caught up | Every reader would have to wait for all three, and write to all three. It has not been modelled |

**A related wait.** If the host that lacks room has an empty disk, [keyed mail that an ack only passed is not erased](read-mail-keeps-hosts-full.md), and new mail gets `peer_full`. That was seen once on real processes, and has no test.
