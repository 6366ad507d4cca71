# The step that upgraders were told to take could lock their mail away

    Findings: new
    Status: fixed
    Test: HostedMailTest.aMoveThatIsRefusedLeavesOneCopyThatCanMoveLater
    Found by: a model testing the operator's tools, at bac96f4a

It is [the same bug](refused-move-strands-mailbox.md), found a second time. A mailbox that is locked so gets its one copy back once its hosts refuse it again.
