# In a small network ten relays can find a published address at its restart

    Findings: K19
    Status: open
    Test: HiddenServerTest

An unlisted router's four guards see it restart, and its line come back. In a small network so do up to six more holders of its backups, unless its list names two thirds of the relays. Any of them that knows its address can match the two. Among twenty relays that is half, so host there only what need not stay hidden.

**How it showed.** Found by someone who tried again to unmask a published address, [on real processes](../reviews/unmasking-again.md). What was seen by choice [has been mended](cards-and-new-guards-see-restarts.md). Most of the rest follows from promise 4.

**Guards.** The address is offline while its tunnels are, and their first hops see them end and begin.

**Holders.** Take a router behind a NAT that admits only those to which it has sent in the last 30 s. It loses its disk, and half of all routers die, its cards among them. Promise 4 covers this, if it is back before the NAT forgets.

1. It knows no live address, so its first packet must come from a relay to which it sent in the 30 s before it stopped ([as argued for isolated routers](../../docs/promises.md#the-one-case-that-no-design-passes)).
2. It does not know when it will stop. So it must send to each such relay at least every 30 s, always.
3. That relay then notices every absence of 30 s or more, and a shorter one of `d` seconds at least `d` times in 30. It has the router's IP address.
4. With `k` such relays, all are in the dead half about once in 2^`k` times. Four guards alone would break the promise in one such case of 16, and ten do in one of 1,000.

So the number is a trade against promise 4, and only `--client`, which gives that case up, has four. A design without links could hide some short restarts from the six, by step 3, but no reboot or outage.

**The return of its line.** A router that hears nobody cannot tell a failed line from the death of all whom it has tried. Promise 4 covers the second, so it must go on trying others, and one whom it is trying when the line returns sees that.
It tries two at a time, for 2.3 s in each round. After a minute that is a quarter of the time, and after five minutes a fourteenth.
At a start it [sends one packet every 100 ms](late-line-shows-a-start.md). That is about the least for 255 peers within promise 4, and no packet can be held back for news of the line that is still on its way.

**Not inherent, but small.** Cards see a first start, may be tried at one at which three guards and the holders do not answer, and see the end of an outage of over ten minutes. Holders other than guards could be left out where the router knows that it is not behind NAT, but an unlisted router has nobody dial it to find out.

**Attacked.** A second reader agrees that guards must see a restart, and that steps 1 to 4 hold for a router behind NAT whose cards are under half of the network. It stays open, because the steps do not cover two other cases.
A router that is not behind NAT needs no link to a holder, which could offer its backup blindly; its operator or its guards could tell it so. And one whose list names over half of all routers always has a live card, and needs no holders.
Now that cards do not see restarts, such a list costs only their sight of the first start, and of those at which the guards fail.

**Reduced since.** The second case is mended: a router adds no holder once its holders and its listed cards are two thirds of the relays. With three cards among twelve relays that leaves five holders, four of them its guards, and with a list of most relays only the guards (`soTheyDoIfItsListNamesMostRelays`).
A sibling showed on the way. A card could stay one of the routers by which the line is measured for ever, and so see the router stop, if too few guards were called to displace it. Its term now ends after ten minutes, while two others remain (`itsPeerListsStayFreshThoughItDialsNoCard`).

**How few can there be?** This is for a second reader to check. Take `n` relays, a router with `c` live cards, and the case of step 1: behind NAT, with an empty disk.

1. It comes back only if a card is alive, or one of the `h` relays that see it stop (steps 1 to 3).
2. If `c + h <= n / 2`, all of those can be in the dead half. So certainty needs `h > n / 2 - c`: eight among twenty with three cards, and more than ten from 26 relays on.
3. With fewer, and the cards dead, it fails in `C(n/2 - c, h) / C(n - c, h)` of the ways to choose the rest of the half. With only its four guards that is one in 68 among twenty relays, and tends to one in 16.
4. So four cannot be had with a short list, and the test that asks for them cannot pass together with promise 4, unless the router knows that it is not behind NAT.

Two thirds, and not half, because promise 4 counts all routers, and the dead half may hold most of the relays. Among twenty, that is ten where step 2 gives eight.

**Still to try.** A router that is not behind NAT could leave its backup through a tunnel with a holder that offers it blindly, at intervals, whether the router runs or not. That is a new exchange in the protocol, and the holder would have to be told the address by someone whom it cannot check. It was not built.

**The bound, read again.** A second reader agrees with the arithmetic, but not that no fix is possible. It holds only if each packet that keeps the NAT open also reaches the holder, and nothing forces that.
A packet with a small time to live opens a NAT and dies on the way, as in hole punching. A holder that offered its backup blindly would then see no ordinary restart, behind NAT or not.
That needs the exchange above, the number of hops to the outermost NAT, a NAT that keeps its port, and a socket option that Java lacks. It was not built. That the four guards see a restart stays inherent.

**Tried: no holders but the guards.** `inASmallNetworkOnlyItsGuardsSeeItRestart` then passes. So does the one draw of `itComesBackInTimeWithAnEmptyDiskWhenItsCardsAndHalfOfAllRoutersAreDead`, so that test would not guard against this change. It was not kept: by step 3 above, promise 4 would fail in one such case of 16 to 68, and the promises come first.
