# The upgrade of a full mail file uses up the room for acks

    Findings: new
    Status: fixed
    Test: FullFileUpgradeTest
    Found by: a model testing b664abbb

**How it showed.** A one-copy mailbox had 100,000 keys, and had filled its disk up to the 1.5 MiB for acks. The conversion filled those, and every `ack` then got `storage`.

**Cause.** It wrote as acks do, with no test of the reserve, and left what it had written when it fell back to memory.

**Cure.** The upgrade writes only where new mail could be stored. If that is refused, the run keeps the converted facts in its index, the old records stay, and the next start tries again. It erases the keys that it, or b664abbb, has written twice.

**What it costs.** The conversion is repeated at each start until the file has room for it.
