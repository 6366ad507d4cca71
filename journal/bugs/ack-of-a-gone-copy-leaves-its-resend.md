# The ack of a message that had expired or been taken back left its resend to be shown

    Findings: new
    Status: fixed
    Test: DropStoriesTest.anAckOfALetterThatHasExpiredStillNamesItsResend
    Found by: MailSearchTest, with expiry added to 9300dcf1

A reader was shown a keyed message, which then went. Its ack at another run found nothing, and so wrote no key.

**Fix.** A pin has the numbers of its stream and its label, so the ack finds the key there. It costs 16 bytes a pin.

The search also found that a run asked its cache whether a pinned copy was still stored, and so chose a second. It now asks the hosts.
