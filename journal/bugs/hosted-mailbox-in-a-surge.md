# In a surge, a mailbox with hosts is read too slowly, and says that its hosts are away

    Findings: new
    Status: open
    Test: verify/promises/router

`verify/promises/router/record surge --seed 43002` broke R30 129 times and R22 656 times: mail confirmed as `stored` had not been shown when the run ended. It also broke R15, with 154 answers of `mailbox_unavailable`
while the hosts were up, and R13, R16 and R45.

**Likely cause, not shown.** Each message crosses the mailbox's 2 Mbit/s line three times to reach the hosts, and a backlog comes back at 256 KiB a round trip, from each host. The run ended at the first pause in the acks,
so the mail may only have been unread. Nobody read the hosts afterwards, so a loss is not ruled out. The run now waits, for the same 60 s at most, until all is read. That does nothing for the other rules.

**To try.** Fetch a page's bodies from one host, and only their digests from the others. Admit mail at the rate at which the line carries three copies.
