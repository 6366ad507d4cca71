# A dead host held a download for a minute, and a hostile one for days

    Findings: new
    Status: fixed
    Test: DownloadTest

**How it showed.** By reading. A desk or a source waited 60 s for each response of the first host. One that gave a chunk every 55 s was never left, so a gigabyte took over two days, and a large file could expire unfetched.

**Cause.** Only a failure moved a download to another host.

**Fix.** `Download` chooses the host for desks and sources alike. It waits 10 s for a response, and doubles that when every host has been so slow. After two minutes it moves on from a host that has given less than a chunk a second, so slow hosts take equal turns.

**Cost.** On a line below 2 Mbit/s the download changes hosts every two minutes, and loses the chunk that was under way. Below about 250 kbit/s it first wastes 10 s at each host. When no host answers, it gives up later than before.

**Rerun.** Both tests fail without the cure. It was not run against a dead host on real processes.
