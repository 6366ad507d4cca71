# After a move, an acknowledged message can come again with no text

    Findings: new
    Status: fixed
    Test: MailSearchTest.aMessageWhoseTextAFileHasErasedIsNotShownEmptyAfterAMove
    Found by: the mail search (seed 1506380), at 57242e10

A mail file erases the text of an acknowledged message at once, and keeps its place in the parcel. A move uploaded that parcel, with the ack. A lying host then signed for the ack and denied it, while the other signer was unheard.
The reader was shown a message of no bytes, which nobody had sent. A liar may cause a repeat, but never that.

**Cure.** A move leaves such messages out. Their keys and acks still move.
