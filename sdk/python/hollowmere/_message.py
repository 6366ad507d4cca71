import asyncio
import math
import time
from binascii import a2b_base64
from sys import intern
from typing import TYPE_CHECKING

from hollowmere._connection import Line
from hollowmere._labels import began_here
from hollowmere._letter import BYTES_PER_MESSAGE, Receipt

if TYPE_CHECKING:
    from hollowmere._session import Session


class Message:
    """A message that has arrived. docs/application-socket.md explains its fields."""

    __slots__ = (
        "data", "sender", "stream", "stream_id", "seq", "deadline", "again", "gap", "answers", "reply_to", "reader",
        "_session", "_number", "_size", "_sent_at", "_series",
    )  # fmt: skip

    def __init__(self, event: Line, session: "Session", number: int) -> None:
        self.data = a2b_base64(event["data"])
        self.sender: str = intern(event["from"])
        self.stream: str = event["stream"]
        self.stream_id: str = event.get("stream_id", self.stream)  # With `seq`, a stored message's lasting name.
        self.seq: int = event["seq"]
        # The Unix time by which to acknowledge it. A mailbox's messages have for ever.
        self.deadline: float = event["deadline"] / 1000 if "deadline" in event else math.inf
        self.again: bool = event.get("again", False)  # Whether it may have been shown before.
        self.gap: bool = event.get("gap", False)  # Whether earlier messages of its stream are missing.
        self.answers: str | None = event.get("answers")
        self.reply_to: str | None = intern(event["reply_to"]) if "reply_to" in event else None
        self.reader: str | None = event.get("reader")
        self._session = session
        self._number = number  # In the order of arrival.
        self._size = len(self.data) + BYTES_PER_MESSAGE
        self._sent_at: float = time.monotonic() - event.get("age", 0) / 1000
        # The same for the streams of a mailbox that continue each other: a peer's sends, or its answers to one stream.
        is_continued = session.is_mailbox and ("in_series" in event or self.answers is not None)
        self._series = (self.sender, self.answers) if is_continued else None

    @property
    def text(self) -> str:
        """Its data as UTF-8. Bytes that are not become U+FFFD."""
        return self.data.decode(errors="replace")

    @property
    def _label(self) -> str:
        """That of our own stream, if it is an answer."""
        return self.answers or self.stream

    def ack(self) -> asyncio.Future[Line]:
        """Says that you have this and every earlier message of its stream. Await it to know that this has counted."""
        return self._session.ack(self)

    def reply(self, data: bytes | str) -> asyncio.Future[Receipt]:
        """Answers on its stream, or through its sender's drop."""
        is_response = not began_here(self.answers)
        # Under the router's label, what comes back would look like a conversation that the peer began.
        anew = self._session.is_mailbox and not is_response and self.stream != self.answers
        return self._session.reply(self.stream, self.sender, data, is_response, anew)
