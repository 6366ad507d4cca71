"""What the audit asks of delivery, lookups and restarts, beside the rules that it shares with the router's suite."""

import collections

from audit.record import FAILING_IS_RARE, ONE_IN_1000, AuditRecord, SmallRecord, rule
from common.record import percentile
from common.rules import Cases, Registrar, Weight
from router.record import FRESH_S, OUT, RESTART_S
from router.rules.health import statuses

HEALTHY_P99_S = 10
rule.facts("R60 garbage-answered")


@rule(FAILING_IS_RARE)
def failing_is_rare(h: AuditRecord) -> Cases:
    """Failing everything would keep the promise. One in a hundred is what the project allows in chaos."""
    if sends := h.undisturbed():
        failed = [s for s in sends if not s.delivered]
        reasons = dict(collections.Counter(s.result for s in failed))
        yield len(failed) * 100 <= len(sends), f"{len(failed)} of {len(sends)}", reasons, *failed[:1]


@Registrar("small")(ONE_IN_1000, weight=Weight.PER_MILLE)
def a_small_network_delivers(h: SmallRecord) -> Cases:
    return ((s.delivered, s, s.result) for s in h.unexcused())


@rule("R33 stream-opened-on-old-record")
def streams_open_on_fresh_records(h: AuditRecord) -> Cases:
    """`peer_restarted` from a peer that has not restarted for 30 s shows that an old record was used."""
    for s, *_ in h.streams.values():
        if s.to and s.ok and s.result == "peer_restarted":
            yield not h.held_throughout(s.to, s.asked - FRESH_S, s.last.t), s


@rule("R50 wrong-clock-untold")
def wrong_clock_is_told(h: AuditRecord) -> Cases:
    """30 s after a start, a jump or a fault, `status` is ready, and tells a clock an hour off from a right one."""
    for c in statuses(h):
        since = c.asked - 30
        settings = h.during("clock", c.router, 0, since)
        if settings and since >= h.start.t and not h.during(OUT + "clock", c.router, since, c.t):
            if (off := settings[-1].off_s) == 0 or abs(off) >= 3600:
                yield c.ready and c.clock["wall_clock_wrong"] == bool(off), c, off, "s off; ready:", c.ready, c.clock


@rule("R38 restart-slow")
def within_45_s(h: AuditRecord) -> Cases:
    return ((took <= RESTART_S, dest, start, f"took {took:.1f} s") for start, dest, took in h.restarts())


@rule("R38 healthy-restart-slow")
def quick_when_healthy(h: AuditRecord) -> Cases:
    if times := [took for start, _, took in h.restarts() if h.during("healthy", None, start.t, start.t)]:
        yield (p99 := percentile(times, 0.99)) < HEALTHY_P99_S, f"p99 {p99:.1f} s over {len(times)}"


@rule("R40 wiped-relay-stays-out")
def wiped_relay_rejoins(h: AuditRecord) -> Cases:
    return ((e.ready and e.t - e.since <= RESTART_S, e) for e in h.of["rejoined"])


@rule("R46 nothing-happened")
def the_audit_ran(h: AuditRecord) -> Cases:
    yield h.heard["delivered"], "nothing was delivered"
    yield any(c.ok for c in h.calls["lookup"]), "no lookup succeeded"


@Registrar("small")("R39 no-restart-probed", weight=Weight.PRECONDITION)
def a_restart_was_probed(h: SmallRecord) -> Cases:
    yield (any(h.restarts()),)
