# What only an ousted twin had confirmed was lost with it

    Findings: K1
    Status: fixed
    Test: StoreSearchTest.whenItsHalvesHaveMetTheGroupHasWhatTheOlderOneConfirmed, noDrawnStoryLosesARecordWithATwinThatMayBeSwitchedOff, HandoverTest, verify/harness/run newsroom --only a_group_splits_and_its_older_twins_are_switched_off
    Found by: a model reading b664abbb

**How it showed.** Two hosts are cut off, and their keys are started on new machines. The old two go on confirming mail: [the group has split](split-group-gives-no-warning.md).
When the cut heals they are ousted, and say "Stop one of them". The operator does, and that mail is gone. The proof in that entry shows only that a split cannot be seen while it lasts.

The model and the judge excused every record of a split. Both now demand that the group has what a twin had when it let itself be switched off.
`seats.pml` fails with `-DNO_HANDOVER`. Before the cure, the written story failed on each of its three seeds, and so did the drawn stories.
On real processes, with seed 86004, b664abbb lost a confirmed tip and its file. With the cure the desk got both, and the twins had handed over by the first look, 20 s after the halves met.

**Cause.** Hosts only pull. Twins share an address, so nobody can choose which of them a call reaches.

**Cure.** Such a machine [pushes its disk](../../docs/protocol/store.md#catching-up) to the other seats, and warns until each has had all. So does the twin that holds the seat, and a former that has a twin.
A retired disk needs no command: started with its key, it is a twin or a former.

| option that lost, none of them built | why |
| --- | --- |
| The twin publishes a second address, and is copied from as a former | It needs a second destination, which the router's limits may refuse, and a second key for receipts |
| The holder's copier runs over the twin's own calls | A reversed stream for records and another for chunks, and the twin still would not know when it is done |
| Compare by ranges | A holder says that a range which it lacks altogether does not differ |

**What it costs.** About 90 bytes on the line for each of the twin's records, to each other host, at each new run while both machines run.

**What is left.** A machine that is erased before it has met the others takes its mail with it. A mailbox's floor may have passed a message of the other half, which is then erased unread. Its reader is told of a break.
