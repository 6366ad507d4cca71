# A send that has lost its safe route waits for up to half an hour, and gives a wrong reason

    Findings: new
    Status: open
    Test: UploadTest

If a source loses its safe route after its files have been stored, the program says that a connection may be slow or down, and keeps trying for up to 30 minutes. It does not say that it is itself refusing to call. The tip has not been sent meanwhile.
That breaks [T18](../verify/promises/promises-newsroom.md), whose check takes a command of over 300 s for hung.

**How it showed.** Found by the check of every promise, in the part `load3` of the newsroom's record, on seed 11202 at 6c279b24. A `tip send` with a file of 5 kB began 2 s before a partition of 45 s, after which hosts were paused, wiped and replaced in turn.
It said that one server had the file, and then "Still trying", until the checker killed it after 300 s. The last fault had ended 100 s before that, and other sources' tips were confirmed in 8 and 13 s. The source's next visit worked, and told it of the unfinished upload.

**Cause of the wait.** Between the files and the letter, `SourceSession.awaitView` fetches the roster again. It retries after every `Problem` for `Timeouts.outage`, which is 30 minutes, so that a lost line does not waste an upload. The wait is deliberate and bounded, but no guide states it.
It also swallows `no_safe_route`. The order of the lines that the command printed fits this loop.

**What is not known.** The record does not say why this source reached no host once all three were well. Most likely [the partition had left it without a safe route](bug-partition-stops-a-desk.md). If it was something else, that is a second bug, and has no test.
The checker's repeats with a partition alone did not show it, in six sends. So the cause is known from reading and from the test, and not from real processes.

**Test.** `aSendThatLosesItsSafeRouteAfterItsFilesSaysSoInsteadOfWaiting` takes the route away at that fetch, and fails when the send reports that it is waiting. It shows the swallowed refusal, and not how the route was lost.

**A cure that was not taken.** The test passes if `awaitView` rethrows when `lacksSafeRoute()`. Nothing else was run with that, and it has a cost: the refusal ends by itself in about ten minutes, so the wait may well deliver the tip,
whereas a source who is turned away may [start again too soon](bug-earlier-visit-dates-a-call.md). To wait and give the true reason would be kinder, but would still outlast the check's limit.
