# An unlisted router waits for ten minutes if only its far ends are left

    Findings: new
    Status: open
    Test: LowRelaysDieTest.itGoesOnIfOnlyItsFarEndsAreLeft (expected to fail); ./hollowmere sim --explore --unlisted --seed 444025 --redrawn 2 --out out/few
    Found by: the fault search, in 1 of 250 plans with few relays and `--unlisted`

**How it shows.** Eight of twelve routers are up, five of them relays. An unlisted sender builds no tunnel for the rest of the run, so its probe never reaches a restarted destination, against promise 4. Its `status` says that it hears nobody. The test fails at 353d3c74 too.

**Cause.** Its cards and its three guards die or change their keys at once. It cannot tell that from a failure of its own line, so it draws no guard until somebody answers, and looks for a stand-in.
It tries none at which a tunnel has ended in the last ten minutes. In the trace that leaves one candidate, which is dead. Two live relays are no far ends by their role, but are ruled out too, presumably because its first tunnels ended there while the network formed.

**Why it stays.** Such a relay has seen where a tunnel leads. If it saw the router's address just as that tunnel fell silent, it could match the two. Promise 2 ranks higher, and no rule of anonymity was to be weakened.

**To try.** A relay whose tunnel was closed in good order some minutes before has less to match than one whose tunnel has just died. And the rule is uneven: once anybody answers, the same relay may be drawn as a guard. One rule for both would be simpler, but must say what a far end can still learn.

**Since holders are two thirds again,** the death of half of the relays leaves one that answers, and new guards are drawn at once (`itGoesOnWithoutARestartToo`). The seed above still fails. Five of its nine relays die or change keys, 64 s after the network's start.

**For a second reader.** What is left cannot be cured without a leak:

1. The router has heard nobody. Either its line is down, or all who may see its address are dead. It gets the same packets, none, in both cases, so it must act alike.
2. In the second case promise 4 has it dial a far end within 45 s.
3. So it does in the first, again and again. A line that returns during such a dial shows that far end the address, seconds after its tunnel or record fell silent, and seconds before they are back.
4. Outages of a line are far more common than the death of two thirds of the relays, and one sight is enough.

The first idea above does not help the seed. Inbound tunnels linger for 100 s after the roles have moved, so they are lost with the guards, and not closed in good order.

**A second model agrees with steps 1 to 3.** But it calls the result a choice: the rule against matching by time is wider than the words of promise 2, and is here put above promise 4. So it stays open.
The router's reason for not being ready now says that it avoids such relays, and for how long (`PageTest`).
