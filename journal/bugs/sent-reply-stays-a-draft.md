# A reply that had gone out was still a draft

    Findings: new
    Status: fixed
    Test: DeskSafetyTest

**How it showed.** Found by the second reader of the cures for the pages, on real processes, 2 times of 2. A desk was killed while a reply waited for its second receipt. Afterwards the thread had the reply, and its text was still in the box.
Send gave the source the reply twice, against T53. Lock in place of the kill left no draft, 2 times of 2, but only by winning a race. Its question said that "any sending stops", and the reply went out.

**Cause.** The draft was cleared only once the sending had ended, and a reply is sent from the outbox whatever becomes of the page.

**Fix.** The transaction that puts a reply in the outbox clears a draft with the same text. The question now says that a reply may still go out. `aReplyIsNoLongerADraftOnceItIsInTheOutbox` failed before.

**Cost.** None.

**Rerun.** The same story, on real processes.

**Attacked.** Another reader killed a real desk while it sent a reply of several lines, with spaces at both ends. No draft was left, and the source got it once. Lock and a failing disk were only read. Nothing was found.
