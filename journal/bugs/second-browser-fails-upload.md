# A second browser or profile made an upload fail

    Findings: new
    Status: fixed
    Test: PagesIT

**How it showed.** Suspected by the reader who attacked [the cure for a second tab](second-tab-fails-upload.md), and shown by the next with two Chromiums on real processes, in one run of one. The upload ended within a second with "A file could no longer be read".

**Cause.** A page that only watched sent an empty slice unless it saw the sender's Web Lock, which another browser cannot.

**Fix.** The lock is gone, and a page that watches never sends a slice. The page that has the files tells the program when it is left, so a reload still fails at once. The test is `others_watch_the_upload` in `newsroom_pages.py`.

**Cost.** If that word is lost, as when a browser crashes, the upload fails only when the program has waited a minute for a slice.

**Rerun.** The same story, a reload, and a reload whose word was lost, in Chromium on real processes.

**Attacked.** In Chromium on real processes, a watching tab was opened, reloaded and left, and the upload went on. When the sending page was reloaded or left, it failed within a second and kept its text. A second browser and a desk's reply were only read. The test is stricter than before.
