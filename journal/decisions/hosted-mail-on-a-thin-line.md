# Hosted mail on a thin line

**The problem.** In `verify/promises/router/record surge`, seven mailboxes each take about 2.5 messages a second on lines of 2 Mbit/s. With hosts, a receipt took a median of 5.9 s in the *calm* at the end of the run, against 0.5 s for a direct one.
Counting showed why. A message took three requests (its parcel, its key, its tombstone), each to three hosts, and each with a response and acknowledgements: some 35 datagrams, where a direct message takes 3.
Seventeen messages a second then need about 600 of the 680 datagrams that twenty such lines carry through tunnels. The mailboxes filled the network by themselves.

## What was built

- **Short writes share a request** (`WriteCombiner`), whatever their kind. Once round trips have doubled, only one request is on its way, so the fixed cost falls as the line slows.
- **Each parcel has its own deadline and verdict.** Sharing needs that. Before, a sender who left its message two seconds could fail everybody's in the batch.
- **The probe listens first** to the writes that are on their way, and a request that the third host's stream has not begun to send is dropped once two have confirmed.
- **While congested, a write goes to two hosts.** The third copies it, as it would after an outage.
- **A backlog's bodies come from one host,** in pages that are sized to take 5 s.

## Measured

`surge`, seed 31101, one run each, on three or four cores of a busy machine. The seed does not fix the timing, so a difference of a few points means nothing.

| | ordinary messages that failed (R45 allows 1%) | other rules broken | 90th percentile in the calm |
| --- | --- | --- | --- |
| Before | 606 of 1,827, 456 of them as `mailbox_unavailable` | R16 | 6.9 s |
| With [the cures for the stall](../bugs/hosted-mailbox-refuses-while-hosts-serve.md), and the first three above | 372 of 1,849, none so | none | 1.2 s |
| With all five | 546 of 2,373 | none | 1.4 s |
| The same, on later links and lookups, and with two hosts from the first long write | 226 of 2,241 | none | 1.2 s |
| The same, on a draft of the next admission | 203 of 2,176 | none | 1.0 s |
| The fourth row's code, with the plan's restarts left out | within the limit: 45 failed | none | 2.3 s |
| The same, with one copy | none | none | 0.5 s |

So writing to two hosts has **not shown a gain** in this plan. It stays because it takes a third of the bytes off the owner's line, which is what held the calls back. The paging was measured only in a test, which allows 1.75 copies of a backlog where there were 3.
[R45 is still broken](../bugs/hosted-mailbox-in-a-surge.md).

| what | result |
| --- | --- |
| `verify/powercut/run rate`: 200 bytes, four streams into one mailbox with no reader, all 12 routers on three cores | 4,513 to 6,069 receipts a second over eight spans of 5 s, 5,260 on average. With one copy, 15,100. The mailbox's router took 0.65 of a core, and each host 0.3. One run; the code before was not run with this tool |
| A receipt on an open stream, on lines of 20 ms (plan `clocks`, medians) | Alone: 0.58 s, against 0.34 s direct. Behind another message of its stream: 0.78 s, against 0.65 s |
| The same with 50 ms (plan `half`) | Alone: 1.37 s (three messages), against 0.79 s. Behind another: 1.94 s, against 1.00 s. Both plans kept every rule |
| `verify/powercut/mailboxes 5 150`, with readers that acknowledge during the cuts, and without its control | Of 16,032 messages confirmed as `stored` and 52,392 as `held`, none was lost, doubled, damaged or shown after its ack. The script then let two readers share a file, so some lines had to be parted before they were judged |
| Hosts on disks of 24 MiB, and a token of 1 MiB, each filled by `run write` | Senders got `peer_full`, and `status` named the cause. All 8,521 and 839 confirmed messages were read, and mail was then taken again |

## Options that lost

Neither was built.

| option | why not |
| --- | --- |
| One copy to one host, which passes it on and returns the others' signed receipts | It halves the owner's bytes again. But the network carries as many, the load moves from seven mailboxes' tunnels to three hosts', and a receipt takes another round trip. It is the next thing to try |
| Several batches of one stream on their way | It saves a busy stream half a round trip. After a shared power cut, a reader cannot tell a predecessor that never came from one that was lost, and must either show a gap or hide confirmed mail |

## Wrong guesses

- **That the three copies of the bodies were the cost.** For short mail it was the number of requests.
- **That the surge takes the line from the mailbox by itself.** Without the restarts, the same surge fails under one message in a hundred.
