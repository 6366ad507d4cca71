import asyncio
from dataclasses import dataclass
from typing import Literal

from hollowmere._connection import Line
from hollowmere._errors import Failed

MAX_DATA = 1 << 20
BYTES_PER_MESSAGE = 256


@dataclass(frozen=True, slots=True)
class Receipt:
    """The application has `acknowledged` it, two hosts have `stored` it, or it is `held` on a mailbox's one disk."""

    kind: Literal["acknowledged", "stored", "held"]
    until: float | None = None  # For a drop: the Unix time until which it waits to be read.


class Letter:
    """An outgoing message. If its receipt is done before it is written, as by a cancellation, it is never sent."""

    __slots__ = ("fields", "content", "size", "receipt")

    def __init__(self, data: bytes | str, fields: Line) -> None:
        self.fields = fields
        self.content = to_bytes(data)
        self.size = len(self.content) + BYTES_PER_MESSAGE
        self.receipt: asyncio.Future[Receipt] = asyncio.get_running_loop().create_future()
        if len(self.content) > MAX_DATA:
            self.fail(too_large())

    def fail(self, error: Failed) -> None:
        if not self.receipt.done():
            self.receipt.set_exception(error)

    def settle(self, outcome: Line) -> None:
        if outcome["event"] == "failed":
            self.fail(Failed(outcome["reason"], outcome["outcome"]))
        elif not self.receipt.done():
            self.receipt.set_result(Receipt(outcome["as"], outcome["until"] / 1000 if "until" in outcome else None))


def to_bytes(data: bytes | str) -> bytes:
    if isinstance(data, str):
        return data.encode()
    return data if isinstance(data, bytes) else memoryview(data).tobytes()


def too_large() -> Failed:
    return Failed("too_large", "not_delivered", "A message has at most 1 MiB.")
