# A resend to a drop was called safe for 30 days, and keys lasted eight

    Findings: C6
    Status: fixed
    Test: DropStoriesTest.aKeyCountsForAsLongAsItsLetterCouldHaveWaited
    Found by: a model reading the documents, at bac96f4a

**Fix.** The key of a message that came through the drop counts for 32 days, so hosts keep such keys four times as long. Those that bac96f4a wrote still last eight.
