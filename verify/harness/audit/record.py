"""The audit's view of a history: the router's, with tighter limits and its own idea of an undisturbed message."""

from collections.abc import Iterator

from common.history import NEVER, Entry
from common.rules import Registrar
from router.record import OUT, OUTCOME_S, RESTART_S, STREAM_CODES, WAITING_FOR, RouterRecord, home

FAILING_IS_RARE, ONE_IN_1000 = "R13 failing-is-common", "R13 small-network-fails"
NOTICED_WITHIN_S = 15  # The wall clock can be stepped this long after the machine has woken.
rule = Registrar("audit", "small")


class AuditRecord(RouterRecord):
    wake_s, notice_s, shortest_stall_s = 0, NEVER, 0.25
    memory_mib = 192 + 80  # A heap, and all that a quiet router may use: see journal/decisions/router-footprint.md.
    stream_codes, waiting_for = STREAM_CODES, WAITING_FOR
    may_be_stopped = False

    def undisturbed(self) -> list[Entry]:
        """Ordinary messages to a prompt reader, with neither end hurt from 45 s before the stream until 60 s after."""
        found = []
        for stream in self.streams.values():
            for s in stream:
                reader = (self.holders.get(s.to) or [Entry()])[0]
                lately = stream[0].asked - RESTART_S, min(s.asked + OUTCOME_S, self.end.t)
                if (
                    (s.use == "talk" and reader.behaviour == "prompt")
                    and self.untouched(OUT + "crowded", s.router, reader.router, *lately)
                    and all(self.held_throughout(dest, *lately) for dest in (self.sessions[s.conn].to, s.to))
                ):
                    found.append(s)
        return found

    def restarts(self) -> Iterator[tuple[Entry, str, float]]:
        """For each probed destination. At least half of the routers are always up."""
        for probing in self.of["probing"]:
            start = [e for e in self.of["started"] if e.router == probing.router and e.t <= probing.t][-1]
            for dest in probing.dests:
                receipts = (s.delivered for s in self.confirmed[dest] if s.use == "probe" and s.asked >= start.t)
                took = min(receipts, default=NEVER) - start.t
                if not self.during(OUT, start.router, probing.t + 0.001, start.t + min(took, RESTART_S)):
                    yield start, dest, took

    def suspends_explain(self, sends: list[Entry]) -> bool:
        """Whether some of these failed, and each of those timed out across a suspend, or came behind one that did."""
        firsts = [next(x for x in self.streams[s.conn, s.stream] if not x.delivered) for s in sends if not s.delivered]
        return bool(firsts) and all(
            (s.ok and s.result == "timeout")
            and any(s.asked <= suspend.t <= s.last.t + NOTICED_WITHIN_S for suspend in self.of["suspend"])
            for s in firsts
        )

    def is_void(self, broken: set[str]) -> bool:
        """Promise 1 requires a message that waits through a suspend to fail. No other rule is ever excused."""
        return broken == {FAILING_IS_RARE} and self.suspends_explain(self.undisturbed())

    def figures(self) -> dict[str, object]:
        judged = self.undisturbed()
        return super().figures() | {
            "undisturbed_failed": f"{sum(not s.delivered for s in judged)}/{len(judged)}",
            "searched": f"{sum(search.size for search in self.of['search']) >> 20}MiB",
        }


class SmallRecord(AuditRecord):
    def unexcused(self) -> list[Entry]:
        """As in scenarios/FORMAT.md: neither router was down or new, from 45 s before the message until 60 s after."""
        first_start = {e.router: e.t for e in reversed(self.of["started"]) if e.t <= self.start.t}
        return [
            s
            for s in self.calls["send"]
            if s.use == "talk"
            and self.untouched(OUT, s.router, home(s.to), s.asked - RESTART_S, s.asked + OUTCOME_S)
            and all(first_start.get(n, 0) <= s.asked - RESTART_S for n in (s.router, home(s.to)))
        ]

    def is_void(self, broken: set[str]) -> bool:
        others = broken - {ONE_IN_1000}
        return self.suspends_explain(self.unexcused()) and (not others or super().is_void(others))
