# After a move was taken back, the next one renamed a reader's stream

    Findings: new
    Status: fixed
    Test: MailSearchTest.storiesThatOnceFailed, seed 30064
    Found by: a model testing the fixes to stored mail, at 63ac9f78, and MailSearchTest

Its ack got `bad_request`. Nothing was lost.

**Cause.** The first move's pins stayed, and named the label with a stream that the second move called otherwise.

**Fix.** A move's pins name no stream, since moved mail neither expires nor is made void. It costs nothing. The pins of another router that read the half-moved mail can still have that effect.
