# A mailbox refuses mail, and blames its hosts, while all three serve

    Status: open
    Test: verify/promises/router/record surge clocks

Senders get `mailbox_unavailable`, and the owner reads "Fewer than two mail hosts answer". Every failure is explicit, and nothing confirmed was lost. R13, R15, R16 and R45 are broken, and so is R63.

**How it showed.** [The check of every promise](../reviews/promise-checks.md), at 469708a3, seed 31101, once. Eight plans shared eight cores, which were about 70% busy. The checker stalled for 2 s in `clocks` and 6 s in `surge`.

- **In `clocks`**, one mailbox confirmed nothing that was sent after 2.5 s, and at 32 s failed about 60 messages together. The first fault came at 15 s. No host was down, and each said `serving` at every look.
  The plain destination on the same router took mail throughout. The lines had 20 ms of delay, and 2 packets in 100 were echoed or garbled.
- **In `surge`**, 1,574 of 2,785 ordinary messages failed, 634 of them as `mailbox_unavailable`. No host was ever down. With one copy, at 8909c2be, 736 of 2,825 had failed, on another seed, and earlier commits failed at most 7 in 100.
  Two restarted mailboxes refused their readers after 42 s, although they were giving receipts.

**The cause was not traced.** A mailbox calls its hosts over ordinary streams, so whatever [slows a stream](false-queues-slow-a-destination.md) or [paces it in a surge](one-lookup-paces-a-surge.md) now closes the mailbox to every sender.
It looks as if one batch waited for 30 s, and all later mail behind it.
