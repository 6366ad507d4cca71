"""The order of events, and a true answer to every request."""


from judge.history import NET, home, mailbox
from judge.rules import CODES, OUTCOME_S


def check_requests(h):
    closed = {}
    for e in h.of["event"]:
        if e.stream is not None and not mailbox(e.dest):
            h.need((e.conn, e.stream) not in closed, "event-after-closed", e.event, e.stream)
        if e.event == "closed":
            closed[e.conn, e.stream] = e
    for c in h.calls["close"]:
        if c.ok and any(s.ok for s in h.streams[c.conn, c.stream]):
            gone = (closed.get((c.conn, c.stream)) or h.eof.get(c.conn, h.end)).t
            since = max(
                c.t, *(s.t for s in h.streams[c.conn, c.stream] if s.ok)
            )  # A send before the close may be accepted after it.
            h.need(
                gone - since <= OUTCOME_S + h.margin(since, gone) + h.lost("pause", c.router, since, gone),
                "close-never-ends",
                c.stream,
            )
    first_event = {e.conn: e.at for e in reversed(h.of["event"])}
    for c in h.of["call"]:
        excuses = "pause stall" + " slow-disk" * (c.op in ("open", "ack"))
        limit = OUTCOME_S * (2 if c.op in ("ping", "lookup") else 1)
        h.need(
            c.t - c.asked <= limit
            or c.t - c.asked <= limit + h.margin(c.asked, c.t) + h.lost(excuses, c.router, c.asked, c.t),
            "request-unanswered",
            c.op,
            c.msg or c.to or "",
            f"router {c.router}",
            f"{c.t - c.asked:.0f}s",
            c.error,
            h.when(c.asked),
        )
    for e in h.of["call"] + h.of["event"]:
        if said := e.error or e.reason:
            h.need(said in CODES, "undocumented-code", said)
            h.need(
                said != "storage" or h.during("full bad-disk", e.router, e.t - 10, e.t),
                "false-storage",
                e.router,
                e.hint,
                h.when(e.t),
            )
    for s in h.calls["send"]:
        if s.result == "delivered":
            kind = "stored" if h.has_hosts(s.to) else "held" if mailbox(s.to) else "acknowledged"
            h.need(s.last.get("as") == kind, "wrong-kind-of-receipt", s.msg, s.last.get("as"))
        if s.result == "mailbox_unavailable":
            since = s.asked - OUTCOME_S
            h.need(
                h.closed(s.to, since, s.last.t)
                or h.during(NET + "pause surge slow-disk", home(s.to), since, s.last.t)
                or (h.has_hosts(s.to) and h.out(since, s.last.t) >= h.start.routers / 4),
                "false-unavailable",
                s.msg,
                s.to,
                h.when(s.last.t),
            )
    names, holders = {}, {}
    for c in h.calls["open"]:
        h.need(c.at < first_event.get(c.conn, c.at + 1), "event-before-reply", "open", c.to)
        if c.ok and c.name:
            h.need(names.setdefault((c.router, c.name), c.address) == c.address, "address-changed", c.to)
        if c.ok:
            holders[c.to] = c.conn
        left = h.eof.get(holders.get(c.to), h.end).t
        h.need(
            c.error != "in_use" or c.asked < left + 5 or h.during("pause slow-disk twin", c.router, left, c.t),
            "false-in-use",
            c.to,
            h.when(c.t),
        )
        receipts = (
            [s for s in h.confirmed[c.to] if c.asked <= s.asked and s.last.t < c.t - 10]
            if c.error in ("not_ready", "mailbox_unavailable")
            else []
        )
        h.need(
            len(receipts) < 5 or h.during("twin slow-disk", c.router, c.asked, c.t),
            "open-fails-while-online",
            c.to,
            h.when(c.asked),
            len(receipts),
            "receipts",
        )
    stopped = {e.conn for e in h.heard["stopped"]}
    for e in h.of["eof"]:
        h.need(
            e.by != "router" or e.conn in stopped or h.during("down", e.router, e.t - 5, e.t + 6),
            "hung-up-on",
            e.dest,
            h.when(e.t),
        )
