# Contact cards saw every restart, and an outage showed a router to most relays

    Findings: new
    Status: fixed
    Test: HiddenServerTest, StandInTest

**How it showed.** Found by someone who tried again to unmask a published address, [on real processes](../reviews/unmasking-again.md): 14 to 16 of 21 relays saw each restart of a host, and 17 saw its line come back. Any of them that knows the address can match the two.

**Cause.** Cards were proxies for good, and were asked directly for peer lists. A guard that fell silent was replaced at once, so an outage filled the sample of 24, and all of those were being dialled when the line came back.
Stand-ins were kept for the rest of the run. A router that started with no line dialled all of its saved peers until it had one.

**Fix.** The proxies are the four guards. Cards and stand-ins serve only until guards in two subnets answer, and peer lists come through a proxy too. No guard is drawn while the line may be down (`OutageCheck`).
To find out, `StandInSearch` pings the guards, and then two others, at growing intervals. A start first sweeps through its peers, once. [The protocol](../../docs/protocol/netdb.md#sources-and-desks) has the rules.

**What went wrong.** With only guards as proxies, the death of all four emptied the table: calls through them failed just after a stand-in had been heard, and that passed for the death of their targets.
A call on which no proxy has reported now starts again, and a failure counts only while some proxy answers (`butGuardsThatAllDieAreReplaced`).

I had feared that the packets to the cards were needed to keep a NAT open for mirrors. They are not: a stranded router sends to those addresses itself.

**Cost.**

- A start at which three guards are dead takes 2 s longer, and 2 s more if the cards are dead too. A running router that loses all of its guards, and hears nobody else, draws new ones 3 s later, and 2.5 s more for each two dead peers that it tries.
- Two hostile guards, when the others are dead, can drop all calls, where a card might have carried some. They then hold all tunnels anyway.
- Signed calls have a new type, 26. A card of an older commit does not answer it, so the peer lists of its routers age.

**Simulated.** `sim --explore --seed 95100000` failed none of 300 seeds with `--unlisted`, and none of 200 without. No restart took over 20 s. On the first hundred unlisted seeds the median join took 2.7 s, where it had taken 2.6.

**Attacked.** On real processes, by a second reader. The `unlisted` plan of the router's promises kept them on seed 9301, apart from the stated limit of R30; the slowest of 12 restarts took 9.9 s.
Among twenty relays, the packets of two hosts and a third unlisted router were recorded. No card saw any of nine restarts; 10 to 12 relays saw each, and 13 the end of an outage of 40 s. With ten relays dead, its guards among them, a restarted router was reached in 8 s.
`tip send` took 4 to 6 s in that half-dead network, and a desk with guards dialled only those four. It found [holders that were far ends, and grew in number](holder-as-far-end.md), and [a late line that all twenty saw](late-line-shows-a-start.md).

**Elsewhere.** [Guards, holders and up to two others](few-see-every-restart.md) still see it.
