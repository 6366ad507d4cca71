# Mail that was moved to hosts could be shown after later mail

    Findings: new
    Status: fixed
    Test: HostedMailTest, MailHostsIT

**How it showed.** `MailHostsIT` failed in a whole check: after a move to hosts and a restart elsewhere, message 2 came before message 0. They were of different streams.

**Cause.** Runs are ordered by the second in which each began to write, and then by a random number. A one-copy mailbox begins after its newest mail, but one with hosts went by the clock alone, so a move within one second was a toss of a coin.

**Fix.** It begins after the newest mail that it has moved or listed. A run that writes before it has listed anything still goes by the network's clock, so it relies on a restart taking a second. No stream outlives a run.
