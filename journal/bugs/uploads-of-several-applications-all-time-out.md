# Uploads of several applications on one line all time out

    Findings: new
    Status: fixed
    Test: SeveralUploadersTest
    Found by: a model testing b664abbb

**How it showed.** Six applications on a router with `--up-kbit 1000` sent 1 MiB each, 2 s apart, and tried once more. 11 and 12 of the 12 accepted messages timed out. From one application, all six arrived in 71 s.

**The cause.** Each destination had its own admission, and judged a transfer that was alone there by the whole line. The line then served them in turn, so all were late together.

**The cure.** A router has one `LineAccount`, of the transfers that wait for any destination's tunnels. While others have some, a transfer must also fit behind all of them, at the rate that the line is known to carry. Those that do not fit wait in turn.
On real processes the six arrived in 72 s, and none failed.

**What it costs.** Destinations share one more thing, which [the threat model](../../docs/threats/traffic.md) lists. Only the line's own rate counts, so the wait shows only where the line is full.
Messages of up to 64 KiB are still counted by each destination alone. A line that is not stated was not tried again.
