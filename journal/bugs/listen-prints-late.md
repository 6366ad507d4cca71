# `listen` with blocked output finishes printing a message after its deadline

    Findings: K43
    Status: not a bug
    Test: ClientCommandsIT

**How it shows.** Suspected by a tester, and then reproduced on real processes by the developer of the connectors. Nothing read `listen`'s pipe. A message of 200 KB began to be printed in time, and its sender got `failed` with the outcome `unknown`. The rest of the line came when the pipe was read again.

**Cause.** `Client` checks the deadline as it hands a message to `listen`. The write that follows can block, and cannot be taken back.

**Why it is no bug.** `listen` is the application, and had the message in time. `unknown` is true, nothing is lost or repeated, and later messages that have run out of time are dropped.
No change can keep a late line from the program behind the pipe, since a line that was written in time waits there just as long. These were considered, and not built:

- *Print the deadline, for that program to check.* It would then drop messages that `listen` has acknowledged.
- *Exit when a write outlasts the deadline.* Any stranger could then end a `listen` that has a slow reader.
- *End the line as `withdrawn`, as the socket does.* The ending can block too, a terminal has shown the text by then, and a script that reads only `data` would take a part for the whole.

A program that needs the last check should use the application socket.

**Second reader.** I agree. Promise 1 and R8 set the deadline for handing a message to the application, which is `listen`, and not for what the application then does with it. `unknown` tells a sender exactly that the message may have been taken. `listen` itself promises only that a receipt follows the printing, and no receipt was given.
It would be a bug if the sender were told `not_delivered` or `delivered`, or if `listen` began a message late. On real processes, with six messages of 200 KB on two streams behind a blocked pipe, all six failed as `unknown`, and only the one that had been begun in time was printed.

The test that was expected to fail asked for what no program can do. In its place, `listenWithBlockedOutputBeginsNoMessageAfterItsDeadline` requires that a message whose time runs out behind a blocked write is neither printed nor acknowledged.

**Third reader.** I agree, from reading alone. The message was handed over in time, and its sender was told nothing untrue. The old test forbade the end of a write that had begun in time, so the new one asks for less, but for all that is promised.
