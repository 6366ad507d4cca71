import asyncio
import secrets
from binascii import b2a_base64
from collections import deque
from dataclasses import dataclass
from functools import partial
from typing import Literal

from hollowmere._connection import DISCONNECTED, Connection, Line
from hollowmere._errors import Failed

MAX_DATA = 1 << 20
BYTES_PER_MESSAGE = 256
# The router reads nothing behind a send that exceeds this, not even the acks that a peer waits for.
MAX_UNANSWERED_BYTES = 8 << 20
RECONNECT_SECONDS = 60


@dataclass(frozen=True, slots=True)
class Receipt:
    """The application has `acknowledged` it, two hosts have `stored` it, or it is `held` on a mailbox's one disk."""

    kind: Literal["acknowledged", "stored", "held"]
    until: float | None = None  # For a drop: the Unix time until which it waits to be read.


@dataclass(slots=True)
class Letter:
    request: Line
    size: int
    receipt: asyncio.Future[Receipt]

    def fail(self, error: Failed) -> None:
        if not self.receipt.done():
            self.receipt.set_exception(error)


def new_label() -> str:
    return secrets.token_hex(12)


class Outbox:
    """Takes each message to its one outcome. While the router is away, new ones wait for it."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._connection: Connection | None = None
        self._closed = False
        self._waiting: deque[Letter] = deque()
        self._unanswered_bytes = 0
        self._accepted: dict[tuple[str, int], Letter] = {}
        self._labels: dict[str, str] = {}  # By peer.
        self._peers: dict[str, str] = {}  # By label.
        self._patience: asyncio.TimerHandle | None = None

    def label_for(self, to: str) -> str:
        """Messages to one peer share a stream, and so arrive in order, until it ends."""
        if to not in self._labels:
            self._labels[to] = label = new_label()
            self._peers[label] = to
        return self._labels[to]

    def send(self, request: Line, data: bytes | str) -> asyncio.Future[Receipt]:
        content = data.encode() if isinstance(data, str) else memoryview(data).tobytes()
        letter = Letter(request, len(content) + BYTES_PER_MESSAGE, self._loop.create_future())
        if len(content) > MAX_DATA:
            letter.fail(Failed("too_large", "not_delivered", "A message has at most 1 MiB."))
        else:
            request["data"] = b2a_base64(content, newline=False).decode()
            self._waiting.append(letter)
            self._write()
        return letter.receipt

    def on_connected(self, connection: Connection) -> None:
        self._connection = connection
        if self._patience:
            self._patience.cancel()
            self._patience = None
        self._write()

    def on_disconnected(self, for_good: bool) -> None:
        self._connection = None
        self._closed = for_good
        self._labels.clear()
        self._peers.clear()
        for letter in self._accepted.values():
            letter.fail(Failed("disconnected", "unknown"))
        self._accepted.clear()
        self._give_up()  # They must not pass an earlier message whose fate is unknown.

    def on_event(self, event: Line) -> None:
        if event["event"] != "delivered":
            self._forget(event["stream"])
        letter = self._accepted.pop((event["stream"], event.get("seq", -1)), None)
        if letter is None or letter.receipt.done():
            return
        if event["event"] == "delivered":
            letter.receipt.set_result(Receipt(event["as"], event["until"] / 1000 if "until" in event else None))
        else:
            letter.fail(Failed(event["reason"], event["outcome"]))

    def _write(self) -> None:
        if self._closed:
            self._give_up()
        elif not self._connection:
            self._patience = self._patience or self._loop.call_later(RECONNECT_SECONDS, self._give_up)
        elif not self._connection.ended.is_set():
            while self._waiting and self._unanswered_bytes + self._waiting[0].size <= MAX_UNANSWERED_BYTES:
                letter = self._waiting.popleft()
                if not letter.receipt.done():  # Or its sender has cancelled it.
                    self._unanswered_bytes += letter.size
                    self._connection.write(letter.request, partial(self._on_reply, letter))

    def _on_reply(self, letter: Letter, reply: Line) -> None:
        self._unanswered_bytes -= letter.size
        label = letter.request["stream"]
        del letter.request["data"]
        if reply["ok"]:
            self._accepted[label, reply["seq"]] = letter
        elif reply is DISCONNECTED:
            letter.fail(Failed("disconnected", "unknown"))
        else:
            if reply["error"] != "bad_request":  # Which leaves the stream as it was.
                self._forget(label)
            letter.fail(Failed(reply["error"], "not_delivered", reply["hint"]))
        self._write()

    def _give_up(self) -> None:
        if self._patience:
            self._patience.cancel()
            self._patience = None
        while self._waiting:
            self._waiting.popleft().fail(Failed("disconnected", "not_delivered", "The router is not connected."))

    def _forget(self, label: str) -> None:
        if label in self._peers:
            del self._labels[self._peers.pop(label)]
