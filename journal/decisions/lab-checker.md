# Can the checker fail?

*Begun on 2027-01-04, at `4773a9b`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**Problem.** A checker that reports no violations is worth nothing until it has been seen to find one, in a real router.
But a switch that turns a promise off has no place in shipped code. All figures here are simulated.

**Options.** Hand-written histories test each rule on both sides of its limit (`CheckerTest`), but not whether a router's
misdeed reaches the history. Hostile instruments can change only what the seams expose. So `PlantedFaultsTest` loads the
project afresh and rewrites methods' bytecode, for one small simulation each. The same scenarios without a fault must be clean.

It began with one fault for each promise, and that was not enough: two checks had a clause that could not fail, and their
planted faults tested the other clause. There is now a fault for every clause, about 30 runs and a minute on six threads. Most
delivery faults replace calls to `StreamListener`, a public interface, so that they outlive rewrites of the streams. A fault that
changes no instruction fails its test.

## Linkage, across copies and retries (`c6d0dd7`)

The check compared a parcel only with the tunnel that carried it, which the router refuses to get wrong anyway.

| option | verdict |
| --- | --- |
| A line of history for each parcel, joined by the checker | `everyday` has 24 parcels for each message, so the history would grow about fivefold. Not built |
| Follow the bytes at the relays | They are encrypted afresh for each copy, which is the point |
| **The sender labels each parcel; the recorder joins in memory, and writes only overlaps** | Built. `send` and `post` need a label, so no new path can leave one out |

The recorder uses its own record of each tunnel's hops, and none of the code that enforces the rule. A publication is taken as a whole
version, renewals included, because a retry is just the next renewal.

**What it found.** Promise 2 was broken in 22 of the fault search's first 24 seeds, and 303 times in one run of `small`: 138 lookups and 36
publications whose floodfill was another copy's guard, and 129 messages whose *endpoint* was. No gateway was, so the one rule that existed
worked. `everyday` at 200 routers had none. [Roles](relay-roles.md) were the cure.

**What it cannot see.** It trusts the labels. And it does not follow the copies that floodfills push to each other for a popular key.

## Admission, by conservation (`e9fae9d`)

Relays reported their own drops, and no caller ever reported one within a reservation. Now each hop balances what came in against what it
sent, holds, or rejected for a stated reason. Faults that skip one call in twenty, in each kind of hop and in the sender, are all caught.
Counting end to end in the lab was the alternative. It would cover the link too, but real routers' `cells_dropped_in_reservation` would have stayed a constant.

**What it found.** By reading, while the ledger was written: an inbound hop whose far link died dropped what it still held for the owner.
It now passes that on. By search: a gateway whose queue overflowed ended the tunnel and discarded 1,820 parcels (seed 1000234 at `f197665`).

**What it cannot see.** The count ends where the link takes a cell. And a cell that is rejected as forged, or as sent without credit, is taken to have been.

## Earlier findings

Choosing the first fault showed a hole in the checker. It compared a receipt with the moment of
handing over, so a receipt sent before the application's acknowledgement would have passed. The history now records
acknowledgements.

"Not yet 45 s old" might count from every restart, which would excuse another 45 s
of messages each time. It counts from the first start only.
