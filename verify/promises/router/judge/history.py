"""A history, arranged for the rules. The judge sees nothing else."""

import collections
import itertools
import re

from judge.rules import RESTART_S


DEAD, NET, APP = "down pause twin ", "cut loss all-clocks clock ", "stall mute crash full bad-disk slow-disk "


class Entry(dict):
    __getattr__ = dict.get


def lists():
    return collections.defaultdict(list)


def home(dest):
    return int(m[2]) if (m := re.fullmatch(r"(plain|box|src)(\d+)", dest or "")) else None


def mailbox(dest):
    return (dest or "").startswith(("box", "vault"))


class History:
    """The entries, sorted by kind, and what the rules have found in them."""

    def __init__(self, events):
        self.of = lists()
        self.calls = lists()
        self.heard = lists()
        self.spans = lists()
        self.bad = []
        self.looked = collections.Counter()
        for at, e in enumerate(map(Entry, events)):
            e["at"] = at
            self.of[e.kind].append(e)
            if e.kind == "call":
                self.calls[e.op].append(e)
            if e.kind == "event":
                self.heard[e.event].append(e)
            if e.kind == "span":
                self.spans[e.what, e.router].append(e)
        self.start, self.end, self.eof = self.of["loaded"][0], self.of["end"][0], {e.conn: e for e in self.of["eof"]}
        self.hosts = [n for e in self.of["hosts"] for n in e.routers]
        self._follow_sends()
        self._find_closures()

    def _follow_sends(self):
        """Gives each send its outcomes, and what became of it."""
        self.sends = {s.msg: s for s in self.calls["send"]}
        self.streams = lists()
        self.outcomes = lists()
        self.gots = lists()
        self.acks = lists()
        for e in sorted(self.heard["delivered"] + self.heard["failed"], key=lambda e: e.at):
            self.outcomes[e.conn, e.stream, e.seq].append(e)
        for e in self.heard["message"]:
            self.gots[e.msg].append(e)
        for e in self.calls["ack"]:
            self.acks[e.msg].append(e)
        for s in self.calls["send"]:
            s["i"] = int(s.msg.split("/")[1])
            s["outcomes"] = self.outcomes.pop((s.conn, s.stream, s.seq), []) if s.ok else []
            s["last"] = s.outcomes[0] if s.outcomes else self.eof.get(s.conn, self.end) if s.ok else s
            s["result"] = s.error or s.last.reason or s.last.event or "eof"
            self.streams[s.conn, s.stream].append(s)
        for stream in self.streams.values():
            stream.sort(key=lambda s: s.i)
        self.stored, self.shown, self.confirmed = lists(), lists(), lists()
        for s in self.calls["send"]:
            if s.result == "delivered":
                self.confirmed[s.to].append(s)

    def _find_closures(self):
        """When two hosts were out together. One that has restarted is out until all three have been up for RESTART_S."""
        faults = [s for n in self.hosts for s in self.during("down pause cut", n, 0, self.end.t) if s.router == n]

        def back_at(fault):
            back = fault.t + RESTART_S
            for other in sorted(faults, key=lambda s: s.since) if fault.what == "down" else ():
                if other.since < back:
                    back = max(back, other.t + RESTART_S)
            return back

        self.closures = [
            (max(a.since, b.since), min(back_at(a), back_at(b)))
            for a, b in itertools.combinations(faults, 2)
            if a.router != b.router and max(a.since, b.since) < min(back_at(a), back_at(b))
        ]

    def has_hosts(self, dest):
        return bool(self.hosts) and (dest or "").startswith(("box", "vault-hosted"))

    def closed(self, dest, since, till):
        """Whether the faults allow that mailbox's group to have been closed at some time."""
        return self.has_hosts(dest) and any(a <= till and b >= since for a, b in self.closures)

    def need(self, truth, rule, *evidence):
        self.looked[rule] += 1
        if not truth:
            self.bad.append((rule, " ".join(map(str, evidence))))

    def when(self, t):
        return f"at {t - self.start.t:.1f}s"

    def during(self, whats, router, since, till):
        return [
            s
            for what in whats.split()
            for r in {router, None}
            for s in self.spans.get((what, r), ())
            if s.since <= till and s.t >= since
        ]

    def throughout(self, whats, router, since, till):
        return any(s.since <= since and s.t >= till for s in self.during(whats, router, since, till))

    def lost(self, whats, router, since, till):
        return sum(min(s.t, till) - max(s.since, since) for s in self.during(whats, router, since, till))

    def margin(self, since, till):
        return 1 + self.lost("checker-stalled", None, since, till)

    def out(self, since, till):
        return sum(
            any(s.router == n for s in self.during("down pause cut", n, since, till)) for n in range(self.start.routers)
        )

    def blind(self, router, t):
        return self.during("stopped-clocks", router, t - 15, t)

    def untouched(self, whats, a, b, since, till):
        return not self.during(whats, a, since, till) and not self.during(whats, b, since, till)

    def rare(self, rule, cases, failures, streams):
        self.looked[rule] += max(0, cases - 1)
        if cases:
            self.need(
                len(failures) <= cases / 100 or streams < 2,
                rule,
                f"{len(failures)} of {cases}",
                dict(collections.Counter(failures)),
            )

    def online(self, asker, dest, asked, till):
        """It has taken a message over 30 s ago, and nothing has been done to it since, nor to the asker's line."""
        hurt = max([s.t for s in self.during(DEAD + NET + "crash full bad-disk", home(dest), 0, till)], default=0)
        return not self.during("cut", asker, asked - 31, till) and any(
            hurt < s.asked and s.last.t < asked - 31 for s in self.confirmed[dest]
        )
