# Parallel uploads on a narrow line were all accepted, and all timed out

    Findings: new
    Status: fixed
    Test: BurstsTest.parallelUploadsArriveOneAfterAnother, BurstsTest.alsoToSeveralPeersOnALineThatNobodyHasStated, BurstsTest.hundredsOfShortMessagesOnNewStreams, LateTransfersTest, PeerAllowanceTest
    Found by: a model testing streams under load, at 4498513b

**How it showed.** A router with `--up-kbit 1000` was given six messages of 1 MiB on six streams. All six timed out, and so did their retries. One after another, all arrived.

**Cause.** A lane's rate was known only while it had a queue. After a pause it was unlimited again, and a burst is accepted before any queue exists. The streams then took turns, so all were late together.

**Fix.** [One admission](../decisions/one-admission.md). A queue grows only by the rate that the line is known to carry, and by what its peer has been seen to take. Transfers that are late go in the order of their deadlines.
On real processes the six now arrive in 72 s. The last of them waits 49.5 s to be accepted.

**Limits.** Each of a router's destinations counted on the whole line, which was [mended later](uploads-of-several-applications-all-time-out.md). A transfer that is alone is accepted whatever is known, unless `--up-kbit` rules it out.
On unstated lines of 500 kbit/s or less, [4 of 200 drawn networks](../decisions/one-admission.md#what-each-change-gained) still time out some uploads.
