# Promise 4 cannot be kept with too few relays, or with no live address

    Findings: A9
    Status: open
    Test: FewRelaysTest, ExplorerTest

A destination cannot be reached while its router has fewer than three other relays, even if half of the network is up behind NAT. Nor can one whose router is behind NAT, has lost its disk, and finds every bootstrap address dead. Both recover when relays or a bootstrap peer return.

These are A9's second and third cases; the first is [a mailbox's one copy](bug-mailbox-one-copy.md). I believe that neither can be fixed within the design, and a second person should judge that.

**Too few relays.** A router behind NAT cannot be dialled, so it relays nothing. A tunnel has three hops, and its owner cannot be one. With two relays, a shorter tunnel would need one as the first hop and the other as the far end, and
each of the two, as an owner, has only the other: one relay would see both the router and the lease, against promise 2. With three, tunnels of two hops could keep promise 2, but the far end would see the guard. That is a weaker protocol, which whoever can cut a router off could force on it.
[Four and five relays now work](bug-few-relays.md). With fewer, `status` waits for `relays`, and sends are refused with `not_ready`.

**No live address.** docs/promises.md has the argument, under "The one case that no design passes". `ExplorerTest` shows the miss, on `scenarios/isolated/30016872`. A port mapping by PCP or UPnP would cure it behind many real NATs, and is a new feature.

The fault search recognises both from the plan alone.

**Rerun,** on real processes: twelve routers, four behind NAT, half killed, so that two relays were left. The restarted destination was reached after 121 s, when others had come back. The isolated case was not rerun.

**Attacked.** A second reader agrees that no design reaches an isolated router, nor any router while no relay at all is up. With one or two relays, promise 2 could be kept only if routers behind NAT relayed, by hole punching, which is a new feature and fails behind symmetric NATs.
With exactly three, the argument shows a cost and not an impossibility: tunnels of two hops would keep both promises. Declining that is reasonable, but it is why the status stays `open`.
