# A copy that was shown without a pin came again once its resend had won

    Findings: new
    Status: fixed
    Test: DropStoriesTest.aCopyThatWasShownWithoutAPinAndHasLostHoldsUpItsStreamUntilItsAck
    Found by: MailSearchTest, seed 310425, at 9375eacc

Full hosts refuse a pin, so a copy is shown and [its stream waits](unpinned-copy-comes-again.md). Another router pins the resend. Once there was room, the first detached its copy and showed what followed. The ack of that did not name the message, which came again.

**Fix.** A copy that was shown and has lost holds up its stream until its own ack.

**Cost.** A reader that acknowledges only whole files then waits until it connects again, and `status` says why. It takes full disks, a resend and two routers at once.
