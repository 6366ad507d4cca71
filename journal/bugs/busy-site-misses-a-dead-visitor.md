# A site whose line was full did not notice a dead visitor

    Findings: new
    Status: fixed
    Test: SpliceTest.aSiteWhoseLineIsFullResetsItsReaderWithinTwoMinutesOfTheVisitorsDeath, DeadPeerTest.aCheckNeedsNoRoomAndEndsOnlyTheStreamToTheDeadPeer
    Found by: a model testing streams under load, at 4498513b

**How it showed.** 600 downloads kept a line of 1 Mbit/s full. Another visitor's router was killed, and at most 4 of its 40 connections were reset within the two minutes that are promised.

**Cause.** A keepalive is a message, so it needs room. One that found none was skipped for another minute.

**Fix.** With no room, the byte stream calls `Stream.checkPeer`. That sends a request for an ACK, which admission does not judge, and ends the stream if nothing comes from the peer in 52 s. On real processes all 40 are now reset in time, and no download is.

Sending the keepalive at the next room was not built: a line can stay full, and the promise leaves only 8 s to wait.
