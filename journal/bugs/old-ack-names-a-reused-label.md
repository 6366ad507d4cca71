# An old ack erases a later stream with its label, at the router where that was opened

    Findings: new
    Status: open
    Test: HostedMailTest.norAtThatVeryRouter
    Found by: MailSearchTest, at e4260422

A stream's mail is all acknowledged. Another reader then connects and uses its label again. The router restarts, and the first reader sends its old ack there. It erases the second's answer.

**Why it stays.** Hosts and router see the same as when one program counts from 1 at each start, and acknowledges after a restart what it was shown before. The socket promises that this works. [Records of used labels](repeated-ack-erases-twins-mail.md) removed the case at every other router, and for streams that overlap in time.
A record before each showing of an answer would save one that nobody had been shown, for a round trip each. That was not built. Only an ack that names more than a label would save the rest.

At any router the same follows if the first use is not remembered: it is over eight days old, from before `delete_mailbox`, a move or an upgrade, or its mail had no receipt and was taken back. The search's model allows exactly these cases.
A program that never uses a label twice, as the socket's page asks, meets none of them.
