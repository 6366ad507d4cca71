# A lying mail host can repeat or rename mail while another is silent

    Findings: C5, C29, C32
    Status: open
    Test: ReadingTest.aLiarBesideASilentHostRepeatsNothing (expected to fail)
    Found by: a model comparing the documents of b664abbb

**How it shows.** One host signs for an ack or a pick, and denies it later, when the other that signed is silent. A reader is then shown the message again, or another copy of it under another `stream_id`. `delete_mailbox` can likewise overlook a letter, which stays at the hosts. Nothing unread is erased.

**Cause.** Two quorums of two among three hosts may share only the liar. What the reader hears is then just what it would hear if one host were down, and the ack had never been sent.

| cure | what is wrong with it |
| --- | --- |
| Read only while all three answer | One dead host would stop all mail, which breaks promise 4 |
| Four hosts, and quorums of three | It works, and is another store |
| Delete only while all three answer | A mailbox whose group has one dead host could never be deleted, nor move to another group. That is a far likelier harm |

The search excuses this only on connections that began before both honest hosts were heard again. A keyed message that was shown meanwhile may later be shown in another copy, under one name (seeds 7710117, and 7730014 with small bounds).

The socket's page used to leave this out, and now says it.
