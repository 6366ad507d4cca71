import asyncio
import json
import os
from collections.abc import Callable
from functools import partial
from typing import Any, cast

from hollowmere._errors import HollowmereError

Line = dict[str, Any]
OnReply = Callable[[Line], None]

# What every request gets in place of its reply, once the connection has ended.
DISCONNECTED: Line = {"ok": False, "error": "disconnected", "hint": "The connection to the router has ended."}

encode = json.JSONEncoder(separators=(",", ":")).encode


def fields_of(request: Line) -> str:
    return encode(request)[1:-1]


def resolve(futures: list[asyncio.Future[Line]], reply: Line) -> None:
    for future in futures:
        if future.done():
            continue
        if reply["ok"]:
            future.set_result(reply)
        else:
            future.set_exception(HollowmereError(reply["error"], reply["hint"]))


class Connection(asyncio.Protocol):
    """One connection to the application socket. It always reads, so that no reply is stuck behind a message."""

    def __init__(self, on_event: Callable[[Line], None]) -> None:
        self.loop = asyncio.get_running_loop()
        self.ended = asyncio.Event()
        self._on_event = on_event
        self._replies: dict[int, OnReply] = {}
        self._last_id = 0
        self._unfinished = bytearray()
        self._unwritten: list[str] = []

    async def connect(self, data: str) -> None:
        try:
            folder = os.open(data, os.O_PATH)  # A socket's own path may have only about a hundred bytes.
            try:
                await self.loop.create_unix_connection(lambda: self, f"/proc/self/fd/{folder}/api.sock")
            finally:
                os.close(folder)
        except OSError as e:
            hint = f"No router answers in {data} ({e.strerror}). Start one with `hollowmere router --data`."
            raise HollowmereError("disconnected", hint) from None

    def write(self, request: Line, on_reply: OnReply | None = None) -> None:
        self.write_fields(fields_of(request), on_reply)

    def write_fields(self, fields: str, on_reply: OnReply | None) -> None:
        """They are JSON already, without their braces."""
        if self.ended.is_set():
            if on_reply:
                on_reply(DISCONNECTED)
            return
        self._last_id += 1
        if on_reply:
            self._replies[self._last_id] = on_reply
        if not self._unwritten:
            self.loop.call_soon(self.flush)
        self._unwritten.append(f'{{"id":{self._last_id},{fields}}}\n')

    def call(self, request: Line) -> asyncio.Future[Line]:
        future: asyncio.Future[Line] = self.loop.create_future()
        self.write(request, partial(resolve, [future]))
        return future

    def close(self) -> None:
        """What has been written is still sent, as far as the router takes it at once."""
        if hasattr(self, "_transport"):
            self.flush()
            self._transport.abort()
        self.connection_lost(None)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        whole, newline, rest = data.rpartition(b"\n")
        if not newline:
            self._unfinished += rest
            return
        lines = (self._unfinished + whole).decode().replace("\n", ",")  # One call of the parser for all is quicker.
        self._unfinished = bytearray(rest)
        for line in json.loads(f"[{lines}]"):
            if self.ended.is_set():
                return
            if "event" in line:
                self._on_event(line)
            elif on_reply := self._replies.pop(line.get("id"), None):
                on_reply(line)

    def connection_lost(self, exc: Exception | None) -> None:
        self.ended.set()
        unanswered, self._replies = self._replies, {}
        for on_reply in unanswered.values():
            on_reply(DISCONNECTED)

    def flush(self) -> None:
        if self._unwritten and not self._transport.is_closing():
            self._transport.write("".join(self._unwritten).encode())
        self._unwritten.clear()
