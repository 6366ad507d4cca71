# `status` names a line that drops long packets only after a message has failed

    Findings: K31
    Status: open
    Test: SmallMtuTest.alsoBeforeAnyMessageIsTried (expected to fail)
    Found by: a model trying the product as a user, after 4498513b

**How it shows.** A router on such a line says that it is ready, with no warning, until long frames have been lost. At 576 bytes, `tip send` said only that the network cannot be reached. Every failure is explicit.

**Cause.** [The warning](small-mtu-is-blamed-on-the-peer.md) rests on lost frames, and an idle router sends no long ones.

**Not tried.** One padded probe to each guard after a start, as in path MTU discovery. It would also mark starts to whoever watches the line.
