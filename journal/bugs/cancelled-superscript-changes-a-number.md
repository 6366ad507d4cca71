# A web page's 105 became 10 to the 5th, and the reverse

    Findings: cancelled-superscript-changes-a-number
    Status: fixed
    Test: UnseenWordsTest.aPageWhoseDigitMayOrMayNotBeRaisedIsHeldBack, UnseenWordsTest.whatOnlyAStyleSetApartStaysApart
    Found by: a model testing the cleaning of files, after ca6302b1

**How it showed.** The copy raised a digit though a later style cancelled that, or though the style held only in print or under the pointer. A digit that was raised by a length, or set small at the top like a price's cents, came down to the line.

**Cause.** Any rule with `vertical-align:super` counted, and no other value did.

**Fix.** Every alignment of an element is read. If they disagree with each other or with its own tag, or a rule that moves it is conditional, the page is held back and the style is named.

**Cost.** No cascade is worked out, so some pages that a browser shows in only one way must be printed to PDF.
