# A reply from a terminal was kept past its date

    Status: fixed
    Test: OverdueTipTest

**Found by** a model testing b664abbb, on real processes.

**How it showed.** After `desk reply` the hosts sent the daily notice, though all was fetched. Unless some desk checked, the phrase still read the reply after 60 days.

**Cause.** Hosts keep every letter until it has a fetch mark. The page began a check after each reply, which stored one, and the command did not. A desk's request that colleagues erase letters had the same fault.

**Cure.** `HostSync` stores the mark itself, for replies and for those requests, and the page's check is gone. A tip that came with the fetch before the reply gets none yet, so the daily notice still tells of it.

**What it costs.** One round trip before a reply's receipt. If the mark cannot be stored, the next check does it.
