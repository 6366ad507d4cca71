# Erasing mail only by acks

Replaced by [mail as facts](mail-as-facts.md).

## The problem

A mailbox stays up at a router that its reader has left, so an ordinary move leaves two runs. Each erased, hid and confirmed on what it remembered. One tester found six bugs of that kind, two of them losses.
Pins and kept parcels had each been added so that one more way of erasing a repeat was safe.

## The choice

A confirmed message is erased only if an ack names it, or if a record of keys says that an ack has named a copy. Keys and acks only grow, so a run that knows too little erases too little.

- A repeat is hidden, and stays. If its original is taken back or expires, it is shown. So parcels need not be *kept*, and a pin only says which copy to show.
- An ack is cumulative, and so passes over hidden repeats. Its note lists them as spared.
- A stream is known by its writer and its label.
- A new reader, and an ack of what this connection was not shown, ask the hosts and not the cache.

`verify/models/repeats.pml` holds, and fails without each of four safeguards. It and the search were written after the code, so that the losses were stopped first.

| option that lost | why |
| --- | --- |
| Fencing: an `open` ends the earlier run at the hosts | A mailbox comes back by itself when its router starts, so two routers would take it from each other. The earlier run is still published, and would fail its senders. Nor does it cure what one run at a time did wrong with a drop's expiry |
| Erase the copy with the higher position | The lower may be taken back, or expire, and its reader may have seen only the higher |
| Always show the lowest position, with no pins | A copy that turns up late would replace the one that was shown, and an ack from the earlier connection would pass over it unseen |
| Pin every keyed message before it is shown | A round trip for all of a chat's mail. It is [pinned afterwards](../bugs/ack-spares-a-shown-message.md) |

None of these was built.

## What the search found

On bac96f4a's code, `MailSearchTest` finds mail shown after its ack, twice, out of order, without `again` and under another reader's label. With those rules off, since each ends a story, it finds a loss in 3 of 50 seeds and a shut drop in one. It does not reach refused moves, or the thousands of acks that a revoked token needs.

On real processes, the plans `two` and `five` of the suite `drops` each ran to their end once, side by side, and kept every rule that they check. That was before keyed messages were pinned after their showing.

**Wrong guesses.** That a copy which a pass had chosen was one that its reader had seen: with little credit it had only been fetched, and an ack from another connection lost it (seed 112).
That any copy which a run has confirmed can stand for later ones: a repeat then prolonged its key, and swallowed a message of the ninth day.

## What it costs

These are counted from the code, and not measured.

- A repeat takes room until its original is acknowledged.
- Each `open` takes two round trips to the hosts, where a reader that came back took none, and fetches the unread mail again.
- An ack of what the connection was not shown takes a round trip more.
- An ack of a part of a parcel writes a record of keys, in the same request.

## What is left

- Spared lists, late pins and the model have [been replaced](what-an-ack-names.md), since they left three losses.
- Keys are fetched again only from the last two hours' epochs. Those that another router moves from a file count here from the next start.

