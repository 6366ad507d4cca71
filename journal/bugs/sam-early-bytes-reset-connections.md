# SAM connections that wrote early were reset

    Status: fixed
    Test: SamStreamTest.manyClientsThatWriteMuchEarlyAreAllServed
    Found by: a model testing b664abbb

**How it showed.** Of 120 connections that each wrote 50 kB right behind `STREAM CONNECT`, as the guide advises, 59 were reset with no status.

**Cause.** Every command was read with 40 KiB ahead, in case it was a datagram's. That counted against the budget that all sockets share.

**Fix.** A line is read in steps of 1 KiB, and a datagram to its stated size.

**Cost.** One more read for each datagram.
