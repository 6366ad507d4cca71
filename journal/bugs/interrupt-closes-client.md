# Interrupting one thread closed the Java client for all

    Findings: new
    Status: fixed
    Test: ClientTest

**How it showed.** Found by a tester of the connectors, on real processes. A pool's task was cancelled, and then asked for the status. The connection closed, with its destination, and another thread's accepted message got an exception in place of its outcome.

**Cause.** Requests were written to a blocking `SocketChannel` on the caller's thread. Java closes such a channel when that thread is interrupted.

**Fix.** `UninterruptibleSocket` keeps the channel non-blocking, and waits in selectors. A line that has been begun is finished, and the thread keeps its interrupt.
`aRequestFromAnInterruptedThreadIsAnswered` and `anInterruptInTheMiddleOfALineLeavesItWhole` failed before.

**What lost.** Failing the request of an interrupted thread: the interrupt can come in the middle of a line, and a mailbox's reader would lose the credit that it returns. A thread for writing: each request would wait for it, since `close` may follow at once.

**Cost.** Two selectors for each client. A write that the router does not read is ended by `close`, and not by an interrupt.

**Rerun.** The tester's program now gets `Delivered`. Also on real processes, 300 clients each wrote a long line from an interrupted virtual thread, and were still answered.

**Attacked.** A second reader interrupted six senders, half of them virtual threads, and both readers of events every millisecond, on real processes. All 360 messages, of up to 400 KB, were delivered once. 500 clients that were closed by an interrupted thread left no descriptors behind. Nothing was found.
