# A full host vouched for mail that it had no room for

    Findings: new
    Status: fixed
    Test: LossWarningTest

**How it showed.** Doubted by a reader of [the cure for forged handovers](bug-forged-takeover.md), and then shown by a test. Host 3 is full, hears first that host 2 is removed, and catches up. Hosts 1 and 2 sign for a reply,
host 1 hears of the removal, and later loses its disk. The reply was gone, and the source was not warned.

**Cause.** Once a host had caught up, it took the handovers in a listing whether or not it had copied what was new in that listing.

**Fix.** It takes a listing's handovers at a later listing of the same run, when it has everything that was listed, files included. It has not caught up while one waits. This replaces the separate rule for handovers that are signed late.

**Cost.** One more listing before a new handover is passed on, during which the host says that it is copying. If the signer restarts while every other host is full, sources are warned.

**Rerun.** `aFullHostDoesNotVouchForAReplyThatItHadNoRoomFor`, which failed before. `oneThatHadRoomDoes` shows that the warning is not raised otherwise.

**Attacked.** By its author, by reading. A hostile peer can keep a host from catching up by showing new handovers, as it could by changing its run.
