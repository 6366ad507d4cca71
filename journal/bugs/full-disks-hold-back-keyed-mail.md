# While other files fill two hosts' disks, the chat shows no mail behind a file

    Findings: new
    Status: fixed
    Test: DropStoriesTest.disksThatOtherFilesHaveFilledHoldBackNoKeyedMail
    Found by: a model testing the fixes to stored mail, at 62b6ba62

It is what is left of [the jam](full-hosts-jam-the-chat.md). bac96f4a showed that mail. `status` warns, and all comes once there is room.

**Cause.** What follows a message that could not be pinned waits for its ack, [or it could come again after that](unpinned-copy-comes-again.md). The chat acknowledges only whole files.

**Not tried.** Hosts could hold the room for pins in a file of their own, as a spool does.

**Fixed** by [mail as facts](../decisions/mail-as-facts.md). A host holds 2 MiB of its own database for facts. The old test refused every record of keys, and now fills the disks. `keyedMailWaitsWhileEvenTheReserveIsUsedUpAndThenComes` has what happens beyond that.
