# A failed letter that only one host had room for can come again after its ack

    Findings: new
    Status: open
    Test: DropStoriesTest.orIsCoveredByAnAckThatCannotFindIt (expected to fail), aFailedLetterThatOnlyOneHostHasRoomForWaitsUntilAnyAckWouldFindIt
    Found by: MailSearchTest, seed 304119, at 9375eacc

Two full hosts refuse a letter, and so also its write-back. It was shown from the third. Its ack, at another router, heard only the first two, found nothing and succeeded. The letter came again.

**Mended while all hosts answer.** If both others lack it and tell of no break, it has had no receipt, and waits until a second host takes it.

**What is left.** With one of the full hosts silent, it may have had a receipt, and must be shown, or full hosts could not be emptied. If its holder is then silent at an ack on another router, it comes again. Nothing is lost.

| option that lost | why |
| --- | --- |
| An ack that finds nothing needs all three hosts | Every repeated ack would fail while a host is down |
| Such an ack leaves a record | The hosts are full. And an ack beyond a stream's end would erase later mail |
