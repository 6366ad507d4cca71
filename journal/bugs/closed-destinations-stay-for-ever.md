# Closed destinations stay in a router's memory for ever

    Findings: new
    Status: fixed
    Test: ClosedDestinationTest, TimersTest
    Found by: a model testing b664abbb

**How it showed.** Programs opened a destination, sent and left, while relays came and went. About a fifth of the closed destinations stayed in the heap, at 52 kB each, though `status` listed none. A router with 64 MiB died of `OutOfMemoryError` after 2,586.

**The cause.** Closing cancelled the relay sample's timer, but the pool lingers for 2 s. A build that met a dead hop meanwhile set the timer again. It then found no tunnel, and repeated every 1.5 s, holding the whole destination.
Any of a destination's timers could have done the same: cancelling one does not keep a late event from setting it.

**The cure.** A destination and its twin take all their timers from one scope (`Timers.newScope`), their pools and tunnels included. The scope is closed when the lingering ends. That cancels what is set, and none can be set again.
The simulator now searches a router's heap 5 s after each close, and fails the run with the chain of references if the destination can still be reached. The fault search closes destinations at random.

**What it costs.** One more indirection to read the clock, and a counter's update for each timer that is set. A close that finds timers still set scans the router's table of timers once.
