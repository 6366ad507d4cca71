# One flipped bit in an ack brings its messages back without their text

    Findings: new
    Status: fixed
    Test: ErasedMailTest.anErasedMessageIsNotShownWhenItsAckIsLost
    Found by: a model testing b664abbb

A second model found [the same bug](salvage-shows-empty-messages.md) through the operator's tools, by flipping one bit of an ack's record. That entry has the cause, the cure and its cost.
