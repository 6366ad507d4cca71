# A tab's router stopped for good at a gateway's refusal

    Findings: new
    Status: fixed
    Test: web/test/parity.js, web/test/public.js, ClientRouterTest
    Found by: pausing two relays during a Send, and the page's own test with a freeze

After a relay had died, or the tab had been frozen, the page closed its WebSockets and never dialled again. Each Send then took a minute, and blamed the connection.

**The cause.** TeaVM 0.16's `ArrayDeque` steps its iterator forwards after a removal where it must step back. `SendScheduler.onNack` got a null from `removeIf`, which ended the router's loop.
The 32 seeded routers of the comparison with the JVM had never removed from the middle of a deque.

**A wrong guess.** The failure after a freeze was first put down to timeouts that ran on during it. The clock that now stands still is needed too, but by itself it changed nothing. A log of the sockets showed the silence.

**The cure** is a deque of our own, and a search for the next such bug: random operations on every collection and stream that the page uses, and arithmetic at the edges of its types, on the JVM and in a tab. It found these at once.

| TeaVM's | what it did | runs that differed | what uses it |
| --- | --- | --- | --- |
| `ArrayDeque`'s iterator | as above | 20 of 20 | streams |
| `headMap(key).clear()` | removed entries beyond the key | 20 of 20 | `Publisher`, in `sdk/web` |
| `ConcurrentHashMap.computeIfPresent` | kept a null | 20 of 20 | nothing known |
| `PriorityQueue.remove` | broke the heap's order | 4 of 20 | nothing known |
| a cast from `double` | wrapped around, and threw at an infinity or a NaN | about half of the edges | any division by a rate of zero |
| `forEachRemaining` of a stream's iterator | stopped early | 40 of 3,000 pipelines | nothing known |

All are mended in the page's build. None has been reported to TeaVM yet.
A source is also told at once that the router has stopped, in the program too.
