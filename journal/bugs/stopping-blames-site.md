# A router that was stopping blamed the site

    Findings: A10
    Status: fixed
    Test: DestinationsTest

**How it showed.** In the 3 s after SIGTERM, SOCKS answered 5 and SAM `CANT_REACH_PEER` for a healthy site.

**Cause.** A destination that has been closed refuses with `stream_closed`, which is also how a peer refuses.

**Fix.** Once the router is stopping, `Destinations` refuses new streams and destinations with `not_ready`, and gives that as the reason for streams that it ends.

**Cost.** Applications see `not_ready` for those streams, where they saw `stream_closed`.

**Rerun.** The review's `record full-disk` on real processes, once. It used to show this in two runs of three.
