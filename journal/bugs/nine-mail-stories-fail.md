# Nine of 20,000 stories of hosted mail failed, one by a loss

    Findings: new
    Status: fixed
    Test: MailSearchTest.wholeStoriesThatOnceFailed
    Found by: MailSearchTest, at 9375eacc

`scripts/store-search --mail 300000 20000` gave these. Each was traced by logging every listing, pin and erasure into its story. All were faults of the product, and neither the story nor the model was changed.

| seeds | cause |
| --- | --- |
| 306369, the loss | [An ack that waited came to mean a new stream](waiting-ack-erases-a-new-answer.md) |
| 305807, 315532, 318858 | [An ack of a message that was taken back covered nothing](ack-of-taken-back-mail-covers-nothing.md) |
| 309963 | [A full disk seemed to have no tombstone](full-disk-hides-a-tombstone.md) |
| 305643 | [An erased letter hid its resend](erased-letter-hides-its-resend.md), and then [a deletion erased that one's note](delete-brings-back-acked-mail.md) |
| 318408 | [A pinned letter on one answering host counted as gone](pinned-letter-counts-as-gone.md) |
| 310425 | [A reader went past a copy that it had been shown, and that had lost](shown-copy-loses-the-election.md) |
| 304119 | [A letter was shown that only one host had room for](lone-letter-escapes-its-ack.md). A part of this is open |

A change of timing alone can make a seed pass, so each cause has a fixed story too, which was seen to fail without its cure.

**A wrong guess.** None was [a move that full hosts refused](half-moved-mail-comes-again.md).
