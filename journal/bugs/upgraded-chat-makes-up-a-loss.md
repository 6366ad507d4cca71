# After an upgrade, a chat called a message lost that it had fetched

    Status: fixed
    Test: LockedFilesTest.noPostNamesAMessageThatB664abbbStored
    Found by: a model testing ddc8b6ed, on real processes

**How it showed.** Under b664abbb, Ben fetched Cem's leaving of a group that he had left himself, and discarded it. A month after both had upgraded, Cem's next text made Ben's chat say that something had expired unread.

**Cause.** [The cure for unnoticed losses](expired-message-leaves-no-gap.md) let a post name a message from before the upgrade. But the reader's record of those days has only what it kept.

**Fix.** An upgrade names no earlier message.

**Cost.** A message that b664abbb stored can expire unnoticed, as it could there.
