# Tests that changed when mat2 was replaced

[The decision](../decisions/newsroom-cleaning.md). No test passes a file's name any more, since the cleaner takes none. Their helpers moved to `Samples`.

| test | change | why |
| --- | --- | --- |
| `aPdfThatPrintsOtherwiseThanItLooksIsHeldBack` | Now `…IsHeldBackOrKeepsItsCover`: a copy must be as dark as Poppler draws the original for a screen, less a tenth of the page for edges. The redaction is `aRedactionThatIsOnlyMarkedIsHeldBack` | Pages are drawn for the screen, so a cover stays. `aCoverForTheScreenIsDrawnAndAWatermarkForPaperIsNot` checks both by colour |
| `aCoverIsFoundInADictionaryThatIsMalformedOnPurpose`, `andWhereAViewerSplitsOrSkipsTokens`, `evenIfThatIsWrittenInsideThePage`, `andWhereAKeyHasTwoValues`, `andInAnObjectThatLiesInsideAnother`, `orInsideAnotherInAnObjectStream` | The same files, judged in that way and no longer by a refusal | They asserted on the deleted parser. **Weaker in one respect:** a key with two values is no longer seen |
| `anAnnotationInAnObjectStreamIsFoundUnlessThatIsEncrypted` | Its box is filled, and judged in that way. The unreadable stream must be held back, for any reason | The same |
| `butAFontsCarelessNameOrTheWordObjectHoldsNothingBack` | Expects a cleaned copy | The same |
| `oneThatPrintsAsItLooksIsCleaned` | Its last case, a layer, is on a box and not a stamp | A stamp with no appearance cannot be drawn, and is now held back |
| `everyPageOfAScan`, `theWordsOfADocumentInTheirOrder` | May no longer be held back | Stricter |
| `anInsertionThatHasNoLettersStaysInItsPlace`, `aRecordingThatIsNamedLikeAnotherKind`, `aWorkbookThatMat2WouldDamageInsideAnArchiveIsHeldBack` (now `aWorkbookInsideAnArchiveKeepsItsListOfSheets`) | Expect the right copy, and not a refusal | These can now be cleaned |
| `aFileThatIsAttachedToAPdf`, `aFormThatOnlyItsOwnViewerDrawsIsHeldBack`, `aCommentThatMat2LeavesInAnOpenDocumentHoldsItBack` (now `aCommentInAnOpenDocumentHoldsItBack`) | Other names for the verdicts | Each cause has its own |
| Those that use `docxWithLink` | The file has the part that owns the link | A list of links with no owner is dropped |
| `whatIsTooLargeToCheckIsHeldBackOnlyIfItsKindCarriesMetadata` | 2 GB, all of it read, and not 256 MB | The limit rose |
| `aFileIsJudgedByItsContentAndNotItsName` | One of two equal lines went | They differed only in the name |
| `whiteLettersLeaveNoTrace` | Compares whole copies | They no longer have a random id |
| `andTextWhoseLettersTheSubstituteFontLacks` | No longer expected to fail | Fixed |
| `newsroom_pages.py` | The random file arrives as `file-4.bin`, and not `.db`. New: `choices_outlast_a_reload` | An ending comes from the content |
