# Copies of mail could take the room that acknowledging it needs

    Findings: new
    Status: fixed
    Test: UnequalDisksTest, MailPolicyTest
    Found by: a model reading the store, at bac96f4a

**How it showed.** A mail host refuses new mail that would leave under 4 MiB. With unequal disks the largest goes on taking it, and the other two copied it until they had nothing left.
The keys of an ack then had no two hosts, so by reading, keyed mail could not be erased to make room. The copying was shown in virtual time.

**Cause.** The room was kept by the admission of clients' mail, which copies skip. A reader's writing back skipped it too.

**Fix.** The writer asks the policy how much each new record must leave, whoever brings it. Mail, letters and pins leave 1 MiB.

Holding copies to the whole 4 MiB lost. Hosts with like disks fill at nearly the same moment, and the first would then lack mail that the other two had confirmed, and could not catch up after a restart.

**What it costs.** A host that is filling stops copying 1 MiB sooner. Each new record takes one more hash, which was not timed.
