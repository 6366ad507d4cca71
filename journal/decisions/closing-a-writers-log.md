# Closing the log of a mailbox's earlier run

Replaced by [mail as facts](mail-as-facts.md).

## The problem

A run that is killed can leave a parcel on one host. A later run that reads the other two finds nothing, and a still later one finds it: [a failed message appeared after its 60 s](../bugs/one-hosts-copy-appears-later.md), or took the place of its resend.
Hosts merge by union, so absence was never a fact that anybody had recorded.

## The design

It follows BookKeeper's recovery of a ledger, with deadlines in place of fencing.

- A parcel now carries its deadline, and the count up to which its writer's parcels are decided (BookKeeper's *last add confirmed*). No receipt is given after the deadline.
- So a listing of two hosts that begins after a time has every parcel that had a receipt and was due by then. The run that has made one writes a *closing*: that time, and the ranges of positions that it met. Whatever is outside them, and was due, is made void by whoever meets it.
- A run's predecessor has deadlines up to 45 s into its life. One more closing at that point would not do: a parcel that was due early, and turned up meanwhile, would be shown up to 45 s too late. So while a reader waits, the run looks and closes every 5 s for its first minute, and again after it has seen another router.
  A look asks only for names, of the last hour's epochs, and skips the ranges that it knows. That is about 13 short scans and 13 short writes for each start with a reader, and none without.
- A closing says nothing of a parcel that is not yet due, and a sender resends as soon as it hears `peer_restarted`. So until the closing has passed a keyed parcel by a minute, a *pin* is written before it is shown. A pin outranks position.
  It costs one round trip for each page of keyed mail: in a run's first minute, for a backlog that no closing has passed, and for the rest of a run that has met a latecomer.

`verify/models/closing.pml` holds in 828,084 states, and fails without each of four safeguards. It has no pins and no kept parcels.

## What it costs in safety

[An earlier attempt](../bugs/hosts-keep-a-late-batch.md) rejected a fence, for three ways in which it could erase confirmed mail.

| way | now |
| --- | --- |
| A wrong clock | Hosts refuse a closing that is ahead of their own clocks, and refuse mail that a closing of theirs would exclude. If the whole network's time goes back, mail is refused until it has caught up |
| A double fault, and a disk that comes back | A closing does not judge what was due before the group's last break |
| A host that signs for a parcel and then denies it | **[Since fixed](../bugs/liar-voids-stored-mail.md).** If the third host never got the parcel, and the other signer is silent when a new run lists, the parcel is void for good. Before, it came back with that signer |

The last needs a liar, and an honest host that is cut off before the third has copied from it, which takes about a second. No design that gives its receipt after one write to two hosts avoids it: the honest hosts' disks are the same as when a killed run had reached only one, and promise 1 forbids showing that.
A receipt that waits for all three hosts, or else for a second write to two, would tell them apart. It costs every message the slowest host's time, and a round trip while one is down. That was built later, and [the pins were replaced](what-an-ack-names.md).

## Options that lost

| option | why not |
| --- | --- |
| True fencing: hosts refuse older writers, and the new run then lists | It needs no clocks and no repetition. But it is three steps before a reader has anything, the listing must come from the fenced hosts, and two routers with one mailbox would fail each other's mail |
| The later of two keyed parcels wins | The same fault, mirrored: the first is shown, and a run that has read nothing stores the resend |
| The closing's ranges outrank position | The next closing has both parcels in its ranges, so the order would have to be kept for ever |
| A pin as a note on each parcel | A signature and a tombstone for each, and `open` waits for the notes |

## What is left

- Two routers that make their first listings at the same moment can disagree about such a parcel. One shows it, and the other finds it absent.
- A parcel that a killed run has had *kept* at one host only outranks its void when that host returns. That takes two killed runs, each with a write that reached a single host. Only bac96f4a wrote such parcels: [they are no longer needed](erasing-only-by-acks.md).
- With more than 16,384 runs or hours of unread mail, or at hosts that refuse every write, nothing is closed. The mail can still be read.
