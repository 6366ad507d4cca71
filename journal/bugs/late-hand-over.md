# A router that was frozen just before a write handed a message over late

    Findings: A8, D10, K12
    Status: fixed
    Test: ClientTest, OutputQueueTest, DestinationsTest

**How it showed.** A router was stopped on entry to the `write` that carried a message. The application got it after 63 s, when the sender had been told `unknown`. The audit met this once by chance.

**Cause.** `OutputQueue` checks the deadline and then writes. No check inside the router can close that gap.

**Fix.** The reader makes the last check.
- The `message` event has `deadline`, by the machine's own clock. `Client` checks it when the application takes the event, which also covers a line that waited in the socket or in the library.
- `ack` is cumulative, so `Client` drops the rest of that stream, and refuses an `ack` that would cover a dropped message. It does not close the stream: the sender gets no receipt, and ends it within its 60 s.
- The guide's Python and the audit's applications do the same.
- Consumers inside the daemon (byte streams, pings, newsroom hosts) relied on the clock of the turn's beginning. `Destinations` now reads the clock for each message.

The audit's `never_handed_over_late` now excuses a late line only if the application dropped it, and only if the router was frozen across the deadline or the reader had stopped reading. The second case used to be excused outright, and still is if the machine's clock was set while the line waited: no field can allow for that.

**Cost.** 25 bytes a line. An application that ignores the field is as it was. One that is over 45 s behind, or whose machine's clock jumps forward, loses that stream with an explicit failure.

**Rerun.** On real processes, the review's `record freeze`, the audit's `short` plan, and `DeadlineIT`.

**Attacked.** A second reader went through `Client` and the router's side, by reading, for an acknowledgement that passes a dropped message or a freeze that makes the deadline later, and found neither. If the machine's clock is set back while a line waits, a late message still looks timely.
