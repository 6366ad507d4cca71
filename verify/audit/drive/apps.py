"""Applications: each holds one destination, reconnects when it can, and records all that it sends and receives."""

import asyncio
import base64
import hashlib
import itertools
import math

from .connection import Connection

# Most payloads carry this, so that a search can tell whether a relay ever held plain text.
CANARY = hashlib.sha256(b"a source's words").digest()

_numbers = itertools.count()


def digest(data):
    return hashlib.sha256(data).hexdigest()[:24]


class App:
    """A behaviour is `prompt`, `slow` (acks late), `never_acks` or `stops_reading` (for a while)."""

    def __init__(self, world, router, name, behaviour="prompt", mailbox=False, disconnects=False, answers=True):
        self.world, self.router, self.name = world, router, name
        self.behaviour, self.mailbox, self.disconnects, self.answers = behaviour, mailbox, disconnects, answers
        self.random = world.random_for(f"{router.index} {name}")
        self.address = self.session = None

    async def run(self):
        while True:
            session = Session(self)
            if await session.open():
                self.session = session
                misbehaviour = self.world.spawn(self._misbehave(session))
                try:
                    await session.connection.closed.wait()
                finally:
                    misbehaviour.cancel()
                    session.hang_up()
                    self.session = None
            if session.hung_up and not self.world.winding_down:
                await asyncio.sleep(self.random.choice([0, 0.5, 3, 10, 40]))
            await asyncio.sleep(0.1)

    async def _misbehave(self, session):
        while self.disconnects or self.behaviour == "stops_reading":
            await asyncio.sleep(self.random.uniform(3, 70 if self.disconnects else 20))
            if self.world.winding_down:
                return
            if self.disconnects:
                session.hang_up()
            else:
                await session.connection.stop_reading(self.random.choice([5, 30, 75]))


class Session:
    """One connection of an application."""

    def __init__(self, app):
        self.app, self.world, self.random = app, app.world, app.random
        self.number = next(_numbers)
        self.connection, self.hung_up = None, False
        self._outcomes, self.ended, self._late = {}, set(), set()

    def _note(self, kind, **fields):
        self.world.record.add(kind, session=self.number, **fields)

    async def open(self):
        app = self.app
        self.connection = await Connection.to(app.router, self._on_event, self._on_close)
        if not self.connection:
            return False
        self._note("connect", router=app.router.index, name=app.name, behaviour=app.behaviour, mailbox=app.mailbox)
        kind = dict(mailbox=app.mailbox, one_copy=app.mailbox)
        reply = await self.connection.ask("open", self._on_open, name=app.name, **kind)
        if not reply["ok"]:
            self.connection.close()
            await asyncio.sleep(0.5)
        return reply["ok"]

    def _on_open(self, reply):
        if reply["ok"]:
            self.app.address = reply["address"]
            self._note("open", address=reply["address"])
        else:
            self._note("open_refused", error=reply["error"], hint=reply.get("hint"))

    def hang_up(self):
        self.hung_up = self.hung_up or not self.connection.closed.is_set()
        self.connection.close()

    def _on_close(self):
        self._note("disconnect", by_app=self.hung_up)
        for outcome in self._outcomes.values():
            if not outcome.done():
                outcome.set_result("unknown")

    def send(self, stream, to, size, purpose, key=None):
        """Returns a future of `delivered`, `not_delivered`, `unknown` or `rejected`."""
        outcome = asyncio.get_running_loop().create_future()
        if self.connection.closed.is_set():
            outcome.set_result("rejected")
            return outcome
        number = next(_numbers)
        data = (number.to_bytes(8, "big") + CANARY + self.random.randbytes(size))[:size]
        self._note("send", id=number, stream=stream, to=to, size=size, digest=digest(data), key=key, purpose=purpose)
        self._outcomes[number] = outcome

        def on_reply(reply):
            del self._outcomes[number]
            if reply["ok"]:
                self._note("accepted", id=number, seq=reply["seq"])
                self._outcomes[stream, reply["seq"]] = outcome
            else:
                self._note("rejected", id=number, error=reply["error"])
                if not outcome.done():
                    outcome.set_result("rejected")

        optional = {name: value for name, value in (("to", to), ("key", key)) if value}
        self.connection.ask("send", on_reply, stream=stream, data=base64.b64encode(data).decode(), **optional)
        return outcome

    def close_stream(self, stream):
        self._note("close", stream=stream)
        self.connection.ask("close", stream=stream)

    def _on_event(self, event):
        kind = event.pop("event")
        if kind == "message":
            return self._on_message(event)
        self._note(kind, **event)
        if kind == "closed":
            self.ended.add(event["stream"])
        outcome = self._outcomes.pop((event.get("stream"), event.get("seq")), None)
        if outcome and not outcome.done():
            outcome.set_result(event.get("outcome", kind))

    def _on_message(self, event):
        data = base64.b64decode(event.pop("data"))
        number, queued = int.from_bytes(data[:8], "big"), self.connection.line_was_queued()
        stream, seq = event["stream"], event["seq"]
        if event.get("deadline", math.inf) <= self.app.router.wall_clock() * 1000:
            self._late.add(stream)
        self._note("message", id=number, digest=digest(data), queued=queued, dropped=stream in self._late, **event)
        if stream in self._late:
            return
        if self.app.behaviour == "slow" and not (self.app.mailbox and self.world.winding_down):
            pause = self.random.uniform(55, 65) if self.random.random() < 0.1 else self.random.uniform(0, 15)
            asyncio.get_running_loop().call_later(pause, self._ack, stream, seq)
        elif self.app.behaviour != "never_acks":
            self._ack(stream, seq)
        answers = self.app.behaviour == "prompt" and not self.app.mailbox and not self.world.winding_down
        if answers and self.app.answers and not stream.startswith("ours-") and self.random.random() < 0.25:
            self.send(stream, None, self.world.traffic.size(self.random), "answer")

    def _ack(self, stream, seq):
        if not self.connection.closed.is_set():
            self._note("ack", stream=stream, seq=seq)
            place = dict(stream=stream, seq=seq)
            self.connection.ask("ack", lambda reply: self._note("acked", ok=reply["ok"], **place), **place)
