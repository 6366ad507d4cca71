"""The routers' processes, what they say of themselves, and what they hold."""

from common.history import Entry
from common.record import Record
from common.rules import Cases, Registrar
from router.record import RouterRecord, everywhere, rule

everywhere.facts("R59 local-only")
rule.facts("R47 crashed", "R49 sigterm", "R50 status-untrue", "R67 monthly-cap")


def statuses(h: RouterRecord) -> list[Entry]:
    return [c for c in h.calls["status"] if c.ok]


@everywhere("R44 dropped-in-reservation")
def nothing_reserved_is_dropped(h: RouterRecord) -> Cases:
    for c in statuses(h):
        dropped = c.counters.get("cells_dropped_in_reservation")
        yield dropped == 0 or any(e.router == c.router for e in h.of["altered"]), c, dropped


@Registrar("router", "audit", "small", "siege")("R47 crashed")
def no_crash(h: Record) -> Cases:
    yield from ((True,) for _ in h.of["started"])
    yield from ((False, e, "with status", e.code) for e in h.of["died"])


@everywhere("R48 memory")
def memory_is_bounded(h: RouterRecord) -> Cases:
    return ((e.mib <= h.memory_mib, e, e.mib, "MiB") for e in h.of["memory"])


@everywhere("R50 status-untrue")
def status_says_what_it_waits_for(h: RouterRecord) -> Cases:
    """Exactly while it is not ready. A router that can know no live peer waits for peers."""
    for c in statuses(h):
        stranded = h.during("stranded", c.router, c.asked, c.asked)
        true = c.waiting_for is None if c.ready else c.waiting_for in h.waiting_for
        yield true and (not stranded or c.waiting_for == "peers"), c, "ready:", c.ready, "waiting for:", c.waiting_for


@rule("R50 status-untrue")
def status_knows_its_clock_and_its_twins(h: RouterRecord) -> Cases:
    twins = any(s.what == "twin" for s in h.of["span"])
    for c in statuses(h):
        jolted = h.during("clock pause", c.router, c.asked - 1, c.t) or h.during("all-clocks", None, c.asked - 60, c.t)
        if c.clock["synchronised"] and not jolted and not h.blind(c.router, c.t):
            yield abs(c.clock.get("wall_clock_error_ms", 0) - c.off_ms) <= 3000, c, c.off_ms, "ms off:", c.clock
        if not twins:
            yield not any(d["duplicated"] for d in c.destinations), c, "says duplicated"


@rule("R47 internal-error", "R57 relay-holds-destination", "R58 address-in-log")
def inspection_finds_nothing(h: RouterRecord) -> Cases:
    for e in h.of["inspected"]:
        yield "R47 internal-error", not e.errors, e, e.errors
        yield "R57 relay-holds-destination", not e.holds, e
        yield "R58 address-in-log", not e.logged, e
