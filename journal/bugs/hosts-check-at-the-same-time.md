# Hosts that were started together stalled together, every day

    Findings: K45
    Status: fixed
    Test: DailyCheckTest
    Found by: a model reading the documents and the journal, at bac96f4a

The daily check of a database's structure holds its host's requests, for some 10 s at 5 GiB. One slow host does not stop a quorum. But each checked a day after its start, so after an upgrade or a power cut all three did at once. `DailyCheckTest` showed that in virtual time.

**Fix.** The second seat's first check comes 8 hours early, and the third's 16. Hosts that start at unrelated times can still meet by chance, and a group of two waits for each.

**Cost.** Two checks come early after a start. [The stall of the one host remains](stalls-under-large-loads.md).
