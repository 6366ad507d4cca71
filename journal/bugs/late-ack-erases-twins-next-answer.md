# A late ack at one router erased the next answer of another router's reader

    Findings: new
    Status: fixed
    Test: HostedMailTest.norOneThatTookTheLabelWhereTheFirstAckWasDone
    Found by: a model testing the fixes to stored mail, at 602fc367, and MailSearchTest

B's reader acknowledged A's answer under the label 1, and then asked under that label itself. A's reader came back, and its ack erased B's answer unseen.

**Cause.** A label that was used again where its earlier mail had been erased held at every router.

**Fix.** At first it held only at that one, where the bug remained. Now it holds [only on its own connection](old-ack-names-a-reused-label.md).
