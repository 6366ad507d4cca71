# One story shows an acknowledged letter again after the disks have filled

    Findings: new
    Status: open
    Test: MailSearchTest.wholeStoriesThatOnceFailed
    Found by: MailSearchTest, at aad158ec

Of about 14,400 new seeds, in six ranges from 440000, two failed. Neither lost anything.

In 444333 a drop's letter is acknowledged, hosts' disks fill to the last byte ten seconds later, and a new connection at another router is shown it. It has not been traced, and no cure has been tried.
It has passed since [another cure was undone](lone-letter-escapes-its-ack.md), perhaps only by its timing.
444842 has the shape of [a move that full hosts refused](half-moved-mail-comes-again.md).
