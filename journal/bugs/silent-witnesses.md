# A router that was sent a packet did not always count as a witness

    Findings: new
    Status: fixed
    Test: SafeRouteTest

**How it showed.** Suspected by the last checker of the promises, from the code, and shown in virtual time. A desk that had saved a guard as down probed it at the next start.
If that guard was up again and had become a far end, the desk called all the same. A source whose line seemed late also sent lookups to floodfills that it had swept without an answer.
Two attempts on real processes did not show it: in both, the guard was dialled as one of the first four, and the call was refused.

**Cause.** [The witnesses](card-cannot-be-spared.md) were listed by those who dialled: the proxies, and the peers that were tried while the line seemed to work. The list lacked guards that were down, reserves,
peers that were tried while nobody was heard, and former cards that still served to measure the uplink. Silence does not show that a packet was lost.

**Fix.** `Witnesses` notes each packet of a link that the router has dialled, at the one place where packets leave. `Proxies` keeps no list of its own.
Whatever goes on sending to a possible far end would then prevent calls for good. So a source or a desk stops probing such a guard, and stops measuring its uplink by such a router.

**What went wrong.** At first answers to other routers' dials counted too. Nobody learns the identity that such a dial takes, but one who did could have stopped every call. `PausedMachineTest` showed it, since its client had been a relay.

**Cost.** Calls are refused more often, for up to ten minutes. These cases follow from the rules.

- After an outage of [over an hour](outage-stops-a-desks-calls.md), an open desk has tried peers of any role, and waits. Before, only the two that it was trying at the line's return counted.
- After a late line, every floodfill that was swept counts as a silent replica. With a list of all relays that is the lower half. With a shorter list, a swept card may be above the midpoint.
- A guard that is really dead counts too, if the roles have shifted past it since it was saved.

**Attacked.** A second reader ran `tip send` and desks on real processes, among 12 and 20 relays, with this cure and without it side by side.
Neither was refused after a line that came 8 or 20 s late, a stop of 80 s with the line up to 100 s later still, or a restart of both hosts. Both refused a source whose line came 36 s late.
Chosen relays, or all, then read a source's packets and withheld their answers. In nine such runs of each, no source called that had sent a packet to a far end, so the old fault did not show on real processes here either.
The reader found [the refusal after an outage](outage-stops-a-desks-calls.md), which this cure had made more likely. Guards that were saved as down, and the measuring of the uplink, were only read. No test was made weaker.
