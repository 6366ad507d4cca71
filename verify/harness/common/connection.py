"""An application's connection to a router's socket."""

import asyncio
import base64
import collections
import contextlib
import fcntl
import functools
import json
import struct
import termios
from asyncio import sleep
from collections.abc import Awaitable, Callable, Mapping
from pathlib import Path
from typing import Any, cast

from common.history import Entry, ids, note_error

Listener = Callable[[Entry], object]
Answer = asyncio.Future[Entry]  # It is empty if the connection ended first.
OPEN_TRIES = 600
PASSING_ERRORS = "not_ready", "timeout", "mailbox_unavailable", "no_capacity", "storage", None


def b64(data: bytes) -> str:
    return base64.b64encode(data).decode()


def code(reply: Mapping[str, Any]) -> Any:
    return "ok" if reply.get("ok") else reply.get("error")


def _settle(answer: Answer, line: Entry) -> None:
    if not answer.done():
        answer.set_result(line)


class Connection(asyncio.Protocol):
    """It records nothing. Listeners run as each line is read, so they see the order in which the router wrote."""

    def __init__(self, folder: Path, on_event: Listener | None = None) -> None:
        self.folder, self.on_event, self.open = folder, on_event, False
        self.me: Any = None  # Its address, once it has one.
        self.closed = asyncio.Event()
        self.outcomes: dict[tuple[object, int], Answer] = {}
        self.sent: collections.Counter[object] = collections.Counter()  # By stream.
        self._waiting: dict[int, tuple[Answer, Listener | None]] = {}
        self._partial = bytearray()
        self._line_start = self._queued_until = 0

    async def connect(self) -> bool:
        try:
            with contextlib.suppress(OSError):
                await asyncio.get_running_loop().create_unix_connection(lambda: self, str(self.folder / "api.sock"))
        except asyncio.CancelledError:
            self.abort()  # asyncio closes it, which would look as if the router had.
            raise
        return self.open

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport, self.open = cast(asyncio.Transport, transport), True

    def connection_lost(self, error: Exception | None) -> None:
        if error and not isinstance(error, OSError):
            note_error("a listener", error)
        self.abort("router")

    def abort(self, by: str = "application") -> None:
        if not self.open:
            return
        self.open = False
        self.transport.abort()
        for number in list(self._waiting):
            self._answer(number, Entry())
        for outcome in self.outcomes.values():
            _settle(outcome, Entry())
        self.closed.set()
        self.ended(by)

    def ask(self, op: str, on_reply: Listener | None = None, /, **fields: object) -> Answer:
        reply: Answer = asyncio.get_running_loop().create_future()
        if self.open:
            self._waiting[number := next(ids)] = reply, on_reply
            self.transport.write(json.dumps({"id": number, "op": op, **fields}).encode() + b"\n")
        else:
            reply.set_result(Entry())
        return reply

    def transmit(self, stream: object, data: bytes, on_reply: Listener | None = None, /, **fields: object) -> Answer:
        """Sends a message, and gives its `delivered`, its `failed`, or the reply that refused it."""
        outcome: Answer = asyncio.get_running_loop().create_future()
        place = stream, self.sent[stream]
        self.sent[stream] += 1

        def replied(reply: Entry) -> None:
            if on_reply:
                on_reply(reply)
            if not reply.ok:
                _settle(self.outcomes.pop(place, outcome), reply)

        if self.open:
            self.outcomes[place] = outcome
            self.ask("send", replied, stream=stream, data=b64(data), **{k: v for k, v in fields.items() if v})
        else:
            outcome.set_result(Entry())
        return outcome

    def data_received(self, data: bytes) -> None:
        *ends, rest = data.split(b"\n")
        for end in ends:
            if not self.open:
                return
            text, self._partial = self._partial + end, bytearray()
            line = Entry(json.loads(text))
            if line.event:
                self.heard(line)
            elif line.id in self._waiting:
                self._answer(line.pop("id"), line)
            elif self.on_event:
                self.on_event(Entry(line, event="stray"))
            self._line_start += len(text) + 1
        self._partial += rest

    def _answer(self, number: int, line: Entry) -> None:
        reply, on_reply = self._waiting.pop(number)
        if on_reply:
            on_reply(line)
        _settle(reply, line)

    def heard(self, event: Entry) -> None:
        if event.event in ("delivered", "failed") and (outcome := self.outcomes.pop((event.stream, event.seq), None)):
            _settle(outcome, event)
        if self.on_event:
            self.on_event(event)

    def ended(self, by: str) -> None:
        """For subclasses."""

    async def stop_reading(self, meanwhile: Awaitable[object]) -> None:
        self.transport.pause_reading()
        await meanwhile
        if self.open:
            unread = fcntl.ioctl(self.transport.get_extra_info("socket").fileno(), termios.FIONREAD, bytes(4))
            self._queued_until = self._line_start + len(self._partial) + struct.unpack("i", unread)[0]
            self.transport.resume_reading()

    def line_was_queued(self) -> bool:
        """Whether the line being read had been begun while nobody was reading, at a time that is not known."""
        return self._line_start < self._queued_until

    def acknowledge(self, event: Entry) -> None:
        if event.event == "message":
            self.ask("ack", stream=event.stream, seq=event.seq)


async def open_patiently(folder: Path, on_event: Callable[[Connection, Entry], object], **fields: object) -> Connection:
    """Waits for the router to start, and for the destination to be ready."""
    for _ in range(OPEN_TRIES):
        conn = Connection(folder)
        conn.on_event = functools.partial(on_event, conn)
        await conn.connect()
        reply = await conn.ask("open", lambda reply: setattr(conn, "me", reply.address), **fields)
        if reply.ok:
            return conn
        if reply.error not in PASSING_ERRORS:
            raise RuntimeError(f"{folder}: {reply.error}: {reply.hint}")
        conn.abort()
        await sleep(0.5)
    raise RuntimeError(f"{folder}: it does not open")
