# A message that had never left "may or may not have arrived"

    Findings: new
    Status: fixed
    Test: SleepIT.whatWaitsForACallIsRefusedWhenTheRouterStops
    Found by: a model testing the chat, at bac96f4a

**How it showed.** `send` to a drop waited on a sleeping router, which was then stopped cleanly.

**Cause.** Stopping closed the destinations, but streams to drops are not theirs, so the `send` never had a reply.

**Fix.** A router that stops first refuses every waiting `send` with `not_ready`. It cost nothing.
