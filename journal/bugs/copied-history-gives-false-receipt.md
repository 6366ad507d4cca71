# After a restore, a discarded message was called received

    Findings: new
    Status: fixed
    Test: UnusualHistoriesTest.aDiscardedMessageIsNotCalledReceivedForHavingTheNumberOfOneFromBeforeARestore
    Found by: a model testing the clients, at 9300dcf1

**How it showed.** Ada restored `chat.db`. Ben's block discarded her next message, and after his next answer her history called it received.

**Cause.** The restored file gave a number out twice. Ben's range had it for the first message, and Ada read it as the second.

**Fix.** A post names its predecessor by a hash, and only a chain makes a range. A random jump of the numbers in each run would need no new field, but a script's runs would then each take one of the eight ranges.

**Cost.** Four bytes a post. Posts and `chat.db` are version 3. Messages from before a backup may never be called received, if their range ends in one that the restored file lacks.
