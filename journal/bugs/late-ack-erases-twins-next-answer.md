# A late ack at one router erased the next answer of another router's reader

    Findings: new
    Status: fixed
    Test: HostedMailTest.norOneThatTookTheLabelWhereTheFirstAckWasDone
    Found by: a model testing the fixes to stored mail, at 602fc367, and MailSearchTest

B's reader acknowledged A's answer under the label 1, and then asked under that label itself. A's reader came back, and its ack erased B's answer unseen.

**Cause.** A label that was used again where its earlier mail had been erased held at every router.

**Fix.** It holds only at that one, [where the bug remains](old-ack-names-a-reused-label.md). A program that uses its labels again and then moves is shown its waiting answers under labels of the router's.
