# A mailbox restored from a copy of a running one confirmed messages that it lacked

    Findings: new
    Status: fixed
    Test: RollbackTest

**How it showed.** Found by the developer of [the hosts' cure](salvaged-file-never-copied.md), who looked for its siblings. A real `MailStore` took random mail, and its file was
copied page by page across one to four commits. Of 300 such copies, 17 opened, said that they were restored, and then confirmed a message that was sent again with its key, without storing it.
Sending again is what senders are told to do after a restore.

**Cause.** The copy had the page of the messages from before a commit, and that of the keys from after it. SQLite's check cannot see that.

**Fix.** The file's header, which is copied first, has the low 31 bits of the time of the newest key, in `application_id`. A mailbox that finds itself to be a copy forgets every key after that one.
A whole copy keeps all of its keys. `aCopyOfARunningMailboxConfirmsNothingThatItLacks` failed before. Of the same 300 copies, none that says it is restored now drops a message.
It was not run on whole routers.

**Cost.** The keys are read once more at the first start of a copy. The header is written with every commit anyway, and earlier programs ignore the field.
A copy forgets too many keys, and may then store a message twice, if the message came while it was made, if the clock had gone back, or if an earlier program has added keys since this one did.

**What lost.** Forgetting all keys of any copy is simpler, but doubles mail after a clean restore. A time in seconds would fit whole, but a busy mailbox commits many times in one.

Other faults of such copies [remain](torn-mailbox-copy.md).

**Attacked.** On real processes, an upgrade from 1e7b7c09, a downgrade, kills under load and plain copies of a stopped mailbox lost and doubled nothing. No power was cut; the header is written in the transaction of its key.
A whole copy could forget all its keys, and one on a full disk kept its false ones. [Both are mended](torn-copy-goes-unnoticed.md), and the header now has the time of the newest message, with a key or without.
