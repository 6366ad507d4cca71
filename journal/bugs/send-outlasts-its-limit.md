# A send that had lost its safe route waited for up to half an hour, and gave a wrong reason

    Findings: new
    Status: fixed
    Test: UploadTest

If a source lost its safe route after its files had been stored, the program said that a connection might be slow or down, and kept trying for up to 30 minutes. It did not say that it was itself refusing to call.
That broke [T18](../../verify/promises/promises-newsroom.md), whose check takes a command of over 300 s for hung.

**How it showed.** Found by the check of every promise, in the part `load3` of the newsroom's record, on seed 11202 at 6c279b24. A `tip send` with a file of 5 kB began 2 s before a partition of 45 s, after which hosts were paused, wiped and replaced in turn.
It said that one server had the file, and then "Still trying", until the checker killed it after 300 s. The last fault had ended 100 s before that, and other sources' tips were confirmed in 8 and 13 s. The source's next visit worked, and told it of the unfinished upload.

**Cause of the wait.** Between the files and the letter, `SourceSession.awaitView` fetches the roster again. It retries after every `Problem` for `Timeouts.outage`, which is 30 minutes, so that a lost line does not waste an upload. The wait is deliberate and bounded, but no guide stated it.
It also swallowed `no_safe_route`. The order of the lines that the command printed fits this loop. `Upload` waited as long if the route was lost amid the files, and then blamed the connection.

The first record does not say why this source reached no host once all three were well. The rerun below bears out that [the partition had left it without a safe route](partition-stops-a-desk.md).

**Fix.** Neither waits for an outage while the router has a line and no safe route. The send ends in about a minute, and says that there is no safe way. An upload that is cut short says that it may have arrived, and when to send again.
A router that is offline still waits, and the guide now says for how long. In virtual time, none of 24 outages of a source's own line, from 20 s to 28 minutes, took its safe route away, so those uploads still resume by themselves.

**Tests.** `aSendThatLosesItsSafeRouteAfterItsFilesSaysSoInsteadOfWaiting` and `soDoesOneThatLosesItAmidItsFilesAndALaterTryResumes` failed before. They show the swallowed refusal, and not how the route was lost.
`butOneThatIsOfflineTooWaitsForItsLine` guards the wait that remains.

**Cost.** The refusal ends by itself in about ten minutes, so the wait might well have delivered the tip. The source must now send again, and may [start again too soon](earlier-visit-dates-a-call.md), though told to wait for an hour. The files resume.
To wait and give the true reason would be kinder, but would still look like a hang.

**Rerun.** `load3` on seed 11202, on real processes, kept T18. A send again lost its route after one server had its file, and ended after 119 s in all with "There is no safe way".

**Attacked.** Another reader looked for sends that now give up and need not. On real processes, a source's line was cut amid an upload for 25, 70 and 150 s, and a fourth source was suspended for 90 s. All four resumed by themselves and got two receipts. The refusal itself was only read.
