# A draft that was typed without a pause was not kept

    Findings: new
    Status: fixed
    Test: PagesIT

**How it showed.** Found by a tester of the clients, in Chromium on real processes. A journalist typed steadily for 20 s, and the desk was killed, or the page reloaded. The draft was empty, against T50.

**Cause.** Each key put the save off by half a second.

**Fix.** A key leaves a running timer alone, so the draft is saved half a second after the first key that it lacks. The test is `keeps_a_draft_that_is_typed_without_a_pause` in `newsroom_pages.py`.

**Cost.** Two saves a second while someone types.

**Rerun.** The tester's two cases, on real processes.

**Attacked.** By a second reader: the kill and the reload again on real processes, and, by reading, a timer that fires during or after a sending. Nothing was found in this cure. A kill during a sending [left the draft of a reply that had gone out](sent-reply-stays-a-draft.md).
