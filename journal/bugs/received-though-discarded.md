# A message that a block had discarded was called received

    Findings: new
    Status: fixed
    Test: ChatTest.whatABlockHasDiscardedIsNeverCalledReceived, ChatSearchTest
    Found by: a model testing the chat, at bac96f4a

**How it showed.** Ben had blocked a group. He answered a later message of Ada's, and hers to the group became "Received by ben". So did a file that he had only part of.

**Cause.** A post named only the last message that its writer had, and the earlier ones were inferred.

**Fix.** Messages are numbered for each recipient, and a post names up to eight ranges that have come whole. Nothing is inferred.

**Cost.** Up to 350 bytes a post. A writer can guess at a block. Of the messages that were sent before the upgrade, only the last eight to each person can still become "received".
