# Short messages overdrew a reader's credit by far more than 2 MiB

    Findings: new
    Status: fixed
    Test: MailboxBindingTest.shortMessagesOverdrawTheCreditByAtMostTwoMebibytes
    Found by: a model testing stored mail, at f14d457b

**Cause.** A whole page was shown, whatever the credit. A short message takes about 15 bytes of a page, and 256 of credit.

**Fix.** Showing stops at 2 MiB.
