# A failed letter that only one host had room for can come again after its ack

    Findings: new
    Status: fixed
    Test: DropStoriesTest.aFailedLetterThatOnlyOneHostHasRoomForIsCoveredByAnAckThatCannotFindIt
    Found by: MailSearchTest, seed 304119, at 9375eacc

Two full hosts refuse a letter, and so also its write-back. It was shown from the third. Its ack, at another router, heard only the first two, found nothing and succeeded. The letter came again.

**Tried, in 6b7dc50c, and undone.** If both others lacked it and told of no break, it was taken to have had no receipt, and waited until a second host took it. That let [a liar hide a confirmed letter](liar-and-full-host-hide-a-letter.md) from every reader.

It had also left a case. With one of the full hosts silent, it may have had a receipt, and must be shown, or full hosts could not be emptied. If its holder is then silent at an ack on another router, it comes again. Nothing is lost.

| option that lost | why |
| --- | --- |
| An ack that finds nothing needs all three hosts | Every repeated ack would fail while a host is down |
| Such an ack leaves a record | The hosts are full. And an ack beyond a stream's end would erase later mail |

**Fixed** by [mail as facts](../decisions/mail-as-facts.md), with the second option. Hosts hold room for acks, and one that names no known message reaches only mail that was sent before it.

The two tests were alternatives, one for each cure. That of waiting is gone, since it let a liar hide confirmed mail. The other's disks are now full as real ones are, where a database can use its free pages. Where nothing at all can be written, the ack fails.
