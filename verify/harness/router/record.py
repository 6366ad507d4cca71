"""A history of applications on routers' sockets: each message with what became of it, and the faults around it."""

import bisect
import collections
import functools
import itertools
import re
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from common.history import NEVER, Entry
from common.record import Record, index, percentile
from common.rules import Registrar

OUTCOME_S, FRESH_S, RESTART_S, RECOVER_S, SETTLE_S = 60, 30, 45, 120, 45
MARGIN_S = 1  # For a line to cross a socket on a busy machine. The harness's own measured stalls come on top.
OUT, DEAD, NET = "down pause cut ", "down pause twin ", "cut loss all-clocks clock "
APP = "stall mute crash full bad-disk slow-disk "
# What a well-formed message can get from a router with a working disk, and then all other documented codes.
STREAM_CODES = "not_found not_ready no_capacity timeout peer_restarted peer_full stream_closed".split()
CODES = STREAM_CODES + "bad_request bad_address too_large in_use storage mailbox_unavailable".split()
WAITING_FOR = "peers relays floodfills second_opinion time relay_lists".split()

everywhere = Registrar("router", "audit", "small")
rule = Registrar("router")


@functools.cache
def home(dest: str | None) -> int | None:
    """The router of a destination that is there for the whole run."""
    named = re.fullmatch(r"[a-z]+(\d+)", dest or "")
    return int(named[1]) if named else None


def mailbox(dest: str | None) -> bool:
    return (dest or "").startswith(("box", "lazybox", "vault"))


class RouterRecord(Record):
    # The limits that differ between workloads.
    wake_s: float = 5  # For a router to say what fell due while it was frozen.
    notice_s: float = 5  # For the harness to see a dead router's connections end.
    shortest_stall_s = 0.4  # Of the harness's own, that excuses anything.
    memory_mib = 300
    stream_codes, waiting_for = CODES, [*WAITING_FOR, "bridge", "route"]
    may_be_stopped = True  # Whether a fault can give a router reason to end a destination.

    def __init__(self, lines: Iterable[Mapping[str, Any]]) -> None:
        super().__init__(lines)
        self.start, self.end = self.of["loaded"][0], self.of["end"][0]
        self.calls, self.heard = index(self.of["call"], lambda e: e.op), index(self.of["event"], lambda e: e.event)
        self.eof = {e.conn: e for e in self.of["eof"]}
        self.hosts = [n for e in self.of["hosts"] for n in e.routers]
        stalls = self.spans["checker-stalled", None]
        self._stalls = [(float(s.since), float(s.t)) for s in stalls if s.t - s.since > self.shortest_stall_s]
        self.sessions = {c.conn: c for c in self.calls["open"]}
        self.holders = index(self.calls["open"], lambda c: c.to)
        for c in self.calls["open"]:
            c["until"] = self.eof[c.conn].t if c.conn in self.eof else NEVER
        self._follow_sends()
        self._follow_arrivals()
        self._find_closures()

    def _follow_sends(self) -> None:
        """Gives each send its place `i`, its `outcomes`, its `last` line, its `result`, and when it was `delivered`."""
        self.sends = {s.msg: s for s in self.calls["send"]}
        ends = (e for e in self.of["event"] if e.event in ("delivered", "failed"))
        self.stray_outcomes = index(ends, lambda e: (e.conn, e.stream, e.seq))
        for s in self.calls["send"]:
            s["i"] = int(s.msg.rpartition("/")[2])
            s["outcomes"] = self.stray_outcomes.pop((s.conn, s.stream, s.seq), []) if s.ok else []
            s["last"] = s.outcomes[0] if s.outcomes else self.eof.get(s.conn, self.end) if s.ok else s
            s["result"] = s.error or s.last.reason or s.last.event or "eof"
            s["delivered"] = s.last.t if s.result == "delivered" else None
        self.streams = index(sorted(self.calls["send"], key=lambda s: int(s.i)), lambda s: (s.conn, s.stream))
        self.accepted = [s for s in self.calls["send"] if s.ok]
        self.confirmed = index((s for s in self.accepted if s.delivered), lambda s: s.to)

    def _follow_arrivals(self) -> None:
        self.gots = index(self.heard["message"], lambda e: e.msg)
        self.arrived = [self.sends[msg] for msg in self.gots if msg in self.sends]  # In the order of first showing.
        self.stored = index((s for s in self.arrived if mailbox(s.to)), self.key)
        shown = {(e.conn, e.msg): e for e in self.heard["message"]}
        acks = [a for a in self.calls["ack"] if (a.conn, a.msg) in shown]
        for a in acks:
            a.update(stream=shown[a.conn, a.msg].stream, seq=shown[a.conn, a.msg].seq)
        self._acks = index(sorted(acks, key=lambda a: int(a.seq)), lambda a: (a.conn, a.stream))

    def _find_closures(self) -> None:
        """When two hosts were out together. One that has restarted is out until all have been up for RESTART_S."""
        faults = [s for n in self.hosts for s in self.during(OUT + "slow-disk", n, 0, self.end.t) if s.router == n]

        def back_at(fault: Entry) -> Any:
            back = fault.t + RESTART_S
            for other in sorted(faults, key=lambda s: float(s.since)) if fault.what == "down" else ():
                if other.since < back:
                    back = max(back, other.t + RESTART_S)
            return back

        self.closures = [
            (max(a.since, b.since), min(back_at(a), back_at(b)))
            for a, b in itertools.combinations(faults, 2)
            if a.router != b.router and max(a.since, b.since) < min(back_at(a), back_at(b))
        ]

    @staticmethod
    def key(send: Entry) -> object:
        return send.by, send.to, send.key or send.msg

    def acks(self, msg: str) -> Iterator[Entry]:
        """Those that cover a message after it was shown: its own, and any later one of a `slow` reader."""
        for got in self.gots.get(msg, ()):
            acks = self._acks[got.conn, got.stream]
            first = bisect.bisect_left(acks, got.seq, key=lambda a: int(a.seq))
            slow = self.sessions.get(got.conn, Entry()).behaviour == "slow"  # Only it acknowledges out of order.
            end = len(acks) if slow else bisect.bisect_right(acks, got.seq, key=lambda a: int(a.seq))
            yield from (acks[n] for n in range(first, end) if acks[n].asked >= got.t)

    def has_hosts(self, dest: str | None) -> bool:
        return bool(self.hosts) and (dest or "").startswith(("box", "vault-hosted"))

    def lost_its_copy(self, dest: str, since: float, till: float = NEVER) -> list[Entry]:
        """The old or empty disks of a mailbox that was opened with `one_copy`. They excuse only what they lack."""
        one_copy = any(c.one_copy for c in self.holders.get(dest, ()))
        return self.during("amnesia", home(dest), since, till) if one_copy else []

    def closed(self, dest: str, since: float, till: float) -> bool:
        """Whether the faults allow that mailbox's group to have been closed at some time."""
        return self.has_hosts(dest) and any(a <= till and b >= since for a, b in self.closures)

    def reopened_by(self, t: float) -> float:
        """When the faults leave the group no more excuse, if it may have been closed within RESTART_S of this time."""
        due = t + RESTART_S
        for since, till in sorted(self.closures):
            if since <= due:
                due = max(due, till)
        return due

    def stalled(self, since: float, till: float) -> float:
        return float(sum(min(b, till) - max(a, since) for a, b in self._stalls if a <= till and b >= since))

    def margin(self, since: float, till: float) -> float:
        """For something that needs the harness to act: every stall of its own on the way counts."""
        return MARGIN_S + self.stalled(since, till)

    def seen_by(self, moment: float) -> float:
        """When the harness must have read a line that was written at this moment."""
        moment += MARGIN_S
        for since, till in self._stalls[bisect.bisect_left(self._stalls, moment - MARGIN_S, key=lambda s: s[1]) :]:
            if since > moment:
                break
            if till >= moment - MARGIN_S:
                moment += till - since
        return moment

    def due(self, send: Entry, deadline: float, till: float) -> float:
        """When what a router owes for a message must have been read. A frozen router owes it on waking."""
        halts = self.during("pause copied dumped" + " stall" * (send.use == "answer"), send.router, send.asked, till)
        for halt in sorted(halts, key=lambda s: float(s.since)):
            if halt.since <= deadline + max(self.wake_s, MARGIN_S):
                deadline = max(deadline, halt.t + self.wake_s)
        return self.seen_by(deadline)

    def out(self, since: float, till: float) -> int:
        """How many routers were down, paused or cut off at some time."""
        return sum(any(s.router == n for s in self.during(OUT, n, since, till)) for n in range(self.start.routers))

    def blind(self, router: int | None, t: float) -> bool:
        """For 15 s after a pause that stopped both its clocks, until it has asked its peers, a router cannot know."""
        return bool(self.during("stopped-clocks", router, t - 15, t))

    def untouched(self, whats: str, a: int | None, b: int | None, since: float, till: float) -> bool:
        return not self.during(whats, a, since, till) and not self.during(whats, b, since, till)

    def online(self, asker: int, dest: str, asked: float, till: float) -> bool:
        """It has taken a message over 30 s ago, and nothing has been done to it since, nor to the asker's line."""
        hurt = max([s.t for s in self.during(DEAD + NET + "crash full bad-disk", home(dest), 0, till)], default=0)
        taken = any(hurt < s.asked and s.last.t < asked - 31 for s in self.confirmed[dest])
        return taken and not self.during("cut", asker, asked - 31, till)

    def held_throughout(self, dest: str, since: float, till: float) -> bool:
        """Whether one connection held the destination all that time. Its first counts from the beginning."""
        opened = [c for c in self.holders.get(dest, ()) if c.ok]
        return any((c.t <= since or c is opened[0]) and c.until >= till for c in opened)

    def restart_is_covered(self, restart: Entry, dest: str, till: float) -> bool:
        """Whether promise 4 covers that destination from its restart until then."""
        window = restart.t + 0.5, till
        hurts = DEAD + "cut loss all-clocks stall mute crash slow-disk" + " full bad-disk" * dest.startswith("box")
        hurt = self.during(hurts, restart.router, *window) or self.during(OUT, self.start.prober, *window)
        return not hurt and bool(self.out(*window) <= self.start.routers / 2)

    def restarts(self) -> Iterator[tuple[Entry, str, float]]:
        """Each restart that promise 4 covers, a destination, and the seconds until that answered.

        A refusal is an answer only if the hosts' faults explain it. R63 then asks for the receipt.
        """
        for e, name in itertools.product(self.of["restart"], ("plain", "box")):
            dest = f"{name}{e.router}"
            refused = [s for s in self.calls["send"] if s.to == dest and s.result == "mailbox_unavailable"]
            answered = self.confirmed[dest] + [s for s in refused if self.closed(dest, e.t, s.last.t)]
            took = min((s.last.t for s in answered if s.asked >= e.t), default=self.end.t) - e.t
            if self.restart_is_covered(e, dest, e.t + min(took, RESTART_S)):
                yield e, dest, took

    def figures(self) -> dict[str, object]:
        awake = [s for s in self.accepted if s.outcomes and not self.during("pause stall", s.router, s.t, s.last.t)]
        waits = [s.delivered - s.asked for s in self.accepted if s.delivered and s.use in ("chat", "steady", "talk")]
        restarts = [took for _, _, took in self.restarts()]
        return {
            "accepted": len(self.accepted),
            "confirmed": len(self.heard["delivered"]),
            "failed": dict(collections.Counter(e.reason for e in self.heard["failed"])),
            "refused": dict(collections.Counter(s.error for s in self.calls["send"] if s.error)),
            "p50": f"{percentile(waits, 0.5):.2f}s",
            "p99": f"{percentile(waits, 0.99):.2f}s",
            "slowest": f"{max((s.last.t - s.t for s in awake), default=0):.1f}s",
            "restarts": len(restarts),
            "slowest_restart": f"{max(restarts, default=0):.1f}s",
            "lookups": sum(bool(c.ok) for c in self.calls["lookup"]),
            "visits": len(self.of["visit"]),
            "most_memory": f"{max((e.mib for e in self.of['memory']), default=0)}MiB",
            "longest_stall": f"{max((till - since for since, till in self._stalls), default=0):.1f}s",
        }
