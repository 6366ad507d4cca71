# In Firefox, the web page could stall at a visit's first proof of work

    Findings: new
    Status: fixed
    Test: web/test/hashers.js
    Found by: the page's own journey

A Send stayed at "Encrypting your files: 242.6 kB of 485.1 kB" for good, with no error, in about one journey of four.

**The cause.** The worker that runs Java started its own workers for Argon2id, several at once for a proof of work. In Firefox 153, `new Worker` inside a worker sometimes never returns. The whole worker then stands still, with its router.
A page of six lines that starts three workers from a worker hung in 5 of 26 tries. It has not been reported to Mozilla yet.

**The cure.** Only the window starts workers (`workers.js`), and it passes each job on. The test starts 30 routers that each ask for four hashes at once. It failed before the change.
The window also ignored the deadline of the pages' own check that the program is alive, so a worker that hung was never reported. It now honours it.

**How it was found.** The words on the screen were a false lead: they were only the last report before the proof began. Both guesses about reading files were wrong, and 54,000 reads of blobs had no stall.
A log of the window's messages showed that even `state` went unanswered, and only in a visit's first Send. `gdb` showed the worker's thread asleep, and not in a loop. A message before and after `new Worker` gave the line.
