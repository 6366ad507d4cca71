# An old ack erased a later stream with its label, at the router where that was opened

    Findings: new
    Status: fixed
    Test: MailStories.anOldAckDoesNotNameALaterStreamWithItsLabel, HostedMailTest.norIfTheFirstAnswerWasShownAndThenTakenBack
    Found by: MailSearchTest, at e4260422

A stream's mail is all acknowledged. Another reader then connects and uses its label again. The router restarts, and the first reader sends its old ack there. It erased the second's answer.
The search's model allowed that, and still called three of 2,800 seeds a loss (105722, 115031 and 115557 at ca6302b1), in which the two readers' connections overlapped.

**Cause.** A label that was used again was taken to mean the newer stream at the router that had opened it, for the sake of programs that count from 1 at each start. A file remembered no labels at all, and nor did mail that was taken back.

**Fix.** The exception is gone. A label that has been used before holds only on the connection that uses it again. Any other is shown that stream under a label of the router's, and its ack of the label is refused.
A file now keeps the same records as hosts do, and they move with it. Taking a parcel back records its label too.
No router needs a number any more. So [machines that are cloned](cloned-routers-share-their-labels.md) in every detail are safe, and a renamed data directory changes nothing.

| option that lost | why |
| --- | --- |
| An ack of a reader's label counts only if this connection was shown the message | It refuses the acks of programs that never use a label twice. And the new answer can be shown just before the old ack is read |
| A record before each showing of an answer | A round trip each, and it saves only an answer that nobody was shown |
| `send` refuses a label of the last 8 days | A program with one fixed label could not send at all |

**Cost.** A program that uses its labels again finds the answers that it left unacknowledged under labels of the router's, as a tester has shown. That breaks "the same `stream` and `seq`" for it: bac96f4a asked for a new label for each stream, but took such a one. It is the price of ruling out the loss. With one copy, a stream's first ack takes one more commit, and its label about 450 bytes for 8 days.
With hosts, its later acks take one round trip less, since the record is renewed only after 12 hours.

**The limits.** A label is remembered for 8 days, as a key is, and not past `delete_mailbox`. What bac96f4a acknowledged left no record. The model allows the first two.
