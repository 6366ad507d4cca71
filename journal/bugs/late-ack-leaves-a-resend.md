# An ack that comes after a letter has expired leaves its resend to be shown

    Findings: new
    Status: fixed
    Test: DropStoriesTest.aLateAckOfAllThatWasShownAlsoCoversTheResendOfWhatHasExpired
    Found by: a model reading the changed tests, at 15300e78

A drop's reader is shown a keyed letter and the next on its stream. It acknowledges the second only after the first has expired, 30 days after it was sent. The ack succeeds, and the first letter's resend is shown all the same.
Nothing is lost, and the socket's page allows for such a resend. But the test passes at ca6302b1, and the search's model demanded it until then.

**Cause.** [The cure for a loss](ack-beyond-a-gap-erases-a-resend.md) has an ack name an expired letter only by its own `seq`, since some reader may have been shown the stream without it. That loss was worse, so the cure stays.

**Left to try.** The two acks are the same request, but the histories differ: here nobody was shown the gap. Detach the expired letter before anything is shown beyond a gap, and let an ack name all that is not detached.
Only a reader that races another across the expiry would then see the repeat. `MailModel` should then excuse no more than that.

**Fixed** by [mail as facts](../decisions/mail-as-facts.md), as proposed: a reader writes a skip before it goes past an expired letter, and an ack names all that has no skip. If a reader has come past the gap first, the same ack has two meanings, and the resend must come.

The test's last connection read its mail before it sent the ack, and so was such a reader. It now acknowledges first, or stays connected throughout. `anAckFromBeyondAGapSparesTheResendOfWhatHasExpired` has the other order.
