# Two relays, or three among others that do not work, are too few

    Findings: new
    Status: open
    Test: FewRelaysTest

These are what [the cure for three relays](bug-three-relays.md) leaves. In each, a route exists that keeps promise 2 as it is worded, and the router does not take it. `status` waits for `relays`, and the router's own sends are refused with `not_ready`.
Found by the author of that cure, by reading. The first fails the redrawn plan of seed 95200192, whose messages time out once two relays are left.

**Two relays, and both ends unlisted.** The path A, A, B would join them. But an unlisted router cannot tell two live relays from a large network of which it is let see two, so the rule would apply to every source, desk and hidden host.
Then none of these would be true any more:

| the documents say | with that path |
| --- | --- |
| Nothing that chooses a router's hops rests on the word of one subnet | Each relay has only the other as a witness |
| A guard learns the next hop, and a far end does not learn the guard | Each learns the other. Whoever knows an address reads its gateway, which then names the guard without any attack |
| Hostile relays at both ends must still match the timing | Their records name the same tunnel |

A relay accepts this for its own destinations, by `--public-location`. A source has accepted nothing of the kind, and a refusal harms it less. So no route keeps the threat model true. That needs a second reader.

**Three relays that work, and more that are listed.** A relay builds a short tunnel only when it knows of no fourth. A dead floodfill leaves the table in seconds, but a dead plain relay stays in the lists for a minute or more, and one that
answers and forwards nothing stays for good. Going by failed builds would cure that. But a hop can blame the next one, so a single hostile guard could then shorten a relay's tunnels in any network of up to 15 subnets, without controlling its line.
No code was written.

**One of three relays whose own clock is wrong** by over 1.5 s never has the time, since its two peers may only confirm that clock. Letting them set it would let two subnets do what now takes two of three.
