# A second router showed a message without `again`

    Findings: new
    Status: fixed
    Test: MailSearchTest
    Found by: a model testing stored mail, at bac96f4a

**Cause.** Mail that came after a run began was taken for unseen.

**Fix.** With hosts, all mail that was stored before a reader came is marked `again`, since a router that does not publish can show it unnoticed. The mark so says less than it did.

The search then found that a pause between two readings of the clock made an old letter seem new. A walk is now dated once.
