"""Byte streams and datagrams, through SOCKS and SAM."""

from common.history import Entry
from common.record import index
from common.rules import Cases
from router.record import DEAD, NET, OUTCOME_S, RESTART_S, RouterRecord, rule
from router.rules.recovery import rarely

rule.facts("R54 socks-error", "R55 sam-session", "R69 early-socks-reply")


@rule("R51 bytes-wrong-or-cut-short")
def bytes_arrive_right(h: RouterRecord) -> Cases:
    for e in h.of["bytes"]:
        whole = e.got == e.size or e.end != "eof" or e.at > h.end.at
        yield e.right and whole, e.name, e.side, f"{e.got} of {e.size}", e.end


def _visits(h: RouterRecord) -> list[tuple[Entry, list[Entry]]]:
    """Each with what its two sides read."""
    readings = index(h.of["bytes"], lambda e: e.name)
    return [(v, readings[v.name]) for v in h.of["visit"]]


@rule("R52 visit-hangs")
def a_reader_is_reset(h: RouterRecord) -> Cases:
    for v, readings in _visits(h):
        for e in readings:
            excused = h.margin(e.last, e.t) + h.lost("pause", v.host if e.side == "site" else v.router, e.last, e.t)
            yield e.t - max(e.last, e.since + e.stall) <= 2 * OUTCOME_S + excused, v.name, e.side, e, e.end


@rule("R53 healthy-visit-broken")
def untouched_visits_succeed(h: RouterRecord) -> Cases:
    count, broken = 0, list[str]()
    for v, readings in _visits(h):
        lately = v.asked - RESTART_S, max(e.t for e in (v, *readings))
        if h.untouched(DEAD + NET + "surge crash", v.router, v.host, *lately) and h.out(*lately) < h.start.routers / 4:
            whole = not v.result and [e.end for e in readings] == ["eof"] * (1 if v.name[0] == "w" else 2)
            count += 1
            broken += [f"{v.way} {v.result or 'reset'}"] * (not whole)
            if any(e.stall for e in readings):
                yield whole, v.name, "with a slow reader"
    yield from rarely(count, broken, len(broken))


@rule("R54 socks-error")
def not_online_is_true(h: RouterRecord) -> Cases:
    for v in h.of["visit"]:
        denied = v.result in (4, 5, "CANT_REACH_PEER")
        yield not denied or not h.online(v.router, f"plain{v.host}", v.asked - 15, v.t), v, v.way, v.result


@rule("R56 datagram-wrong", "R56 datagram-order")
def datagrams_arrive_once_and_in_order(h: RouterRecord) -> Cases:
    unseen, newest = {str(e.n): e for e in h.of["datagram_sent"]}, dict[object, int]()
    for e in h.of["datagram"]:
        s = unseen.pop(e.n, None)
        yield "R56 datagram-wrong", s and (s.sum, s.by, s.to) == (e.sum, e.by, e.router), e, e.n
        if s:
            yield "R56 datagram-order", s.n > newest.get((s.router, s.to), -1), e, e.n
            newest[s.router, s.to] = s.n
