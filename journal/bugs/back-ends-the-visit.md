# Going back ended a visit without a question

    Status: fixed
    Test: web/check pages

**Found by** a model testing b664abbb, in Chromium.

**How it showed.** With a file attached and no text, Back lost the phrase, the file and the link's invitation.

**Cause.** The page asked only during a wait, or if a text had been typed.

**Cure.** It asks whenever it has an invitation, until Quit. Nothing is kept for a reload, since the page must leave nothing in the browser.

**What it costs.** A source who closes the tab without Quit is asked once. Browsers ask only after a first tap or key, and some on phones never do.
