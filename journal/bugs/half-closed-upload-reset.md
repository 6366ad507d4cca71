# A half-closed upload to a slow but steady reader was reset after five minutes

    Findings: new
    Status: fixed
    Test: SpliceTest, AbandonedStreamTest

**How it showed.** Found by a tester of the clients, on real processes. A visitor sent 3 MB, shut its writing side, and waited. The service read 8,000 bytes a second. The visitor was reset after 305 s, and the answer was lost. That broke R53, and was what remained of [an earlier bug](slow-upload-reset.md).

**Cause.** The peer's window and kernel take megabytes at once. So the five minutes of [a half-closed stream](half-closed-streams.md) began long before the service had read the request.

**Fix.** They begin when a reader of 1,000 bytes a second would have read what was written, and at most two hours after the last write.
The proxy gives a new destination to a visit that comes five minutes after the last one left, even if such a stream keeps the old one open. Without that, the longer wait would have let a site link visits.

**Not done.** Credit as a sign of progress would need a change at the site, and cannot show what lies in the service's own socket.

**Cost.** A site that never closes its half keeps a visitor's throwaway destination online for 17 minutes more for each megabyte uploaded, up to two hours. It could already do that for longer, by giving credit slowly.
The wait must end somewhere: a half-closed stream is still reset if its reader is five minutes behind that pace.

**Rerun.** The tester's script: both half-closed uploads got their answer after 394 s, as did those that stayed open.

**Attacked** by a second reader, on real processes. The tester's half-closed uploads were answered after 395 s, two of two. But [abandoned uploads could now fill the proxy](abandoned-uploads-fill-the-proxy.md) for hours, which is fixed.
That a later visit comes from a new destination was only read, and run in its unit test.
