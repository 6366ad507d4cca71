# A signature line kept its signer's e-mail address, which no page shows

    Findings: signature-line-names-its-signer
    Status: fixed
    Test: UnseenWordsTest.sentWithoutTheName, UnseenWordsTest.anEmailAddressThatOnlyAnAttributeHasIsAskedAbout
    Found by: a model testing the cleaning of files, at f14d457b

**Cause.** No rule knew that element, and an e-mail address without `mailto:` was looked for only in descriptions.

**Fix.** The element goes, in both families of formats, and its picture stays. An e-mail address in any attribute of the copy is asked about, unless the text has it too.
