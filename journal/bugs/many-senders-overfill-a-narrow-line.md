# Bursts from several senders to one narrow downlink time out

    Findings: new
    Status: open
    Test: BurstsTest.manyNewStreamsToANarrowDownlink (expected to fail)
    Found by: a model mending [downloads on narrow lines](narrow-line-resets-parallel-downloads.md)

Eight senders open 500 streams at once, each with 3 kB, to one address on 128 kbit/s. Of the 168 messages that are accepted, 35 arrive.

**Cause.** Each sender may have 256 KiB on their way to a peer whose rate it has not measured, which is half of a message's time on that line. None knows of the others before it has accepted its part.

**To try.** A first allowance of a few new streams, which the first answer raises. It costs every burst of new streams a round trip, and [a page's 24 connections](../decisions/a-page-of-many-files.md) would pay that too.

The cures for [one sender](../decisions/one-admission.md#bursts-to-and-from-128-kbits) do not help here: what is accepted in the first moment takes over 70 s on that line, even if nothing is sent twice.

At 3ecf07b8, 27 of the 168 arrive. [Twenty uploads](twenty-uploads-starve-one.md) show the same on 3.2 Mbit/s.
