# In a surge with restarts, a tenth of ordinary messages fail where mailboxes have hosts

    Findings: K30
    Status: open
    Test: SurgeTest.norOnLinesOfHalfTheRate (expected to fail), verify/harness/run router surge

R45 is broken: 226 of 2,241 ordinary messages failed with seed 31101, to plain destinations as well as to mailboxes. Each failure is explicit and true, and nothing confirmed is lost.

**How it first showed.** With seed 43002 it broke R30 129 times and R22 656 times: mail confirmed as `stored` had not been shown when the run ended. It also broke R15, with 154 answers of `mailbox_unavailable`
while the hosts were up, and R13, R16 and R45. That run ended at the first pause in the acks, and nobody read the hosts afterwards.

**No loss has been found since.** The run now waits, for the same 60 s at most, until all is read. In five runs with seed 31101, one of them before any cure, every confirmed message was read.
[The false refusals](hosted-mailbox-refuses-while-hosts-serve.md) are fixed, and the [calls to hosts are far fewer](../decisions/hosted-mail-on-a-thin-line.md). Only R45 is left.

**What is known.** On a router with ten of the surge's destinations, the calls to hosts move at 2 to 4 kB a second, held back mostly by the `line`, and two copies of the mail need about 5.
With the plan's restarts left out, R45 is kept, though only just. With them, the surge's own deliveries fall by half too, so the whole network carries less. Why was not traced. Nor was it run with restarts and one copy.

**A burst can still stall by itself.** Over 12 KiB waiting on one stream are a long write, and so may be a transfer. In three of five runs, one or two streams waited over 18 s before the surge had begun.
One case was traced, on a draft of the next admission: two such writes had no answer for 30 s, and the destination was held back by `relays` throughout, while its short calls took under a second. So the window for transfers seems to recover too slowly. Short mail was not held up.

**To try.** Give a destination's conversations the router's line before other destinations' transfers. Send one copy, and let that host pass it on.

**Since then** the first has been built, and [a burst no longer stalls](../decisions/conversations-before-transfers.md#long-messages-in-a-busy-network) (`TransferPacingTest`). What is left of R45 is in [the other bug](surge-fails-ordinary-messages.md#traced-and-mostly-cured).
A destination that sends nothing but long messages, as the sender of a large drop does, still waits while queues are being reported.

## A restart with an empty disk

It [had taken 46 and 48 s](surge-fails-ordinary-messages.md#traced-and-mostly-cured), which breaks promise 4. By the code, a congested router starts one stream to an unanswered peer at a time, and the mailbox asked for three to each host at once. So the one that new mail needs could come last.
It now opens only that one until the hosts have answered, and its first pages come from one host. That costs a reader one round trip after a start. `HostedMailTest` counts the streams and the copies.

| seed | code | slowest of 12 restarts, s | R45 |
| --- | --- | --- | --- |
| 91001 | with that cure, among other plans | 21.3 | **51 of 2,675** |
| 91001 | the same with quicker hosts and a trace, on four cores | 14.5 | kept |
| 91001 | and the cure below | 16.8 | kept |

The slow restart showed in two of eight earlier runs, and was never traced. So three good runs of one seed make the cause likely, and do not prove it. In the trace, tunnels took 3 s, and two hosts had answered after 6 to 10 s.

## A burst behind its first message

All 51 went to one mailbox, and each stream failed at its second message. The first is stored alone, and the rest wait for it. For 29 of them that made 19 kB, and so a long write: on streams that had yet to be opened, and as a transfer.
While round trips are doubled, up to 48 KiB of one stream now go as several short writes.

The other streams were too short for that to be their cause. Their mailbox confirmed nothing for 21 s, and later for 13, while the plain address beside it nearly stopped too. Without the 29, R45 would have been kept. The bug stays open, since that stall is not cured, and one run says little.

## Two more runs

At ca6302b1 and f52090fb, with seeds 33001 and 33002, all 24 restarts kept promise 4. The slowest took 28.6 and 31.3 s. R45 broke in both, and [the other entry](surge-fails-ordinary-messages.md#r45-still-breaks) has the trace and what was tried.

## With the crowd held back

In [two further runs](surge-fails-ordinary-messages.md#the-crowd-is-held-to-what-it-has-got) all 32 restarts kept promise 4, the slowest at 17.6 s, and R45 was kept. Mailboxes still wait three times as long as plain addresses, or more.

At c1c7459d, on three cores, seed 184101 kept every row, and the slowest of its 16 restarts took 16.6 s. The miss of promise 4 was not seen again. The waits remain: the p99 of all messages was 23 s.
