# A datagram was lost, with no fault, if both sides spoke after a silence

    Findings: new
    Status: fixed
    Test: DatagramsTest

**How it showed.** Found by the second reader of [the cure for a restarted peer](datagrams-miss-a-restarted-peer.md), on real processes, through SAM. Two sessions exchanged a datagram, were quiet for 16 s, and then each sent 40 at about the same time.
Of 6,642 datagrams 27 were lost, all from the side that had opened the stream. After a silence of 8 s none of 2,214 was.

**Cause.** Since that cure a side that has heard nothing for 15 s ends the peer's stream and opens its own. [Sending again what crossed the END](datagram-lost-to-idle-close.md) had two gaps.

- A stream's end is reported at the end of the loop's turn. A datagram that was sent in between was refused, and dropped as if for congestion.
- The new stream takes other tunnels, so its first datagram can overtake the END. The old stream was then aborted, and nothing said which datagrams to send again.

The run does not tell which of the two lost how many.

**Fix.** A datagram that finds its stream ended follows those that are sent again: `aDatagramBetweenAStreamsEndAndTheReportOfItKeepsItsPlace`.
A stream that the peer has left, and on which datagrams are unconfirmed, waits 2 s for its END: `aDatagramIsSentAgainThoughThePeersNextStreamOvertakesItsEnd`. Both failed before.

**Cost.** A peer that restarts and calls again is answered up to 2 s later, if datagrams to it were unconfirmed. An END that is later than that counts as a failure.

**Rerun.** The same run lost none of 6,642, and none came twice or out of order. Nor did any through five pauses and four restarts. A late and a sparse sender still reach a restarted peer after 30 and 27 s.

**Attacked.** On real processes the same case lost none of 5,904. Nor did it when the two routers were paused or cut off in turn, for up to 2.6 s, during the bursts. None came twice or out of order. Nothing was found by reading.
