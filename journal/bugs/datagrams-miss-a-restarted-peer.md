# Datagrams did not reach a restarted destination for 52 s

    Findings: new
    Status: fixed
    Test: DatagramsTest

**How it showed.** Found by a tester of the connectors, on real processes, through SAM. A had sent the first datagram, and its router was killed and started at once. It was heard again after 4 s, but all datagrams to it were dropped until 52 s, against promise 4.

**Cause.** The other side answered on the stream that A had opened. Such a stream never looks its peer up, for promise 2, so it lasted until its oldest message failed. When A's new stream came, the old one was only closed, which waits for those outcomes.

**Fix.** A stream that the peer has left is aborted, within 2 s. One that the peer opened is not used after 15 s in which the peer has neither sent a datagram nor acknowledged anything. The datagram opens a stream instead, which looks the peer up.

A sibling would have kept the wait: [to keep their order](datagram-order.md), a sender paused for up to 51 s when a stream failed with its first datagram unconfirmed. A receiver now tells a late first datagram by its deadline, which every message has, and the pause is at most 10 s.

`aPeerThatRestartsAndOnlyListensIsCalled`, `aPeerThatRestartsAndCallsAgainIsAnswered` and `aFirstDatagramThatWasOvertakenIsDroppedWithItsStream` show it.

**What lost.** Never answering on the peer's stream: a peer that is not published could not be answered at all, and every answer would wait for a lookup.

**Cost.** An answer that comes over 15 s after the peer was last heard costs a lookup and a new stream. If the peer is unpublished it is lost, but only another implementation can have such a peer: SAM sessions are all published.
Datagrams that wait on the peer's stream are given up after 15 s without progress, and not 52. A receiver remembers the last deadline of 1,024 peers. An older receiver may be overtaken by a first datagram that is over 10 s late.

**Attacked.** A second reader saw those three tests fail without the cure, and reran the case on real processes. A peer that talked was reached after 4 s, and one that only listened after 20, which is now 15.
But the first cure counted 20 s of silence from the first datagram that was sent into it, and also dropped the one that ended the wait. So a sender who began 30 s after the restart got through at 50 s, and one who sent every 25 s at 52.
Silence now counts from when the peer was last heard, and those take 30 and 27 s. `aPeerThatMayHaveRestartedSinceItWasLastHeardIsCalledAtOnce`, `alsoIfItsStreamWasInUse` and `theDatagramThatFindsAStreamSilentIsNotLost` failed before.
What is sent on any stream before the restart has been noticed is still lost. [Another loss](datagram-lost-to-idle-close.md) needed no fault.

Both sides sent 20 numbered datagrams a second through five pauses and four restarts, with each cure. None came twice or out of order.
Promise 2 was only read. The new stream and its lookup use the pool that is never published. A stranger could already cause both, by closing his stream before the answer, and the threat model now says so.
Rule 5 of [streams](../../docs/protocol/streams.md) spoke of a responder's lookups, and has been corrected.

A third reader found that leaving a quiet stream [lost datagrams with no fault](datagram-lost-when-peer-leaves-stream.md). The second cure's change to `noStreamOvertakesOneWhoseFirstDatagramMayStillArrive` only keeps the peer's stream from falling silent, and the test is as strict.
