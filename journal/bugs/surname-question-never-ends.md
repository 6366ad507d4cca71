# A question about a surname was asked again for ever

    Status: fixed
    Test: RemainingNamesTest.aSurnameFromAnotherFileIsAskedAboutOnce
    Found by: a model testing 9c4dfa06, on real processes

**How it showed.** A source attached a document by Johanna Bloggs, and a note that said "Ms Bloggs". Each press of Send took their consent away, and asked again. It never reached a release.

**Cause.** [The search for surnames](name-stays-on-a-pdfs-page.md) reports the word that it found, and what had been agreed to was taken only out of the names to look for.

**Fix.** It is taken out of what is found too.
