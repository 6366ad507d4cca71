# Long connections crawl for minutes after a lasting overload

    Findings: new
    Status: open
    Test: OverloadedConnectionsTest.ofTwentyLongOnesSomeFinishEarly (expected to fail)
    Found by: a model mending [byte streams that hung](byte-streams-hang-under-faults.md)

A tester's load offers over twice what its relays of 4 Mbit/s carry. At 55cc50383, 21 of its 2,280 connections had not ended 280 s after the last had begun. Each was carrying 2 MB to or from one SAM destination, at 1 to 6 kB/s, and was still moving. Nothing was lost.

**Cause.** Connections to one peer share the rate equally until 32 of them get under 1 kB/s. Long ones pile up to about that number, and then all finish late together.

**To try.** Serve the oldest few at full rate, and give the others just enough not to be reset. A limit of eight was tried, and would reset a browser's connections on a narrow line.

That order alone would not end the last one sooner, since the same bytes pass at the same rate. To end all in time, some that have begun must be reset. It was not built.

The test shows that sharing in virtual time: none of twenty has finished when the line could have carried eight. It does not show why the real rate stayed low.
