# In Firefox, the web page can stall while it reads a message's files

    Findings: new
    Status: open
    Test: web/test/journey.js with firefox-esr, which fails only sometimes
    Found by: the page's own journey

On a loaded machine, the journey's first test stayed at "Encrypting your files: 242.6 kB of 485.1 kB" for the 45 s that it waited, with no error. The message had two cleaned copies, and two originals that the worker reads in slices from the frame. The page did not say that it was sent.
That was one of four runs of that test in Firefox since `MonitorPatch`. An earlier run waited 180 s at the same Send, and left no record of what the page said. Chromium has never done it.

**The cause is not known.** The loop in `composer.js` awaits `slice().arrayBuffer()` in the frame, and then the worker awaits the same on the request's blob (`Blobs`). One of those promises may never settle, or a thread may miss its wake-up in `BrowserFiles`, on `BrowserSemaphore`.
Log each request's id in `server.js`, and run `web/check firefox-esr firefox-esr …` beside a busy process. Posting an `ArrayBuffer` in place of a blob would rule out the second promise.

**The page must not be offered, and its step must not join `./check`, until this is mended.**
