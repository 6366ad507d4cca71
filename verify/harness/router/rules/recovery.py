"""Promise 4, and that failing is not how the other promises are kept."""

import collections
from collections.abc import Iterator

from common.history import Entry
from common.rules import Cases
from router.record import APP, DEAD, NET, RECOVER_S, RESTART_S, RouterRecord, home, rule

KEPT_DISK, HALF_DOWN, OLD_OR_EMPTY = "R38 restart-kept-disk", "R39 restart-half-down", "R40 restart-old-or-empty"
NO_WAY_IN, OVERLOADED = "R41 restart-nat-or-dead-bootstrap", "R42 restart-overloaded"
MOVED = "R43 restart-moved-or-wrong-clock"


@rule(KEPT_DISK, HALF_DOWN, OLD_OR_EMPTY, NO_WAY_IN, OVERLOADED, MOVED)
def reachable_within_45_s(h: RouterRecord) -> Cases:
    for e, dest, took in h.restarts():
        window, tags = (e.t + 0.5, e.t + min(took, RESTART_S)), set(e.tags)
        hardest_first = {
            OVERLOADED: h.during("surge", None, *window),
            NO_WAY_IN: tags & {"nat", "dead-bootstrap"},
            HALF_DOWN: h.out(*window) >= h.start.routers / 4,
            OLD_OR_EMPTY: tags & {"old", "empty"},
            MOVED: tags & {"moved", "clock"},
        }
        which = next((name for name, applies in hardest_first.items() if applies), KEPT_DISK)
        yield which, took <= RESTART_S + h.stalled(*window), dest, f"{took:.1f}s", e, e.tags


@rule("R63 refused-and-not-reached")
def a_refusal_is_not_being_reached(h: RouterRecord) -> Cases:
    """The receipt is due 45 s after the restart, or after the end of the faults that left no two hosts."""
    for e, dest, took in h.restarts():
        receipt = min((s.last.t for s in h.confirmed[dest] if s.asked >= e.t), default=h.end.t)
        if receipt - e.t > took:
            due = h.reopened_by(e.t)
            if h.restart_is_covered(e, dest, min(receipt, due)):
                yield receipt <= due + h.stalled(due - RESTART_S, due), dest, f"{receipt - due:.1f}s late", e


def rarely(cases: int, failures: list[str], streams: int) -> Cases:
    """At most 1 in 100 fails, unless all that do are of one stream."""
    yield from [(True,)] * (cases - 1)
    if cases:
        reasons = dict(collections.Counter(failures))
        yield len(failures) <= cases / 100 or streams < 2, f"{len(failures)} of {cases}", reasons


def _few_fail(some: list[Entry]) -> Cases:
    failed = [s for s in some if not s.delivered]
    return rarely(len(some), [s.result for s in failed], len({s.stream for s in failed}))


def _chat(h: RouterRecord) -> Iterator[tuple[Entry, float]]:
    """Each ordinary message, and when its stream began."""
    for stream in h.streams.values():
        yield from ((s, stream[0].asked) for s in stream if s.use in ("chat", "steady") and s.result != "eof")


@rule("R13 healthy-messages-fail", "R45 surge-fails-ordinary", "R20 stuck-application")
def untouched_ends_can_talk(h: RouterRecord) -> Cases:
    groups = collections.defaultdict(list)
    for s, began in _chat(h):
        ends, till = (s.router, home(s.to)), s.last.t
        if not h.untouched(DEAD + NET + APP, *ends, began - RESTART_S, till):
            continue
        if s.delivered or (not h.closed(s.to, began, till) and h.out(s.asked - RESTART_S, till) < h.start.routers / 4):
            surge = h.during("surge", None, s.asked - 30, till)
            groups["R45 surge-fails-ordinary" if surge else "R13 healthy-messages-fail"].append(s)
            if not h.untouched("hog", *ends, s.asked, till):
                groups["R20 stuck-application"].append(s)
    return ((which, *case) for which, some in groups.items() for case in _few_fail(some))


@rule("R46 not-recovered")
def everything_works_again(h: RouterRecord) -> Cases:
    healed, calm = h.of["healed"][0].t, h.spans["calm", None][0].since
    yield from _few_fail([s for s, began in _chat(h) if began > healed + 30 and s.asked >= calm])
    for dest in (dest for dest in h.holders if dest.startswith(("plain", "box"))):
        reached = any(s.asked > healed and s.last.t <= healed + RECOVER_S for s in h.confirmed[dest])
        yield reached and dest not in h.end.away, dest
    yield from ((c.ready or c.asked < calm, c, "waits for", c.waiting_for) for c in h.calls["status"] if c.ok)
