# Deleting a thread a second time warns that the hosts may keep what this desk has erased

    Findings: new
    Status: fixed
    Test: DeskSafetyTest

**How it showed.** In a browser, with no fault. A journalist deletes a thread, its source writes again from the page that is still open, and the journalist deletes it again.
The desk said that the thread had messages which it could not erase.

**Cause.** The second tip has the number 1, and [any gap was taken for letters from before the journalist joined](newcomer-told-thread-is-erased.md).

**Cure.** A letter that is on the hosts and is not on the desk is one that the desk failed to open, or whose record is damaged, and it knows of both. So it warns only if there is a gap and such a letter: `deletingAThreadASecondTimeBringsNoWarning`.

**What remains.** A desk cannot tell whose an unopened letter is. While it has one, of any thread, a gap still brings the warning, which says "may".
To remember how far each deleted thread had come would end that, but would leave on the desk a record of each source whom the journalist has erased.
