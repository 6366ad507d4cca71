# Datagrams did not reach a restarted destination for 52 s

    Findings: new
    Status: fixed
    Test: DatagramsTest

**How it showed.** Found by a tester of the connectors, on real processes, through SAM. A had sent the first datagram, and its router was killed and started at once. It was heard again after 4 s, but all datagrams to it were dropped until 52 s, against promise 4.

**Cause.** The other side answered on the stream that A had opened. Such a stream never looks its peer up, for promise 2, so it lasted until its oldest message failed. When A's new stream came, the old one was only closed, which waits for those outcomes.

**Fix.** A stream that the peer has left is aborted. So is one that the peer opened, after 20 s in which nothing that was sent on it made progress. The next datagram then opens a stream, which looks the peer up.

A sibling would have kept the wait: [to keep their order](bug-datagram-order.md), a sender paused for up to 51 s when a stream failed with its first datagram unconfirmed. A receiver now tells a late first datagram by its deadline, which every message has, and the pause is at most 10 s.

`aPeerThatRestartsAndOnlyListensIsCalled`, `aPeerThatRestartsAndCallsAgainIsAnswered` and `aFirstDatagramThatWasOvertakenIsDroppedWithItsStream` show it.

**What lost.** Never answering on the peer's stream: a peer that is not published could not be answered at all.

**Cost.** After 20 s of silence, datagrams to an unpublished peer are lost until it sends again; that was 52 s. A receiver remembers the last deadline of 1,024 peers. An older receiver may be overtaken by a first datagram that is over 10 s late.
