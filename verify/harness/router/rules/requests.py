"""The order of events, and a true answer to every request."""

from common.history import Entry
from common.record import index
from common.rules import Cases
from router.record import CODES, NET, OUTCOME_S, RouterRecord, everywhere, home, mailbox, rule

rule.facts("R16 not-found-after-open", "R17 address-changed", "R18 unpublished-reached", "R19 bad-request")


@everywhere("R10 event-after-closed")
def closed_comes_last(h: RouterRecord) -> Cases:
    """Only a mailbox's stored messages may follow it."""
    closed = set()
    for e in h.of["event"]:
        if e.stream is not None and not (e.event == "message" and mailbox(e.dest)):
            yield (e.conn, e.stream) not in closed, e, e.stream
        if e.event == "closed":
            closed.add((e.conn, e.stream))


@rule("R10 close-never-ends")
def closed_follows_close(h: RouterRecord) -> Cases:
    closed = {(e.conn, e.stream): e for e in h.heard["closed"]}
    for c in h.calls["close"]:
        # A send before the close may be accepted after it.
        if c.ok and (accepted := [s.t for s in h.streams.get((c.conn, c.stream), ()) if s.ok]):
            since, gone = max(c.t, *accepted), closed.get((c.conn, c.stream), h.eof.get(c.conn, h.end)).t
            yield _in_time(h, OUTCOME_S, "pause", c.router, since, gone), c, c.stream


def _in_time(h: RouterRecord, limit: float, excuses: str, router: int, since: float, till: float) -> bool:
    over = till - since - limit
    return over <= 0 or over <= h.margin(since, till) + h.lost(excuses, router, since, till)


@rule("R11 request-unanswered")
def every_request_is_answered(h: RouterRecord) -> Cases:
    for c in h.of["call"]:
        excuses = "pause stall" + " slow-disk" * (c.op in ("open", "ack"))
        limit = OUTCOME_S * (2 if c.op in ("ping", "lookup") else 1)
        yield _in_time(h, limit, excuses, c.router, c.asked, c.t), c, "took", c.t - c.asked


@everywhere("R11 send-unanswered")
def send_is_answered(h: RouterRecord) -> Cases:
    """A router cannot know how long a request lay in the socket while it was frozen, or behind another."""
    for stream in h.streams.values():
        for s, before in zip(stream, [Entry(t=0), *stream]):
            if h.during("stopped-clocks", s.router, s.asked, s.t):  # No timer ran. `request-unanswered` judges it.
                continue
            written = max(s.asked, before.t)
            read = min((p.t for p in h.during("pause", s.router, written, h.seen_by(written))), default=written)
            yield s.t <= read + OUTCOME_S or s.t <= h.due(s, read + OUTCOME_S, s.t), s, "took", s.t - s.asked


@everywhere("R12 event-before-reply")
def replies_come_first(h: RouterRecord) -> Cases:
    yield from ((s.last.at > s.at, s) for s in h.accepted)
    events = index(h.of["event"], lambda e: e.conn)
    for c in h.calls["open"]:
        early = (e for e in events[c.conn] if e.at < c.at or (not c.ok and e.event in ("message", "published")))
        yield not any(early), c


@everywhere("R15 undocumented-code")
def codes_are_documented(h: RouterRecord) -> Cases:
    for e in h.of["call"] + h.of["event"]:
        if e.event in ("failed", "closed") or (e.op == "send" and e.ok is False):
            yield (e.error or e.reason) in h.stream_codes, e
        elif e.error or e.reason:
            yield (e.error or e.reason) in CODES, e


@everywhere("R15 false-storage")
def storage_is_true(h: RouterRecord) -> Cases:
    for e in h.of["call"] + h.of["event"]:
        if said := e.error or e.reason:
            yield said != "storage" or h.during("full bad-disk", e.router, e.t - 10, e.t), e, e.hint


@rule("R15 false-peer-restarted")
def peer_restarted_is_true(h: RouterRecord) -> Cases:
    for stream in h.streams.values():
        s = next((s for s in stream if not s.delivered), stream[-1])
        if s.ok and s.result == "peer_restarted" and home(s.to) is not None:
            yield h.during("down crash twin", home(s.to), stream[0].asked - 80, s.last.t), s, s.last


@rule("R15 false-unavailable")
def mailbox_unavailable_is_true(h: RouterRecord) -> Cases:
    for s in h.calls["send"]:
        if s.result == "mailbox_unavailable":
            lately = s.asked - OUTCOME_S, s.last.t
            hurt = h.closed(s.to, *lately) or h.during(NET + "pause surge slow-disk", home(s.to), *lately)
            yield hurt or (h.has_hosts(s.to) and h.out(*lately) >= h.start.routers / 4), s, s.last


@rule("R15 false-in-use")
def in_use_is_true(h: RouterRecord) -> Cases:
    holders = {}
    for c in h.calls["open"]:
        if c.ok:
            holders[c.to] = c.conn
        left = h.eof.get(holders.get(c.to), h.end).t
        yield c.error != "in_use" or c.asked < left + 5 or h.during("pause slow-disk twin", c.router, left, c.t), c


@rule("R16 open-fails-while-online")
def open_succeeds_once_found(h: RouterRecord) -> Cases:
    for c in h.calls["open"]:
        refused = c.error in ("not_ready", "mailbox_unavailable")
        receipts = refused and sum(c.asked <= s.asked and s.last.t < c.t - 10 for s in h.confirmed[c.to])
        yield receipts < 5 or h.during("twin slow-disk", c.router, c.asked, c.t), c, receipts, "receipts"


@everywhere("R17 address-changed")
def a_name_keeps_its_address(h: RouterRecord) -> Cases:
    for opens in index((c for c in h.calls["open"] if c.ok and c.name), lambda c: (c.router, c.name)).values():
        yield from ((c.address == opens[0].address, c) for c in opens)


@everywhere("R21 hung-up-on")
def connections_are_kept(h: RouterRecord) -> Cases:
    stopped = {e.conn for e in h.heard["stopped"] if h.may_be_stopped}
    for e in h.of["eof"]:
        since = max(e.t - h.notice_s, h.sessions[e.conn].asked if e.conn in h.sessions else 0)
        yield e.by != "router" or e.conn in stopped or h.during("down", e.router, since, e.t + 3), e, e.dest
