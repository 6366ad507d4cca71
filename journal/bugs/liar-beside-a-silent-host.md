# A lying mail host can repeat or rename mail while another is silent

    Findings: C5, C29, C32
    Status: open
    Test: ReadingTest.aLiarBesideASilentHostRepeatsNothing (expected to fail); MailboxStoriesTest.andWhatALiarHidesIfTheHostThatHasItIsOnlySlow, for the part that is mended
    Found by: a model comparing the documents of b664abbb

**How it shows.** One host signs for an ack or a pick, and denies it later, when the other that signed is silent. A reader is then shown the message again, or another copy of it under another `stream_id`. `delete_mailbox` can likewise overlook a letter, which stays at the hosts. Nothing unread is erased.

**Cause.** Two quorums of two among three hosts may share only the liar.

**What is mended.** `delete_mailbox` went by the first two hosts that answered, so it overlooked a letter even if the host that had it was only a moment slower than the liar. It now waits for the third. That takes a round trip more, and up to 10 s while one is down.

**Why three hosts cannot mend the rest.** Call the hosts A, B and L, and let a reader on a new machine hear only B and L.

| | first world | second world |
| --- | --- | --- |
| before | B was cut off. A and L signed for an ack | A message was stored, and never acknowledged |
| now | A is silent, and L denies the ack | A is dead, and L is honest |

The reader gets the same bytes in both. Promise 4 demands that it shows the message in the second, so it does in the first. The first world can be ruled out only by refusing the ack while B is cut off, and the reader is then shown the message again all the same.
For a deletion, put a letter in place of the ack.
A second reader, a model that wrote none of this, agrees. Signatures do not help, since L only denies, and nobody can prove that a record was never written.

| cure | what is wrong with it |
| --- | --- |
| Read only while all three answer | One dead host would stop all mail |
| Four hosts, and quorums of three | It works, and is another store |
| Delete only while all three answer | Any one host could then keep a mailbox from being deleted, or moved to another group, just by its silence. The owner of a mailbox cannot replace a host. An overlooked letter, by contrast, is there when the mailbox is opened again |
| Keep acks on the router's disk too | It helps only a reader who stays on that disk, and hosted mail promises to need none. It would leave a record there of when mail was read |

The search excuses this only on connections that began before both honest hosts were heard again. A keyed message that was shown meanwhile may later be shown in another copy, under one name (at b3b13e89: seeds 7710117, and 7730014 with small bounds).
