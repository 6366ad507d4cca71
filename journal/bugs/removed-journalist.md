# Tips were sealed to a journalist whose removal had been published

    Findings: B2, G15
    Status: fixed
    Test: RemovedJournalistTest

**How it showed.** After `publish` said "2 of 2 hosts", a source was told "only these people can open it: Ada, Ben": from a page that was already open, after a long upload, or by pressing Send again after a refusal.
And a hostile host could show, with no warning, the roster from the time when it was the only host.

**Cause.** `SourceSession` kept a roster for five minutes, and a sealed tip for ever. "Every host has answered" was taken as a cross-check even when that was one host.

**Fix.** The directory is fetched before every reading, before every upload and again before sealing, and that fetch waits for a lost line. A sealed tip is offered again only if all of its readers' keys are still in the roster. Otherwise it is
sealed anew if it has certainly not arrived, and its receipts are only counted if it has. A roster of one host always gives a warning. An invitation names its roster's number, and no lower one is believed. If the warning is new when Send is pressed,
that try sends nothing.

**What remains.** A tip that is sealed just before `publish` can be stored just after.

**Cost.** One or two more round trips for each tip, and one for each look. The invitation has a second version; the first is still read. One that is made before its roster is published does not work until then.

**Changed tests.** `reportingNotSentNeedsARefusalFromEveryHost` lets the directory through, and refuses the rest as before. `aReceiptFromOneHostBecomesTwo…` stops the host before the visit, so that the source has been warned.

**Rerun.** All three ways of the first bug on real processes, with a browser for two. The hostile host only in the unit test. Each test was seen to fail with its cure taken out.

**Attacked.** The cure left one way, which it admitted: if the honest host fell silent during an upload, a hostile one could hide a removal, and the source had no warning. The check for a new warning now follows the
upload too (`aHostCannotHideARemovalDuringTheUpload…`, which failed). The upload still outlasts its host. The cost is that the source must then press Send again, or answer at the terminal. Offering a tip again, and a change of week, were read and hold.
