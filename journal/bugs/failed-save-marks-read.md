# A failed Save marked letters as read

    Findings: new
    Status: fixed
    Test: DeskSafetyTest

**How it showed.** Suspected by the author of [the cure that made it](page-saved-as-file.md), and shown by its second reader on real processes, 2 times of 2. A thread was deleted, and its source wrote again.
The link to the old file was asked for once more, and the new tip was no longer unread, though no page had shown it.

**Cause.** The failure still made a page, which was then dropped. Making a thread's page marks its letters as read. By reading, the inbox's and the source's pages likewise took their warnings for shown.

**Fix.** No page is made for a request that cannot show one (`WebRequest.wantsPage`). `aFileThatCannotBeSavedMarksNothingAsRead` failed before.

**Cost.** None.

**Rerun.** The same story, on real processes.

**Attacked.** Another reader reran the story on real processes, and the tip stayed unread. The source's side was only read. Nothing was found.
