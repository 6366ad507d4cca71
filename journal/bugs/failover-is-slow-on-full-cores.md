# On full cores a new stream can take 7 s to go round a failed slot

    Findings: K34
    Status: open
    Test: SlowFailoverTest.andWithinFiveSeconds (expected to fail); verify/harness/run slots lines

R75 allows 5 s, and broke at d0ffd619, with seed 82001. Of 3,486 streams that were opened during faults, 12 took 5.1 to 6.9 s. All were delivered.

They were opened in the two seconds after one slot began to hear but not be heard. The cores were full, and the hypervisor was taking about two fifths of their time. The median of those ten seconds was 2.7 s, and 0.6 s earlier in the run.
So the lack of CPU is the likely cause, but no run has shown that it is the only one.

At 635b8825, with seed 83001 and half as much stolen time or less, the slowest of 6,827 took 2.1 s.

At 40fb8edf, with seed 91017 and four cores to itself, the slowest of 4,888 took 1.8 s.

**Delay alone explains it.** In virtual time, every router's packets were held for a fixed time, beyond 25 ms on the wire. Twelve new senders each opened a stream, with and without one of two slots being cut off at that moment.

| held for, ms | with no fault, s | the slowest with the fault, s |
| --- | --- | --- |
| 0 | 0.9 | 2.1 |
| 50 | 2.7 to 2.8 | 4.4 |
| 100 | 4.6 to 4.7 | 6.6 |
| 150 | 6.3 to 6.5 | 8.8 |

The run that broke had the second row's median and the third's worst. Going round the slot adds 1.2 to 2.4 s. The rest is 36 links: a lookup, the question to a slot, and the message.

**Why no fix seems possible.** From about 115 ms a router, 5 s are missed with no fault at all. Asking both slots at once would save one second, at twice the session inits, and only move that limit. Sending the message with the question could deliver it to two slots, against promise 1. Neither was built.
