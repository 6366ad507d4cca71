# A datagram was lost, with no fault, if it met the end of its idle stream

    Findings: new
    Status: fixed
    Test: DatagramsTest

**How it showed.** A tester of the connectors lost one of ten datagrams that were sent 120 s apart, on real processes. A second tester lost 2 and 4 of 36 that were sent within 0.13 s of that time. The protocol says that they are lost only in congestion or failure.

**Cause.** Both ends close a stream after two idle minutes. A datagram that was sent just before could arrive just after the receiver's close. One that was sent just after the sender's own close, before that was reported, was dropped too.

**Fix.** The receiver's END says how many messages it has handed over. A datagram beyond those is sent again on the next stream, ahead of any later one, and only once: `aDatagramThatCrossesThePeersCloseIsSentAgainOnce`.
A sender leaves an idle stream at once: `aDatagramJustAfterTheIdleTimeIsNotLost`. Both failed before.

**What lost.** A longer idle time at one end. Either end may send, so the other's close can still be met. So can a close that makes room for a new stream.

**Cost.** A sender keeps a reference to each unconfirmed datagram, which its stream holds anyway.

**Rerun.** The same 36 datagrams, twice, on real processes: none was lost or came twice.

**Attacked.** A second reader made many datagrams cross an END, on real processes. None came twice or out of order, but [some were lost](datagram-lost-when-peer-leaves-stream.md).
