"""Promise 1: exactly once and in order, or an explicit failure within 60 s."""

from common.history import NEVER, Entry
from common.record import index
from common.rules import Cases, Weight
from router.record import APP, DEAD, OUTCOME_S, RouterRecord, everywhere, home, mailbox, rule

AFTER_STOPPED_CLOCKS = "R8 late-after-stopped-clocks"
everywhere.declare(AFTER_STOPPED_CLOCKS, weight=Weight.STATED_LIMIT)


@everywhere("R1 two-outcomes")
def one_outcome(h: RouterRecord) -> Cases:
    return ((len(s.outcomes) <= 1, s) for s in h.accepted)


@everywhere("R1 outcome-for-nothing")
def no_stray_outcome(h: RouterRecord) -> Cases:
    yield not h.stray_outcomes, list(h.stray_outcomes)[:3]


@everywhere("R2 no-outcome-in-time", AFTER_STOPPED_CLOCKS)
def outcome_in_time(h: RouterRecord) -> Cases:
    for s in h.accepted:
        which = AFTER_STOPPED_CLOCKS if h.blind(s.router, s.last.t) else "R2 no-outcome-in-time"
        yield which, s.last.t <= s.t + OUTCOME_S or s.last.t <= h.due(s, s.t + OUTCOME_S, s.last.t), s, s.last


@everywhere("R3 duplicate")
def at_most_once(h: RouterRecord) -> Cases:
    return ((len(h.gots[s.msg]) == 1, *h.gots[s.msg]) for s in h.arrived if not mailbox(s.to))


@everywhere("R4 order-or-gap")
def unbroken_prefix(h: RouterRecord) -> Cases:
    """A stream arrives as one stream. A mailbox may skip only a message whose key it has stored."""
    for name, arrived in index(h.arrived, lambda s: (s.conn, s.stream)).items():
        seen, boxed = [h.gots[s.msg][0] for s in arrived], mailbox(arrived[0].to)
        order = [got.seq for got in seen]
        missing = set(range(max(order))) - set(order)
        excused = boxed and all(h.stored.get(h.key(s)) for s in h.streams[name] if s.i in missing)
        labels = {(got.stream, boxed or got.conn) for got in seen}
        yield order == sorted(order) and (not missing or excused) and len(labels) == 1, arrived[0], order[:40], labels
    for seen in index((e for e in h.heard["message"] if not mailbox(e.dest)), lambda e: (e.conn, e.stream)).values():
        yield all(got.seq == n for n, got in enumerate(seen)), seen[0], "begins a stream that is not numbered in order"


@everywhere("R5 wrong-bytes-or-ends")
def right_bytes_and_ends(h: RouterRecord) -> Cases:
    askers = {(got.conn, got.stream): got["from"] for got in h.heard["message"]}
    for got in h.heard["message"]:
        if not (s := h.sends.get(got.msg)):
            yield False, "nobody sent", got
            continue
        to = s.to or askers.get((s.conn, s.stream))
        at = got.dest if s.to else h.sessions[got.conn].address
        yield (s.sum, to, s.by, s.i) == (got.sum, at, got["from"], got.seq), s, got


@everywhere("R6 receipt-without-ack")
def receipt_means_acknowledged(h: RouterRecord) -> Cases:
    for s in h.accepted:
        if s.delivered and not mailbox(s.to):
            yield any(a.asked <= s.delivered for a in h.acks(s.msg)), s


@everywhere("R6 wrong-kind-of-receipt")
def receipt_is_of_the_true_kind(h: RouterRecord) -> Cases:
    for s in h.accepted:
        if s.delivered:
            kind = "stored" if h.has_hosts(s.to) else "held" if mailbox(s.to) else "acknowledged"
            yield s.last.get("as") == kind, s, s.last.get("as")


@everywhere("R7 not-delivered-but-arrived")
def not_delivered_is_certain(h: RouterRecord) -> Cases:
    for s in h.accepted:
        yield from ((e.outcome == "unknown" or s.msg not in h.gots, s, e) for e in s.outcomes if e.event == "failed")


@everywhere("R7 refused-but-arrived")
def refusal_is_certain(h: RouterRecord) -> Cases:
    return ((s.msg not in h.gots, s) for s in h.calls["send"] if s.ok is False)


@everywhere("R8 handed-over-late", AFTER_STOPPED_CLOCKS)
def never_handed_over_late(h: RouterRecord) -> Cases:
    def which(router: int | None, t: float) -> str:
        return AFTER_STOPPED_CLOCKS if h.blind(router, t) else "R8 handed-over-late"

    for s in (s for s in h.arrived if s.ok):
        got, deadline = h.gots[s.msg][0], s.t + OUTCOME_S
        frozen = any(s.asked < p.since for p in h.during("pause", got.router, deadline, deadline))
        if mailbox(s.to):
            stalls = "pause" if h.has_hosts(s.to) else "pause slow-disk"  # With hosts, its own disk has no mail.
            stalled = h.throughout(stalls, home(s.to), s.asked - 1, deadline + 1)
            yield which(home(s.to), deadline), not stalled, s, "was stored"
            # It may store a message in time and show it late, if its reader was away, slow, or frozen in between.
            reader = h.sessions.get(got.conn, Entry())
            if got.buffered or frozen or reader.behaviour != "prompt" or reader.t >= s.asked:
                continue
        # The application can tell by the event's `deadline`. That excuses only a line that the router could not stop.
        # In a line that has been written, the deadline is by the clock as it was then.
        warned = got.deadline and got.deadline < got.ms
        if (warned and frozen) or (got.buffered and (warned or h.during("clock", got.router, s.asked - 3, got.t))):
            continue
        yield which(got.router, got.t), got.t <= deadline or got.t <= h.seen_by(deadline), s, got


@everywhere("R9 delivered-after-failure")
def failure_ends_the_stream(h: RouterRecord) -> Cases:
    for stream in h.streams.values():
        first_failure = min((s.i for s in stream if not s.delivered), default=NEVER)
        yield from ((s.i < first_failure, s) for s in stream if s.delivered)


@everywhere("R9 passed-a-refused-message")
def numbered_in_order_up_to_a_refusal(h: RouterRecord) -> Cases:
    for stream in h.streams.values():
        first_refusal = min((s.i for s in stream if not s.ok), default=NEVER)
        yield from ((s.seq == s.i < first_refusal, s, "was accepted as", s.seq) for s in stream if s.ok)


@rule("R14 stream-stuck")
def retries_are_not_spent_on_dead_routes(h: RouterRecord) -> Cases:
    for stream in h.streams.values():
        s = next((s for s in stream if not s.delivered), stream[-1])
        far, passed = home(s.to), 0
        if (
            (s.ok and s.result == "timeout" and far is not None and s.use != "surge")
            and sum(x.size for x in stream[s.i :]) < 200_000
            and h.untouched(DEAD + APP + "clock all-clocks", s.router, far, stream[0].asked - 35, s.last.t)
            and h.untouched("cut loss surge", s.router, far, s.t + 20, s.last.t)
        ):
            later = (x for x in h.confirmed[s.to] if x.by == s.by and x.i == 0 and x.asked > s.t)
            passed = sum(x.last.t < s.last.t - 15 for x in later)
        yield passed < 2, s, "timed out, while new streams between the same two got through:", passed
