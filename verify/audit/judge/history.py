"""A record, indexed for the rules."""

import collections
import math
from types import SimpleNamespace

DEADLINE_S = 60
MARGIN_S = 1  # For a line to cross a socket on a busy machine. The audit's own measured lag comes on top.
OUT_OF_ACTION = ("down", "frozen", "cut")


def percentile(values, share):
    return sorted(values)[max(0, math.ceil(len(values) * share) - 1)] if values else math.nan


class History:
    def __init__(self, lines):
        self.events = collections.defaultdict(list)
        for line in lines:
            self.events[line["kind"]].append(SimpleNamespace(**line))
            if line["kind"] == "finish":
                break
        self.end = line["t"]
        self._index_spans()
        self._index_sessions()
        self._index_messages()

    def _index_spans(self):
        self._spans = collections.defaultdict(list)
        for event in self.events["begin"]:
            self._spans[event.what, event.router].append([event.t, math.inf])
        for event in self.events["end"]:
            next(span for span in self._spans[event.what, event.router] if span[1] == math.inf)[1] = event.t

    def _index_sessions(self):
        self.sessions = {event.session: event for event in self.events["connect"]}
        self.holders = collections.defaultdict(list)
        for session in self.sessions.values():
            session.address, session.opened, session.until, session.by_app = None, math.inf, math.inf, False
        for event in self.events["disconnect"]:
            self.sessions[event.session].until, self.sessions[event.session].by_app = event.t, event.by_app
        addresses = {}
        for event in self.events["open"]:
            session = self.sessions[event.session]
            session.opened = event.t
            addresses[session.router, session.name] = event.address
        for session in self.sessions.values():  # A message can come before the reply to `open`.
            session.address = addresses.get((session.router, session.name))
            self.holders[session.address].append(session)

    def _index_messages(self):
        self.messages = {event.id: event for event in self.events["send"]}
        self.streams = collections.defaultdict(list)
        for message in self.messages.values():
            message.sender = self.sessions[message.session]
            message.accepted = message.rejected = message.seq = None
            message.outcomes, message.sightings = [], []
            self.streams[message.session, message.stream].append(message)
        by_place = {}
        for event in self.events["accepted"]:
            message = self.messages[event.id]
            message.accepted, message.seq = event.t, event.seq
            by_place.setdefault((message.session, message.stream, event.seq), message)
        for event in self.events["rejected"]:
            self.messages[event.id].rejected = event
        self.stray_outcomes = []
        for event in sorted(self.events["delivered"] + self.events["failed"], key=lambda event: event.t):
            message = by_place.get((event.session, event.stream, event.seq))
            (message.outcomes if message else self.stray_outcomes).append(event)
        for event in self.events["message"]:
            event.reader, event.message = self.sessions[event.session], self.messages.get(event.id)
            if event.message:
                event.message.sightings.append(event)
        for message in self.messages.values():
            message.delivered = next((outcome.t for outcome in message.outcomes if outcome.kind == "delivered"), None)
        self._acks = collections.defaultdict(list)
        for event in self.events["ack"] + [event for event in self.events["acked"] if event.ok]:
            self._acks[event.kind, self.place(event)].append(event)

    def place(self, event):
        """A stream as its reader sees it. A mailbox's streams outlive the connection."""
        session = self.sessions[event.session]
        return session.address if session.mailbox else session.session, event.stream

    def acks(self, sighting, kind="ack"):
        """The acks (or, with `acked`, the router's replies to them) that cover a message after it was shown."""
        return [
            ack for ack in self._acks[kind, self.place(sighting)] if ack.seq >= sighting.seq and ack.t >= sighting.t
        ]

    def spans(self, what, router=None):
        return self._spans[what, router]

    def during(self, whats, router, since, until):
        return any(begin <= until and end >= since for what in whats for begin, end in self._spans[what, router])

    def readable(self, router, written):
        """When a router can first read a request. It cannot know how long that lay in the socket while it was frozen."""
        ends = (end for begin, end in self._spans["frozen", router] if written < end and begin <= self.seen_by(written))
        return next(ends, written)

    def due(self, router, deadline):
        """When the audit must have seen what a router owed by a deadline: at once on waking, if it was frozen."""
        for begin, end in sorted(span for what in ("frozen", "copied", "dumped") for span in self._spans[what, router]):
            if begin <= deadline + MARGIN_S and end > deadline:
                deadline = end
        return self.seen_by(deadline)

    def seen_by(self, moment):
        moment += MARGIN_S
        for lag in self.events["lag"]:
            if lag.since <= moment and lag.t >= moment - MARGIN_S:
                moment += lag.t - lag.since
        return moment

    def disks_lost(self, router, since, until=math.inf):
        starts = self.events["start"]
        return [
            start
            for start in starts
            if start.router == router and start.disk in ("old", "empty") and since <= start.t <= until
        ]

    def mailbox_at(self, address):
        return next((session for session in self.holders.get(address, []) if address and session.mailbox), None)

    def online_throughout(self, address, since, until):
        """Whether one connection held the address all that time. Its first counts from the beginning."""
        sessions = [session for session in self.holders.get(address, []) if session.opened < math.inf]
        return any(
            (session.opened <= since or session is sessions[0]) and session.until >= until for session in sessions
        )


def describe(message):
    sender = message.sender
    origin = f"{sender.router}/{sender.name} on {message.stream} #{message.seq}"
    return f"message {message.id} ({message.size} B, sent at {message.t:.1f} s by {origin})"
