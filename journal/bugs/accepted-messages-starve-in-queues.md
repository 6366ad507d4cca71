# On overloaded lines, some accepted messages never got their turn

    Findings: new
    Status: fixed
    Test: FairQueueTest.withAgingEverNewFlowsCannotStarveAnOldOne, LookupOrderTest, LastingOverloadTest
    Found by: a model checking the project, at 74be81d3

**How it showed.** One of `LastingOverloadTest`'s four draws had 8 of a destination's 103 messages time out, with no fault, against promise 5. It was blamed on a change that only drew it again.
At ca6302b1 none of seven further draws broke the checker's limit of 5%. But in the three that were counted, about 3% of the messages that were accepted for live peers timed out, so any change could tip one over.

**Causes.** Each stream's state was logged every 2 s.

- Most sat for 30 to 40 s with a fragment to send and none in flight. Peers take turns with new flows first, and where each conversation is one message, new flows alone took the whole window.
- The others waited for a lookup. Those polled for room, so their order was chance, and a third of them ended after 9 s without having sent anything. Lookups of dead addresses, which need eight requests, took the room that their own replies freed.
  Admission did not see that queue.

**Fix.** A new peer passes only those that have waited at most 2 s longer. Lookups are served by age, and those that keep missing come last (`LookupOrder`). No stream starts while a lookup has waited 3 s.

| `regressions/93201064` with warm-ups of 58 to 60 s, from 180 s on | timed out | delivered |
| --- | --- | --- |
| as it was | 448 | 14,789 |
| new peers' head start is bounded, and fruitless lookups give way | 243 | 16,328 |
| **and lookups go by age, and hold new streams back** | 98 | 16,159 |
| and urgent streams alternate with others in a narrow window: not kept | 145 | 16,253 |

A first guess, that unsure floodfills were being asked too often, changed nothing: they were answering *not found*.

**What is left** is 0.6%: apparently most at destinations whose windows fell to their least after a burst had been accepted, by their logs. Ten more draws, at ab84fad5, broke no promise.

**Cost.** Among queues, `not_found` takes longer, and is more often a timeout.
