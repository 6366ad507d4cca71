# A device that sleeps never ends its upgrade if one call cannot fetch all its mail

    Findings: new
    Status: fixed
    Test: HardUpgradeTest.inCallsThatAreEachTooShortForItsMail, aDropWhoseReaderHadAcknowledgedAllIsShownAsItIsFetched
    Found by: a model testing b664abbb

**How it showed.** With 20 MB waiting and 500 kbit/s, the conversion was cut off after five minutes, and began again in the next call.

**Cause.** It fetched every letter before anything was shown, into tables that any failure dropped.

**Cure.** It needs the letters only to name those that the old release had shown, labelled or gone past. If the mailbox has only a drop, and no record tells of such a letter, it fetches none, and mail is shown as it comes.
Otherwise it keeps its tables and its place from call to call.

Converting each page as it is read was not built. Which copy of a keyed message keeps its name depends on all its stored copies, and a wrong choice can hide unread mail.

**What it costs.** In the second case the first message is still shown only after all have been fetched once, and a restart begins that again.
