# Matching an answer to its question

**The problem.** An answer through a drop came on a new stream, with nothing that named the question. Mail to a mailbox's address had no `reply_to`, so it could not be answered once its sender had gone.

The asker may read the answer on another machine, weeks later. So its label must be stored somewhere, or travel.

| option | why not |
| --- | --- |
| The label in the clear, echoed back | The peer reads the application's labels, and can name one that was used for somebody else |
| A random number, and a fact at the asker's hosts | A write before each stream's first message, and nothing for an asker without hosts |
| **The label, sealed for that peer and echoed back** | Chosen. It is kept nowhere, and costs a letter 151 bytes |

It travels in [a header](../../docs/protocol/drops.md#answers) of the stream's first message. A stream has none unless it goes to a drop, answers one, or comes from a mailbox with hosts, so ordinary messages are as long as before. A letter's header is where its padding was, so stored letters read as having none.

**The price.** A sender cannot tell whether an address is a mailbox. So a mailbox with hosts shows its drop, and with that its group, to every address that it writes to. It gives no pass that way, so a first answer pays a proof of work.
