"""Promise 3: lookups are fresh whatever the clocks say, and deny only what is gone."""

import itertools

from common.history import Entry
from common.record import index
from common.rules import Cases
from router.record import FRESH_S, RouterRecord, everywhere, home, mailbox, rule

rule.facts("R37 hot-key-overloads-replicas", "R37 hot-key-not-found")


def _answered(h: RouterRecord) -> list[Entry]:
    return [c for c in h.calls["lookup"] if c.ok and not h.during("all-clocks", None, c.asked - 60, c.t)]


@everywhere("R32 expired-lease")
def no_expired_lease(h: RouterRecord) -> Cases:
    """By the true clock. The router cannot have answered before it was asked, or while it was frozen."""
    for c in _answered(h):
        woke = max((p.t for p in h.during("pause", c.router, c.asked, c.asked) if p.t <= c.t), default=c.asked)
        earliest_ms = c.ms + (woke - c.asked) * 1000
        yield c.leases and all(lease["expires_at"] > earliest_ms for lease in c.leases), c, c.leases


@everywhere("R33 stale-version")
def no_superseded_version(h: RouterRecord) -> Cases:
    published = index(h.heard["published"], lambda e: e.dest)
    for c in _answered(h):
        newest = max((p.version for p in published[c.to] if p.t <= c.asked - FRESH_S), default=0)
        yield c.version >= newest, c, c.version, "<", newest


@everywhere("R34 version-fell")
def versions_grow(h: RouterRecord) -> Cases:
    for published in index(h.heard["published"], lambda e: e.dest).values():
        for before, e in itertools.pairwise(published):
            yield e.version > before.version or h.during("twin all-clocks", e.router, 0, e.t), e.dest, before, e


@everywhere("R35 dead-still-found")
def the_dead_vanish(h: RouterRecord) -> Cases:
    """Whether the router has gone or the application. A mailbox needs no application."""
    for c in _answered(h):
        since, router = c.asked - FRESH_S - 1, home(c.to)
        held = mailbox(c.to) or any(s.asked < c.t and s.until > since for s in h.holders.get(c.to, ()))
        silent = h.throughout("down pause", router, since, c.t)
        yield not silent and (held or h.during("pause", router, since, c.t)), c
    for c in h.calls["ping"]:
        yield not c.ok or not h.throughout("down pause", home(c.to), c.asked - 5, c.t), c


@rule("R36 false-not-found")
def not_found_is_true(h: RouterRecord) -> Cases:
    for c in h.calls["lookup"] + h.calls["ping"] + h.calls["send"]:
        if (c.to or "").startswith(("plain", "box")):
            yield "not_found" not in (c.error, c.result) or not h.online(c.router, c.to, c.asked, (c.last or c).t), c
