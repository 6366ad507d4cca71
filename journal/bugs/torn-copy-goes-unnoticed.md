# A torn copy of a mailbox, put beside the original's witness, lacked confirmed mail and said nothing

    Findings: new
    Status: fixed
    Test: RollbackTest

**How it showed.** Found with [the false confirmations](torn-copy-confirms-lost-mail.md), and shown on real processes by the second reader of their cure. The start of the file was from before a message, and the rest from after it.
The mailbox gave no warning, and confirmed the message again without storing it.

That reader found two faults in the earlier cure too, by reading, and tests then showed them. A whole copy forgot all of its keys, and so stored messages twice, if its newest key had been taken back, or if all were from a program of the file's first version.
And a copy that had no room to delete its false keys went on believing them.

**Cause.** The count of changes is on the sixth page, so it can agree with the witness though the pages before it are older. And the header's time meant something only if a key with that very time was found.

**Fix.** Every commit that stores mail writes its time to the header and beside the count, as a `StoreStamp`. If the two differ, the file is a copy. The whole time also completes the header's 31 bits, so no key is needed for that.
Nothing is stored until the false keys are gone. Five cases of `RollbackTest` failed before.

**Rerun.** Of 1,200 random torn copies beside their witness, 104 lacked mail and were not noticed, and 68 of those confirmed a message that they lacked. Now none does either.
On real processes, the torn copy is reported and stores the message. An upgrade from 1e7b7c09, a downgrade, four kills under load and two plain copies of a stopped mailbox lost and doubled none of 749 messages. No power was cut.

**Cost.** The table `continuity` has one more column, on a page that each commit wrote anyway. Earlier programs can use the file, but if it is restored under one, that one reports the restore at every start.
More torn copies store a message twice when it is sent again, since more are noticed and forget keys: 115 of the 1,200, against 39. All of them say that they were restored.

What the stamp cannot see [remains open](torn-mailbox-copy.md).

**Attacked.** Another reader repeated the runs on real processes: none of 536 messages was lost or doubled. The changed tests are as strict.
By reading, a whole copy also forgets the keys that are dated after its last stamp, as after a downgrade or a step back of the network's time. It then stores those messages again if they are sent again, and says that it was restored.
