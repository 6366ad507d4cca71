"""What a router that sleeps promises. Its packets are counted by the firewall, about twice a second."""

import itertools

from common.rules import Cases, Weight
from drops.record import DropsRecord, rule

SHORTEST_CALL_S, SAMPLING_S, COMMAND_S = 10, 2, 15


@rule("R85 packet-between-calls")
def sleepers_are_silent(h: DropsRecord) -> Cases:
    for _, nap, _ in h.naps():
        for a, b in itertools.pairwise(nap):
            yield a["count"] == b["count"] or b.t - a.since > SHORTEST_CALL_S, b, b["count"] - a["count"], "packets"


@rule("R86 call-too-soon", "R86 call-too-late")
def calls_keep_their_own_time(h: DropsRecord) -> Cases:
    """Mail arrives, and its user writes, all the time, so a router that woke for either would call too soon."""
    for call, nap, following in h.naps():
        mean = h.start.sleep_seconds
        yield "R86 call-too-late", nap[-1].t - nap[0].t <= 1.5 * mean + SAMPLING_S, nap[0], nap[-1]
        asked = (e for e in h.of["woken"] if e.router == call.router)
        if following and not any(following.t - COMMAND_S < e.t < following.t for e in asked):
            yield "R86 call-too-soon", following.t - call.since >= mean / 2 - SAMPLING_S, call, following


@rule("R87 accepted-or-unsettled-between-calls")
def messages_go_within_a_call(h: DropsRecord) -> Cases:
    for call, nap, _ in h.naps():
        for s in (s for s in h.accepted if s.router == call.router and s.t < nap[-1].since):
            yield s.last.t <= h.seen_by(nap[0].t), s, s.last, nap[0]


@rule("R87 call-leaves-mail")
def each_call_fetches_the_mail(h: DropsRecord) -> Cases:
    for call, nap, _ in h.naps():
        readers = (c for c in h.calls["open"] if c.ok and c.router == call.router and c.t < call.t < nap[0].t < c.until)
        for reader in () if h.during("closed", None, call.since, nap[0].t) else readers:
            for s in (s for s in h.confirmed[reader.to] if s.delivered < call.since - SAMPLING_S):
                yield any(ack.asked <= h.seen_by(nap[0].t) for ack in h.acked(s)), s, call, nap[0]


@rule("R85 never-slept", weight=Weight.PRECONDITION)
def sleepers_slept(h: DropsRecord) -> Cases:
    for router in {e.router for e in h.of["packets"]}:
        yield any(call.router == router and nap[0]["count"] for call, nap, _ in h.naps()), "router", router
