# An `ack` under a reused label could delete another stream's mail

    Findings: new
    Status: fixed
    Test: MailboxesTest

**How it showed.** Suspected by a tester, and then reproduced on real processes by the developer of the connectors. A reader sent on the label `q`, left the answer in its mailbox, connected again and used `q` for a new stream. It acknowledged the old answer twice, and both answers were deleted.

**Cause.** An `ack` names a label and a number, and only a connection remembered which labels had been used. Once two streams' mail has one label, no rule can tell a repeated `ack` from one for the later stream.
A `send` with `to` could also open a new stream under a label that the router had given to an ended one.

**Fix.** A reader's connection begins by reading the labels of the mail that is stored, or on its way to the disk, and counts them as ended. So does any label of the router's form that has no open stream. `send` on them gives `stream_closed`.
Mail that an older version stored under one label is still deleted oldest stream first.

**Cost.** An application that uses one fixed label is refused on a connection that began with unacknowledged mail of that label; the guide has always asked for a new label for each stream. Requests behind a mailbox's `open` wait for one more query, and if that fails for 40 s the connection ends with `storage`. The labels share the connection's memory of 32,768.

**Rerun.** On real processes, the second stream is refused.

**Attacked.** A second reader was refused the stored label on real processes, also after the query had failed for a while. Mail on its way to the disk was only read. The query [ended a reader at its first failure](locked-mail-ends-its-reader.md), and [`stopped` did not reach every reader](stopped-never-heard.md). Both are mended.
