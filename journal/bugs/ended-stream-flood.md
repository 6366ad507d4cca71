# An ended stream answered ahead of all others

    Findings: D8
    Status: fixed
    Test: EndedStreamFloodTest, AnswerQueueTest

**How it showed.** 1,000 ACK requests a second on an ended stream made honest senders wait 45 s for their receipts. They now wait 0.6 s.

**Cause.** A lingering stream sent its END for each request, past the scheduler, whether or not a tunnel had room.

**Cure.** A repeated END waits in the scheduler like an ACK. So does the first END of a lingering stream while ACKs queue, since a
peer can end streams as fast as it opens them. Peers now take turns in that queue, however many streams each has.

**Cost.** None was seen. Many addresses still get a turn each. Only virtual time was run, as in the review.

**Attacked.** By reading. Only about 250 ended streams now linger, where 8,192 did. One that loses its place before its queued END has left sends none,
so its peer gets `timeout` and `unknown`. That is late, but true.

**Seen since.** A tester of the clients had SOCKS error 6 for 5 of 35,520 visits to a stopped service, where the rest had error 5. A rerun on real processes had none in 135,647 visits without faults.
With relays paused in turn it had 4 in 38,068, all begun at one pause and failed after 52 s. That fits a lost END whose stream no longer lingers, since at that rate 250 places last under a second. It was not traced.
