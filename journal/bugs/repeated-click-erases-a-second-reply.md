# A repeated click erased a second reply

    Findings: new
    Status: fixed
    Test: PagesIT

**How it showed.** In Chromium, on twelve routers. A source with several short replies clicked **Delete this reply**, and again 500 ms later. The next reply had slid under the pointer, and was erased from the hosts too.

**Cause.** One click did something that cannot be undone, and the same click moved the page. The guard against a second press lasted only until the first had been answered.

**The kind.** Every button that a click can bring under the pointer: the next reply's, **Forget this upload**, the next file's **Do not send this file**, **Send** after a file's row has gone, **Cancel** where Send was, and the desk's **Delete** on the page that follows **Delete this thread**.

**Fix.** Two parts, which do not depend on each other.

1. What a source cannot undo is behind a question: a `<details>` element, whose button is below its summary. It needs no script and no state. The next reply arrives closed, so any number of clicks on one spot only opens and closes its question.
2. `page.js` ignores a click on a button other than the last one clicked, if the pointer has moved under 10 pixels and the page has changed within a second. An ignored click starts that second again. A new page learns the last spot from `window.name`. The keyboard is not affected, since its focus does not move to the next row.

**What lost.** Questions that close each other (`<details name=…>`): opening one closes the one above it, which slides the new button up under the pointer. A plain delay on every button: it ignores a quick, deliberate click elsewhere. Counting the pointer's travel on a new page: a finger, or a pointer that jumps, reports none. `event.detail`: at 500 ms the system no longer counts a double click.

**What remains.** Without scripts, the desk's question page has no guard for a double click that happens to land on its **Delete**. The guard was tested in Chromium only.
