# Chromium tells Google of the pages' forms

    Findings: new
    Status: fixed
    Test: web/test/journey.js, "Chromium has told Google of no form"; PagesIT, whose every browser's log is searched

**Seen** by a tester at `fe39cb7e`, in Chromium's own log of its network. For each form with a field, Chromium 156 asks `content-autofill.googleapis.com` what the fields are for. It sends hashes of the form and of the fields' names, which are the same on every visit.
It does so in a private window too, despite `autocomplete=off` and the page's policy. So Google could list the IP addresses that had opened the form for a tip, and when, and a request followed each receipt. No typed text was in it.
The web page did this unless it was a saved file. So did the pages of `tip` and of the desk, on loopback, and so also those of `4498513b`.

**Why no test saw it.** The browser makes the request, and not the page, so a driver's list of the page's requests lacks it.

**The cure.** Chromium leaves out a form whose action has `/search/` in its path. The program's secret address now begins so. The web page gives its frames such a base, and puts them in such a form, since Chromium joins a frame's forms to the form around it.
The new test then found one more: when the program has stopped, the unsent text was shown outside any form. Each test was seen to fail without its cure.

| other options | |
| --- | --- |
| Start the browser with a flag | A browser that is already running ignores it, and the web page starts none |
| No fields, but editable text | Files, checkboxes and passphrases need fields |

It rests on a rule that Chromium may change. The tests would then fail, but pages that are already out would leak again.
