# A full host vouched for mail that it had no room for

    Findings: new
    Status: fixed
    Test: LossWarningTest

**How it showed.** Doubted by a reader of [the cure for forged handovers](forged-takeover.md), and then shown by a test. Host 3 is full, hears first that host 2 is removed, and catches up. Hosts 1 and 2 sign for a reply,
host 1 hears of the removal, and later loses its disk. The reply was gone, and the source was not warned.

**Cause.** Once a host had caught up, it took the handovers in a listing whether or not it had copied what was new in that listing.

**Fix.** It takes a listing's handovers at a later listing of the same run, when it has everything that was listed, files included. It has not caught up while one waits. This replaces the separate rule for handovers that are signed late.

**Cost.** One more listing before a new handover is passed on, during which the host says that it is copying. If the signer restarts while every other host is full, sources are warned.

**Rerun.** `aFullHostDoesNotVouchForAReplyThatItHadNoRoomFor`, which failed before. `oneThatHadRoomDoes` shows that the warning is not raised otherwise.

**Attacked.** By its author, by reading. A hostile peer can keep a host from catching up by showing new handovers, as it could by changing its run.

**Attacked again,** by a tester. On real processes host 3's disk was filled, host 2 was forced out, and host 1 lost its disk: the source was warned. With room on host 3 the reply was shown, with no warning.
There both hosts heard of the removal at once. The order that showed the bug needs host 3 to hear first, and has run only in the test. Reading found nothing.
