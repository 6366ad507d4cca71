# A few stories of hosted mail show an acknowledged message again

    Findings: new
    Status: fixed
    Test: MailSearchTest.wholeStoriesThatOnceFailed, DropStoriesTest.aFailedLetterThatOnlyOneHostHasRoomForIsCoveredByAnAckThatCannotFindIt
    Found by: MailSearchTest, at aad158ec

Of about 14,400 new seeds, in six ranges from 440000, two failed. Neither lost anything.

In 444333 a drop's letter is acknowledged, hosts' disks fill to the last byte ten seconds later, and a new connection at another router is shown it. It has not been traced, and no cure has been tried.
It has passed since [another cure was undone](lone-letter-escapes-its-ack.md), perhaps only by its timing.
444842 has the shape of [a move that full hosts refused](half-moved-mail-comes-again.md).

At c02f672f, `scripts/store-search --mail 500000 20000` lost nothing. Seeds 506298 and 519263 showed a message after its ack. Neither has been traced, so they may have other causes.

Both pass since hosts begin to catch up with one more request, which only shifts their timing. So no test shows the bug now, though its cause is untouched.

**Traced, and fixed** by [mail as facts](../decisions/mail-as-facts.md). In both seeds an ack erased a parcel with its note. A reader still had the parcel, from one host or from memory, and missed the erasure, which was the ack's only trace. The ack is now a record of its own, which outlives the letter. The seeds tell other stories on the new code, so the evidence is [the search](../measurements/mail-search-on-facts.md).
