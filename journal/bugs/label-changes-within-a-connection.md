# A stream changes its label within one connection, and an ack covers what had the other

    Findings: new
    Status: fixed
    Test: ReadingTest.aStreamKeepsItsNameOnAConnectionWhenItsLabelIsNoLongerInDoubt, MailSearchTest.aStreamKeepsItsLabelWhileItsReaderStaysConnected
    Found by: the mail search, seed 5102327, at b4609645

**How it showed.** A program used one label for two streams, three days apart. A later connection was therefore shown the second stream's first answer under its id. Twelve days on, further answers came to that same connection under the label.
An ack of those also erased the first, which the program had been shown but, going by labels, had not acknowledged. A program that uses each label once, or goes by `stream_id`, never saw it.

**Cause.** The label was chosen anew for each letter. A connection remembered that it had given a label to a stream, but not that it had withheld one. A use counts only within 8 days of the newest, so the later answers ended the doubt.

**Cure.** A connection's place in a stream records that it was shown under its id, and it stays so. Nothing that is stored changes.
