# A source dialled every floodfill, the newsroom's own host too

    Findings: V2
    Status: fixed
    Test: SourceAddressTest, ProxiedRpcTest, AmplificationTest

## How it showed

With nobody misbehaving, among 60 routers: when a tip arrived at a host whose router was a floodfill, the only new address in that router's records was the source's. And some floodfill always held
the source's address and its lookup of a host, under 3 s apart. Each was 20 visits of 20.

## The cause

A starting router asks floodfills directly for their lists and the time: all of them in a small network, and some twenty otherwise. A host's router was a floodfill by default in a young network.

## The fix

A host's router is now neither a relay nor a floodfill unless its operator asks. And a source's or a desk's router dials only its contact cards and its guards. It makes every other call
[through one of them](../../docs/protocol/netdb.md#calls-through-a-proxy) (`ProxiedRpc`, `Proxies`, `CallProxy`). The answer is signed with the question, and a call fails only when two proxies say so, so a proxy's word decides nothing.

The review suggested taking the table, the time and the first relays from the cards themselves. But a card lists only the relays near it, so in a large network
[no two lists would agree](marked-relay.md), and three cards would set the clock. With proxies the rest of membership is unchanged.

A proxy's address must not count as the asker's: anyone could otherwise announce a floodfill at any relay's address. So a router info in a proxied question is ignored.

## The cost

Two new frames. Each call takes two links, and a signature. Cards carry the lists of every source that starts, about 100 KB each in a small network (arithmetic). Old routers do not forward, so a source needs new cards.
A desk whose cards and guards have all gone waits 2 s and then dials its saved peers, or it could never come back.

## What is left

A card or a guard sees the source's address, and can match times with a host or a floodfill of the same owner. A card that is a floodfill gets a lookup when the others fail.
Somebody must see the address, so [the threat model](../../docs/threats/newsrooms.md) says who.

## Tests that changed

`noFloodfillSeesASourceJoinAndThenLookUpTheNewsroom` gave the source eight floodfills as cards, which must see its address. Its cards are now relays, and its assertion is the same. It fails without the fix.
The lying floodfills of the tests now also answer through proxies, and forward for others, or their attacks would have ended in silence.

## What was run

The review's two tests failed before and pass now. With this and the other cures of membership, simulated: `small` at 12 routers, 60 seeds from 8800, had no violation, but seed 8804 failed 12 messages by timeout, which was not traced. With the other fixes of that hour too, 150 seeds failed none, and the slowest restart took 11.5 s.
`sim --explore`, 250 seeds from 78000000, failed 78000210 for timeouts that it had before too, and a redrawn plan of 78000010, which passes since K3's fix.
`real-lines` at 40 routers, 9 seeds, had no violation and no failure.

On real processes, a minute of tips and replies with two hosts under faults kept every rule that was checked, and so did the death of half of the routers and of every bootstrap peer, but for what an old disk forgets.
Whom a real `tip` dials was not captured.

**Attacked.** Making the cards relays had eased the test. With its first eight cards, all floodfills, one still had the source's address and a lookup in 20 visits of 20, and with three in 17. A lookup now asks cards last, and both cases are tests again.
The new frames also brought [two floods](sync-floods.md). Three real `tip send` and a `desk list` were traced in a network namespace, with 14 routers, two hosts and three cards. Each sent only to its cards and to three or four other routers,
as many as it has guards, and never to a host or a name server. That those were its guards was not checked, since `tip` does not show them.
