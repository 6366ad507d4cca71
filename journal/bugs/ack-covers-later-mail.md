# An ack beyond a stream's end covers mail that is sent after it

    Findings: W34, C28
    Status: fixed
    Test: ReadingTest.norMailThatIsSentAMomentLater, norMailThatWasOnItsWay, theAckOfAMessageThatOnlyASilentHostMayHaveIsConfirmedOnlyOnceItWouldCoverThat
    Found by: a model reading the documents of b664abbb

**How it showed.** A reader acknowledged a `seq` that its stream did not have yet. What reached the drop in the next 6 s was confirmed, and never shown. So was a letter that had been on its way for up to 70 s.

**Cause.** Another router may have shown a message that this one has not met, so the ack had to cover it. It did that by time: all that was sent up to now, plus the error of two clocks. A time cannot tell a stored letter from one that is yet to come.

**Cure.** The router looks. It lists the facts, and scans the letters until it has the message. If there is none, the ack ends at the stream's last stored message. A second entry reaches what is over 90 s old, which can no longer be on its way, and may have expired or be on one silent host.
A newer message may be on that host too. So while it is silent, such an ack is confirmed only when an earlier try is old enough for the second entry to cover it. The earlier try's own record says when that was.

| other cure | what is wrong with it |
| --- | --- |
| Keep the 6 s, and hold the reply until they are over | The mail is lost all the same |
| Leave out the 6 s | An honest ack at another router, just after the showing, would be confirmed and have no effect |
| Scan only recent letters | A parcel's position gives only its hour. An honest ack is mostly of the oldest mail, which a scan from the start meets first |

`DropStoriesTest.aFailedLetterThatOnlyOneHostHasRoomForIsCoveredByAnAckThatCannotFindIt` had one ack, whose result it did not look at. That ack cannot be told from one of a letter on its way, so the test now demands that it fails, and that its repeat covers the letter.

**What it costs.** An ack of a message that this run has neither met nor seen a pick or an ack of takes a listing and a scan, and later acks wait behind it. While a host is silent, the ack of a message that has expired fails for 100 s.
