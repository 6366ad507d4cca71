"""Promise 1 for mailboxes."""

import itertools
from collections.abc import Iterator

from common.history import Entry
from common.record import index
from common.rules import Cases
from router.record import OUTCOME_S, RouterRecord, everywhere, home, mailbox, rule

FORGETS = "R30 old-disk-forgets"
rule.facts("R23 acked-mail-on-disk", "R26 full-mailbox", "R27 mailbox-stays-up", "R28 one-reader")
rule.facts("R29 damage-unnoticed", "R64 no-room-at-hosts", "R68 revoked-token", "R70 moved-mail")


@everywhere("R22 mail-lost", FORGETS)
def confirmed_is_kept(h: RouterRecord) -> Cases:
    def still_held(msg: str) -> bool:
        """A reader with a `behaviour` may hold a message for as long as a run's last wait."""
        readers = (h.sessions.get(got.conn, Entry()) for got in h.gots[msg])
        return any(reader.behaviour and reader.until >= h.end.t for reader in readers)

    read = (s for s in h.accepted if s.delivered and mailbox(s.to) and home(s.to) is not None)
    for key, confirmed in index((s for s in read if s.to not in h.end.away), h.key).items():
        stored = h.stored.get(key, [])
        taken = any(any(h.acks(copy.msg)) or still_held(copy.msg) for copy in stored)
        for s in confirmed:
            if not any(h.lost_its_copy(s.to, copy.asked) for copy in (s, *stored)):
                old = h.during("amnesia", home(s.to), s.asked if stored else confirmed[0].asked, h.end.t)
                yield FORGETS if old else "R22 mail-lost", taken, s, "was confirmed, and is gone"


@everywhere("R23 mail-back-after-ack", FORGETS)
def gone_stays_gone(h: RouterRecord) -> Cases:
    """A message comes back neither after its ack nor onto a disk that never had it."""
    for s, before, got in _repeats(h):
        if lost := h.lost_its_copy(s.to, before.t, got.t):
            yield FORGETS, lost[-1].disk == "old" and lost[-1].copied_at >= s.asked, got, "was not on that disk"
            continue
        restored = max((disk.t for disk in h.lost_its_copy(s.to, s.asked, got.t)), default=0)
        acked = any(a.ok and a.at < got.at and a.asked >= restored for a in h.acks(s.msg))
        old = h.during("amnesia", got.router, h.gots[s.msg][0].t, got.t)
        yield FORGETS if old else "R23 mail-back-after-ack", not acked, got, "was shown after its ack"


@everywhere("R24 repeat-unmarked")
def repeats_are_marked(h: RouterRecord) -> Cases:
    for s, before, got in _repeats(h):
        same = (got.stream, got.seq) == (before.stream, before.seq)
        once = sum(copy.conn == got.conn for copy in h.gots[s.msg]) == 1
        yield same and once and (got.again or h.lost_its_copy(s.to, before.t, got.t)), before, got


@everywhere("R25 key-stored-twice", FORGETS)
def key_is_stored_once(h: RouterRecord) -> Cases:
    for copies in h.stored.values():
        pairs = itertools.pairwise(copies)
        excused = all(h.lost_its_copy(a.to, a.asked, h.gots[b.msg][0].t) for a, b in pairs)
        last = h.gots[copies[-1].msg][0]
        old = h.during("amnesia", last.router, min(s.asked for s in copies), last.t)
        yield FORGETS if old else "R25 key-stored-twice", excused, *copies, "have one key"


@rule("R72 stored-late-at-hosts")
def hosts_store_nothing_late(h: RouterRecord) -> Cases:
    """If no host could finish a sync in a message's 60 s, its reader must never see it."""
    for s in (s for s in h.accepted if h.has_hosts(s.to)):
        if all(h.throughout("down pause slow-disk", host, s.asked - 1, s.t + OUTCOME_S + 1) for host in h.hosts):
            yield s.msg not in h.gots, s, s.last, *h.gots.get(s.msg, ())


def _repeats(h: RouterRecord) -> Iterator[tuple[Entry, Entry, Entry]]:
    for s in h.arrived:
        if mailbox(s.to):
            yield from ((s, before, got) for before, got in itertools.pairwise(h.gots[s.msg]))
