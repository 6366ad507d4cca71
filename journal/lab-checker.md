# Can the checker fail?

**Problem.** A checker that reports no violations is worth nothing until it has been seen to find one, in a real router.
But a switch that turns a promise off has no place in shipped code.

**Options.** Hand-written histories test each rule on both sides of its limit (`CheckerTest`), but not whether a router's
misdeed reaches the history. Hostile instruments can change only what the seams expose. So `PlantedFaultsTest` loads the
project afresh and rewrites a method's bytecode, then simulates 40 routers with unruly applications, stale floodfills,
deaths and restarts. The same run without a fault must be clean, with cases examined for all five promises. The six runs
take 25 s on a shared machine.

| promise | planted fault |
| --- | --- |
| delivery | `Inbox.receipts` reports what was handed over, not what was acknowledged. |
| linkage | `OwnTunnel.hasHop` always says no. |
| freshness | `Proof.isFresh` always says yes. |
| restart | A destination publishes within 240 s of having tunnels, not 300 ms. |
| admission | A relay says nothing when the next hop is gone. |

**What it found.** Choosing the first fault showed a hole in the checker. It compared a receipt with the moment of
handing over, so a receipt sent before the application's acknowledgement would have passed. The history now records
acknowledgements.

**What it cannot see.** The half of admission that concerns cells is the relay's own word, and no fault is planted for
it. The router forwards whatever is within a reservation before it asks whether to drop it, so it never reports such a
drop. Cells that are queued when a stalled or overfull tunnel is torn down are discarded without a report. Counting cells
into and out of each hop would close that gap.

**A rule that could have been looser.** "Not yet 45 s old" might count from every restart, which would excuse another 45 s
of messages each time. It counts from the first start only.
