# `desk recover` claimed every message, and had left out replies

    Findings: new
    Status: fixed
    Test: RemovedJournalistTest

**How it showed.** Found by a tester of the operator's tools, on real processes, 3 times of 3. Ben took over from Ada. `desk recover` said that he had every message, so by the guide he could destroy the only desk that showed her replies.

**Cause.** A reply whose author is not in the roster is passed over, also in a recovery. The message and the guide did not allow for that.

**Fix.** It says that it has every tip, and that such replies are not copied. It names each thread in which the former desk has a reply that this one lacks, with the command that saves it. `aRecoveryNamesTheThreadsWhoseRepliesItLeavesOut` covers both. It costs nothing.

**Not taken.** Copying the replies that the former desk has. Its owner can put anything there after the removal, and it would then look as if the newsroom had said it.

**Rerun.** On real processes, the thread is named, and that command prints the reply.

**Attacked.** The case was rerun on real processes: the thread is named, and the command prints the reply. The thread itself has no mark, which is [an open bug](removed-reply-leaves-no-gap.md).
