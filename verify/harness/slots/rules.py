"""What slots and invitations promise, beside the rules of promise 1, which judge these histories unchanged."""

import itertools
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from common.history import NEVER, Entry
from common.record import index, percentile
from common.rules import Cases, Registrar, Weight
from router.record import FRESH_S, OUT, RESTART_S, RouterRecord
from router.rules import delivery, health, lookups, requests

FAILOVER_S, RECORD_S = 5, 24
rule = Registrar("slots")
both = Registrar("slots", "drops")

both("R1 two-outcomes")(delivery.one_outcome)
both("R1 outcome-for-nothing")(delivery.no_stray_outcome)
both("R2 no-outcome-in-time", delivery.AFTER_STOPPED_CLOCKS)(delivery.outcome_in_time)
both("R5 wrong-bytes-or-ends")(delivery.right_bytes_and_ends)
both("R7 not-delivered-but-arrived")(delivery.not_delivered_is_certain)
both("R7 refused-but-arrived")(delivery.refusal_is_certain)
both("R9 delivered-after-failure")(delivery.failure_ends_the_stream)
both("R9 passed-a-refused-message")(delivery.numbered_in_order_up_to_a_refusal)
both("R10 event-after-closed")(requests.closed_comes_last)
both("R12 event-before-reply")(requests.replies_come_first)
both("R15 undocumented-code")(requests.codes_are_documented)
both("R15 false-storage")(requests.storage_is_true)
both("R21 hung-up-on")(requests.connections_are_kept)
both("R47 crashed")(health.no_crash)
rule("R3 duplicate")(delivery.at_most_once)
rule("R4 order-or-gap")(delivery.unbroken_prefix)
rule("R6 receipt-without-ack")(delivery.receipt_means_acknowledged)
rule("R8 handed-over-late", delivery.AFTER_STOPPED_CLOCKS)(delivery.never_handed_over_late)
rule("R11 send-unanswered")(requests.send_is_answered)
rule("R32 expired-lease")(lookups.no_expired_lease)


class SlotsRecord(RouterRecord):
    def __init__(self, lines: Iterable[Mapping[str, Any]]) -> None:
        """A request's `using` is the site's address or a reader's invitation, and its `to` the site."""
        super().__init__({**e, "using": e["to"], "to": e["site"]} if "site" in e else e for e in lines)
        self.revoked = {(c.reader, c.router): c.t for c in self.calls["revoke"] if c.ok}

    def has_a_sound_slot(self, since: float, till: float) -> bool:
        """One that has had the time of promise 4 to come back."""
        return any(not self.during(OUT, router, since - RESTART_S, till) for router in self.start.slots)

    def new_streams(self) -> Iterator[Entry]:
        """The first message of each, but for those that were under way when a fault began."""
        for s in self.calls["send"]:
            if s.i == 0 and s.using in ("site", "ada") and self.has_a_sound_slot(s.asked, s.asked + FAILOVER_S):
                faults = (f for n in self.start.slots for f in self.during(OUT, n, s.asked, s.asked + FAILOVER_S))
                if all(f.since <= s.asked for f in faults) and s.asked < self.end.t - FAILOVER_S:
                    yield s

    def figures(self) -> dict[str, object]:
        hurt = [s for s in self.new_streams() if any(self.during(OUT, n, s.asked, s.asked) for n in self.start.slots)]
        waits = [s.last.t - s.asked for s in hurt]
        usual = {k: v for k, v in super().figures().items() if k in ("accepted", "failed", "refused", "slowest")}
        slow = {f"their_p{share}": f"{percentile(waits, share / 100):.2f}s" for share in (50, 99, 100)}
        return usual | {"streams_opened_in_faults": len(waits)} | slow


@rule("R75 new-stream-not-confirmed-in-5-s")
def new_streams_go_round_a_dead_slot(h: SlotsRecord) -> Cases:
    for s in h.new_streams():
        took = s.last.t - s.asked
        stalled = h.lost("checker-stalled", None, s.asked, s.last.t) if took > FAILOVER_S else 0
        yield s.delivered and took - stalled <= FAILOVER_S, s, s.result, f"after {took:.1f}s"


@rule("R76 streams-not-spread")
def streams_spread(h: SlotsRecord) -> Cases:
    firsts = (e for e in h.heard["message"] if e.seq == 0 and e.t > h.began + RECORD_S)
    calm = [e for e in firsts if h.untouched(OUT, h.start.slots[0], h.start.slots[1], e.t - RESTART_S, e.t)]
    for router in h.start.slots if len(calm) >= 50 else ():
        yield sum(e.router == router for e in calm) >= len(calm) / 4, "router", router, "of", len(calm)


@rule("R76 false-duplicate")
def slots_are_no_twins(h: SlotsRecord) -> Cases:
    return ((not any(d["duplicated"] for d in c.destinations), c) for c in health.statuses(h))


@rule("R77 stale-version", "R77 version-fell", "R77 dead-slot-found", "R77 false-not-found")
def each_slot_is_fresh(h: SlotsRecord) -> Cases:
    published = index(h.heard["published"], lambda e: (e.dest, e.router))
    for before, e in (pair for events in published.values() for pair in itertools.pairwise(events)):
        yield "R77 version-fell", e.version > before.version, before, e
    for c in h.calls["lookup"]:
        if c.ok:
            router = h.start.slots[c.slot or 0]
            newest = max((p.version for p in published[c.to, router] if p.t <= c.asked - FRESH_S), default=0)
            yield "R77 stale-version", c.version >= newest, c, c.version, "<", newest
            yield "R77 dead-slot-found", not h.throughout("down pause", router, c.asked - FRESH_S - 1, c.t), c
        elif c.using in ("site", "ada"):
            yield "R77 false-not-found", c.error != "not_found" or not h.has_a_sound_slot(c.asked, c.t), c


@rule("R78 outsider-heard", "R78 wrong-reader")
def only_readers_are_heard(h: SlotsRecord) -> Cases:
    for got in h.heard["message"]:
        if got.dest == "club" and (s := h.sends.get(got.msg)):
            revoked = h.revoked.get((s.using, got.router), NEVER)
            invited = s.using != "club" and s.asked < revoked and (got.t < revoked or got.t <= h.seen_by(revoked))
            yield "R78 outsider-heard", invited, s, got
            yield "R78 wrong-reader", got.reader == s.using, got, got.reader


@rule("R78 outsider-answered", "R78 outsider-not-told-not-found")
def outsiders_get_nothing(h: SlotsRecord) -> Cases:
    """As for an address that is offline, which floodfills that have only just started do not deny either."""
    sure = min((c.t for c in h.calls["lookup"] if c.to == "offline" and c.error == "not_found"), default=0)
    asks = [c for c in h.calls["lookup"] + h.calls["send"] if c.to == "club" and not c.i]
    for c in asks:
        out = max(h.revoked.get((c.using, n), NEVER) for n in h.start.slots) if c.using != "club" else -NEVER
        if c.asked > out + RECORD_S and c.ok is not None:
            yield "R78 outsider-answered", not (c.delivered if c.op == "send" else c.ok), c
            denied = (c.result or c.error) == "not_found" or c.asked < sure
            yield "R78 outsider-not-told-not-found", denied, c, c.using, c.result


@rule("R78 revoked-stream-stays-open")
def revocation_ends_streams(h: SlotsRecord) -> Cases:
    closed = {(e.conn, e.stream): e for e in h.heard["closed"]}
    for got in h.heard["message"]:
        if got.seq == 0 and (revoked := h.revoked.get((got.reader, got.router))):
            yield closed.get((got.conn, got.stream), h.eof.get(got.conn, h.end)).t <= h.seen_by(revoked), got


@rule("R75 nothing-happened", weight=Weight.PRECONDITION)
def everyone_was_heard(h: SlotsRecord) -> Cases:
    yield {e.router for e in h.heard["message"]} == set(h.start.slots), "a slot heard nothing"
    for c in h.calls["revoke"]:
        yield c.ok and any(e.reader == c.reader for e in h.heard["message"]), c, "failed, or its reader was never in"
