# Enter on a checkbox erased a reply, or sent an unfinished message

    Findings: new
    Status: fixed
    Test: PagesIT

**How it showed.** Found by a tester of the clients, in Chromium on real processes, with no fault. A source pressed Enter on "Send its own name too". The oldest reply and its unsaved file were erased from the hosts, against T3 and T28.
On a first visit, and on a desk, the same key sent the half-written message.

**Cause.** A browser takes Enter on an input for a press of its form's first submit button. The source's form holds every button, so that none loses what has been typed.

**Fix.** The two forms for a message, and the inbox's list, begin with a button that does nothing (`default-button.mustache`). It needs no script, and replaces the inbox's own guard, which did.
Every other form with an input has the right button first: Search, Save, Unlock, and those that go on from a phrase. `enter_on_a_choice_does_nothing` in `newsroom_pages.py` failed before.

**What failed.** A disabled first button, which by the HTML standard stops the submission. From a checkbox, Chromium skips it and presses the next.

**Cost.** None.

**Rerun.** The tester's three cases, on real processes. Only Chromium was tried.

**Attacked.** By a second reader, on real processes in Firefox 153 ESR: the source's and the desk's forms with scripts, and the source's form and the inbox without. Enter did nothing, and Send still worked.
Without scripts the source's only checkbox is the consent to an unchecked roster, so one was put into the page. Tor Browser was not tried. A browser from before `<dialog>`, which Firefox has had since 2022, would put the draft in an address; none was tried.
