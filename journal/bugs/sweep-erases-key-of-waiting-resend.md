# A sweep erased the key of a resend that another router had stored

    Findings: new
    Status: fixed
    Test: MailSearchTest.wholeStoriesThatOnceFailed
    Found by: a model testing stored mail, at f14d457b, and MailSearchTest, seed 414282

The resend of an acknowledged message waited for over eight days, and was then shown. It has the cause and the fix of [a loss](stale-sweep-loses-a-resend.md).
