# A desk is warned of a loss when one host is replaced and one then restarts

    Findings: new
    Status: open
    Test: LossWarningTest

**How it shows.** Between two checks of a desk, a host is added, another is removed with a plain `publish`, and one of those that stay restarts on its own disk. The desk says that mail may have been lost. None is, and T16 promises no alarm.
Found by a tester of the operator's tools, on real processes.

**Cause.** What two hosts know of their shared mail passes only between those two, and is in memory. Once one is removed, the other has nobody to inherit it from. A third host keeps its handover, but desks ignore those.

**Ideas that fail**, both by reasoning alone.

- Believing handovers lets one hostile host hide a loss: it shows the handover, and withholds the mail from a host that has lost its disk.
- A restarted host could believe its own handover if its disk already knew of the removal. But that disk may have been emptied since, filled from the hostile host, and restarted again.

**Left to try.** A host could store its handover in its database, in the transaction that removes the peer, and drop it at any damage. That needs a new version of the database. It would not cover a disk that is replaced.
