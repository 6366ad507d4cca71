"""Promise 5: overload is refused, not accepted and dropped."""

import collections
from collections.abc import Iterator

from audit.record import AuditRecord, rule
from common.history import NEVER, Entry
from common.record import percentile
from common.rules import Cases
from router.rules.health import statuses

ON_TIME_S, CREDIT_TIMEOUT_S = 1, 20


def _pressures(h: AuditRecord) -> list[Entry]:
    """When routers were short of bandwidth, or of CPU."""
    return h.spans["overload", None] + h.spans["starving", None]


def _growth(h: AuditRecord, counter: str, since: float, till: float) -> collections.Counter[int]:
    """How much a counter grew at each router. It starts again at each of a router's starts."""
    last, grown = collections.Counter[int](), collections.Counter[int]()
    for e in sorted(statuses(h) + h.of["started"], key=lambda e: int(e.at)):
        value = (e.counters or {}).get(counter, 0)
        if since <= e.t <= till:
            grown[e.router] += max(0, value - last[e.router])
        last[e.router] = value
    return grown


@rule("R44 reserved-cells-lost")
def reserved_cells_arrive(h: AuditRecord) -> Cases:
    """A starved relay can be silent until its links fail. A tunnel may then end with what was in it, if it says so."""
    for e in h.of["carried"]:
        starved = e.broken and any(h.during("starved", hop, e.broken - CREDIT_TIMEOUT_S, e.broken) for hop in e.path)
        lost = [sent for sent in e.lost if not (starved and sent >= e.broken - CREDIT_TIMEOUT_S)]
        yield not lost and (starved or not e.broken), e, e.path, f"lost {len(lost)} of {e.sent}; broken at", e.broken
    if h.of["build"]:
        yield h.of["carried"], "the audit got no tunnel of its own"


@rule("R44 stranger-unanswered")
def strangers_are_answered(h: AuditRecord) -> Cases:
    return ((e.answer, e, e.path) for e in h.of["build"])


@rule("R44 overload-not-refused")
def overload_is_refused(h: AuditRecord) -> Cases:
    for surge in h.spans["overload", None]:
        for counter in "builds_refused", "own_builds_refused":  # As relays count it, and as owners are told.
            yield _growth(h, counter, surge.since, surge.t).total(), counter, "did not grow"


@rule("R44 builds-unanswered")
def builds_are_answered(h: AuditRecord) -> Cases:
    """No router is stopped or cut off while relays are overloaded or starved, so every build must get an answer."""
    for e in h.spans["overload", None] + h.of["starved"][:1]:
        unanswered = _growth(h, "own_builds_timed_out", e.since, e.t).total()
        yield not unanswered, unanswered, "timed out before", e


@rule("R44 short-of-cpu-accepts")
def short_of_cpu_refuses(h: AuditRecord) -> Cases:
    """A relay is short of CPU if a thread of it was ready to run, and kept waiting, for most of the time."""
    for e in h.of["starved"]:
        if e.waiting_share > 0.5:
            took, refused = (_growth(h, f"builds_{as_}", e.since, e.t + 5)[e.router] for as_ in ("accepted", "refused"))
            yield refused or not took, e, f"waited {e.waiting_share:.0%}, took {took} builds, refused none"


def _chat_fates(h: AuditRecord) -> Iterator[tuple[float, float, bool]]:
    """When it was sent, when it ended, and whether it failed, for all that the chat had to say to anyone online."""
    for s in h.calls["send"]:
        hung_up_on = s.use == "answer" and s.result == "stream_closed"
        if s.use != "surge" and (not s.to or h.holders.get(s.to)) and not hung_up_on:
            yield s.asked, NEVER if s.result == "eof" else s.last.t, s.result not in ("eof", "delivered")
    for e in h.of["given_up"]:  # The rest of a conversation that a failure cut short.
        if h.holders.get(e.to):
            yield from ((e.t + e.gap * turn, e.t + e.gap * turn, True) for turn in range(1, e.unsent + 1))


@rule("R45 goodput-falls")
def goodput_holds(h: AuditRecord) -> Cases:
    """The rate may fall below that before the surge only as far as the chat itself happened to offer less."""

    def rate(since: float, till: float) -> float:
        return sum(bool(since <= e.t <= till) for e in h.heard["delivered"]) / (till - since)

    def offered(since: float, till: float) -> float:
        """What was confirmed or failed in an interval, or was overdue at its end."""
        served = sum(1 for s in h.accepted if s.use != "surge" and since <= (s.delivered or NEVER) <= till)
        missing = ((failed and since <= end <= till) or sent + ON_TIME_S <= till < end for sent, end, failed in fates)
        return (served + sum(map(bool, missing))) / (till - since)

    for pressure in _pressures(h):
        before, fates = rate(pressure.since - 25, pressure.since), list(_chat_fates(h))
        for since in range(int(pressure.since), int(pressure.t) - 14, 15):
            during, floor = rate(since, since + 15), min(before, offered(since, since + 15))
            yield during >= floor, f"{during:.1f} a second from {since - h.began:.0f}s, not {floor:.1f}"


@rule("R46 waits-stay-long")
def waits_recover(h: AuditRecord) -> Cases:
    """Normal is within twice the earlier p90, and a tenth of a second."""

    def p90(since: float, till: float) -> float:
        return percentile([(s.delivered or NEVER) - s.asked for s in h.undisturbed() if since <= s.asked <= till], 0.9)

    for pressure in _pressures(h):
        before, after = p90(pressure.since - 25, pressure.since - 5), p90(pressure.t + 30, pressure.t + 50)
        yield after <= 2 * before + 0.1, f"the p90 was {before:.2f} s before, and {after:.2f} s half a minute after"


@rule("R45 crowd-fails-others")
def a_crowd_spares_others(h: AuditRecord) -> Cases:
    """A stream that was open before the crowd came loses nothing, nor does one that opens 30 s after it has gone."""
    return ((s.delivered, s, s.result) for s in h.calls["send"] if s.use == "regular")
