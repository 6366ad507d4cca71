"""Lookups are fresh, and deny only what is gone."""


from judge.history import home, lists
from judge.rules import FRESH_S


def check_lookups(h):
    published = lists()
    for e in h.heard["published"]:
        if earlier := published[e.dest]:
            h.need(
                e.version > earlier[-1].version or h.during("twin all-clocks", e.router, 0, e.t),
                "version-fell",
                e.dest,
                h.when(e.t),
            )
        published[e.dest].append(e)
    for c in (c for c in h.calls["lookup"] if c.ok and not h.during("all-clocks", None, c.asked - 60, c.t)):
        newest = max((p.version for p in published[c.to] if p.t <= c.asked - FRESH_S), default=0)
        h.need(c.version >= newest, "stale-version", c.to, f"{c.version} < {newest}", h.when(c.asked))
        h.need(
            c.leases and all(lease["expires_at"] > c.ms for lease in c.leases),
            "expired-lease",
            c.to,
            c.leases,
            h.when(c.asked),
        )
        h.need(
            not h.throughout("down pause", home(c.to), c.asked - FRESH_S - 1, c.t),
            "dead-still-found",
            c.to,
            h.when(c.asked),
        )
    for c in h.calls["ping"]:
        h.need(
            not c.ok or not h.throughout("down pause", home(c.to), c.asked - 5, c.t),
            "dead-still-found",
            "ping",
            c.to,
            h.when(c.asked),
        )
    for c in h.calls["lookup"] + h.calls["ping"] + h.calls["send"]:
        if (c.to or "").startswith(("plain", "box")):
            h.need(
                "not_found" not in (c.error, c.result) or not h.online(c.router, c.to, c.asked, (c.last or c).t),
                "false-not-found",
                c.op,
                c.to,
                h.when((c.last or c).t),
            )
