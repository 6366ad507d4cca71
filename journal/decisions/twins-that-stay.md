# Which hand-written twins stay

A design review named three pieces of code that repeat a library or a primitive of `core.flow`.

| piece | outcome |
| --- | --- |
| The console formatted its HTML by hand | It is a Mustache template, like the newsroom's pages, so every value is escaped without anyone remembering to |
| `ClientDestinations` has a token bucket of its own | It stays. It is two lines, as a generic cell rate algorithm. `TokenBucket` reads the router's `Timers`, which the proxy does not have, and a clock behind an interface would put a virtual call on every packet's path |
| `node.Budget` and `SharedBuffer` both follow Choudhury and Hahne | Both stay. They share one comparison, with different factors. The rest of `Budget` is push-out, overshoot by one item and room for a small one, none of which a buffer of credit may allow |

**A network of two versions** was tried once, for the guide to upgrading: 16 real routers of `179b17f6`, of which every second was upgraded. All stayed up and ready. New routers reached a new one's mailbox, an old one timed out with `not_delivered`,
and once all were upgraded the mailbox had each confirmed message, the old version's too.
