# Mail that was acknowledged at another router was shown from the cache

    Findings: new
    Status: fixed
    Test: HostedMailTest.aNewReaderIsNotShownWhatWasAcknowledgedAtAnUnnoticedRouter
    Found by: a model testing stored mail, at bac96f4a

**Cause.** The cache was trusted unless the other router's lease set had been seen.

**Fix.** It is cleared for each new reader. So each `open` waits for the hosts, and unread mail is fetched again for each connection.
