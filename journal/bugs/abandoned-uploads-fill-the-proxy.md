# Uploads that a browser had left shut the SOCKS proxy for hours

    Findings: new
    Status: fixed
    Test: AbandonedStreamTest

**How it showed.** Found by the second reader of [the cure for half-closed uploads](half-closed-upload-reset.md), on real processes. A client sent 4 MiB under each of 24 SOCKS logins to a site that never closed its half, and left. A hostile page can do the same with 24 sites.
Six minutes later the proxy refused a new site, and also one that it had visited. Without the uploads it took both.

**Cause.** That cure keeps such a stream for up to two hours. The proxy has 24 destinations, and made room only by closing one that had no stream.

**Fix.** If none is idle, it closes one whose streams have all been half-closed and silent for five minutes. Before that cure, those were gone by then. `norForHoursByTakingUploads` fails without this.

**Rerun.** The same client then reached both sites. One run before the cure, and one after.

**Cost.** While the proxy is full, a half-closed upload that has waited five minutes for its answer may be reset for a new site.

**A lead that did not repeat.** Sites that [give credit slowly](half-closed-streams.md) might fill the proxy too, since their destinations count as in use. In virtual time, 24 that read about 2,000 bytes a second did, and at half that rate did not.
On real processes, one run at 2,000 bytes a second did not. Why was not established: the kernel may have given up the browser's closed sockets, which takes real time. No other rate was tried.

**Attacked,** by reading only. An idle destination always goes first, and one with an open or unread stream never does. Nothing was found beyond the cost above.
