# Readers at several routers keep each other from keyed mail

    Findings: new
    Status: fixed
    Test: DuellingReadersTest, MailSearchTest.readersThatOutbidEachOtherAllGetTheirMail
    Found by: the search with small bounds, in 4 of 500 seeds at ddc8b6ed6

**How it showed.** Three routers read one mailbox at once. Each went for over a minute without a message, though all hosts answered.

**Cause.** Paxos's duel. A reader that was outbid bid again at once, and so outbid the next before its picks were chosen.

**Cure.** It first waits at random, for up to four times as long as its last bid took.

| six readers, until all have one keyed message, simulated with a round trip of 0.9 s | six seeds |
| --- | --- |
| bidding at once | 72 to 260 s |
| with the wait | 50 to 64 s |

That is better, and still slow. The four seeds of the search pass now, but other changes have moved their draws, so they prove little: with other hosts they passed without the wait too.

**What it costs.** A reader that is outbid once loses up to 16 s, and about 3 on a usual line. The wait gives no bound.
