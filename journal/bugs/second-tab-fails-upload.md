# A second tab made an upload fail

    Findings: new
    Status: fixed
    Test: PagesIT

**How it showed.** Found by the second reader of the cures for the pages, from a tester's lead, in Chromium on real processes, 2 times of 2. The page was opened in another tab during an upload, as its own advice says ("Reload this page to see how far it has come").
The upload ended with "A file could no longer be read". Nothing was lost, but the message was not sent.

**Cause.** Every page that follows a sending is asked for slices. One that lacks the file sends an empty slice, so that a reloaded page fails at once.

**Fix.** The page that began the sending holds a Web Lock. While it does, the others only watch. The test is `others_watch_the_upload` in `newsroom_pages.py`.

**Cost.** None. A browser that refuses locks behaves as before.

**Rerun.** The same story in Chromium and in a private window of Firefox, and a reload, which still fails at once.

**Attacked.** In Chromium on real processes, another reader had a second tab watch an upload, which went on, and then closed the first. The second said within a second that a file could no longer be read, and kept the text.
By reading, another browser or profile does not see the lock, so it still failed the upload. [That cure](second-browser-fails-upload.md) has replaced the lock.
