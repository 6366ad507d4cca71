# A SAM client that shut its output and read late lost commands

    Findings: new
    Status: fixed
    Test: SamSessionTest

**How it showed.** Found by the second reader of [the cure for a SAM client that kept the thread](sam-client-keeps-the-thread.md), on real processes. A client wrote 4,000 `DEST GENERATE`, shut its output, and began to read after 3 or 9 s.
It got 2,918 and 2,738 replies, and then an orderly end. With its output left open it got all. By reading, the fault is older than that cure.

**Cause.** Commands are not taken while 256 KiB of replies wait. The end of the input closed the connection all the same, and a closing connection has only 5 s for what it has queued.

**Fix.** The end of the input closes it only once the kernel has taken every reply. `soDoesOneThatShutsItsOutputAndReadsLate` fails without this.

**Rerun.** The same client got all its replies, and so did one with 6,000 commands.

**Cost.** A client that shuts its output and never reads keeps its connection, as one that leaves it open always could.
