# Mail that full hosts kept from a refused move can come again at another router

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.norAtAnotherRouter
    Found by: MailSearchTest, seed 185000, at ab84fad5

The hosts' disks fill half way through a move, so that they cannot even erase what has moved. The mailbox keeps its file, whose mail is read and acknowledged. Another router then opens the mailbox at the hosts, before this one has, and shows that part, marked `again`. Nothing is lost.

**Mended at the first router.** After `delete_mailbox` it opened though the hosts had refused to erase that part. It now fails until they can (`whatHostsCouldNotGiveBackIsNotShownAfterItsAckInTheFile`).

**Why the rest stays.** The hosts hold the same as if the first router had lost its disk in the move, when that part is the only copy. So to hide an unfinished move could lose mail. The first router could go on trying to take it back, which would shorten the time, but a mailbox with one copy keeps no tunnels for the hosts. That was not built.

**A second model, reading it at ca2a24cd, agrees that the second router must show that part.** But the first knows that its move was not taken back. It could note that in its file, keep trying, and confirm no ack of that mail until the hosts have erased it.
That costs a reader time only while the hosts can write nothing, and is left to try.

**Fixed** by [mail as facts](../decisions/mail-as-facts.md). Readers ignore what a move has uploaded until its mark exists, and the file is frozen before that. If the first router loses its disk before the mark, the mail is lost as any mail with one copy is: the `open` has not succeeded.
