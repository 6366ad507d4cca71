import asyncio
import math
from binascii import a2b_base64
from typing import TYPE_CHECKING

from hollowmere._connection import Line
from hollowmere._outbox import Receipt

if TYPE_CHECKING:
    from hollowmere._inbox import Inbox


class Message:
    """A message that has arrived. docs/application-socket.md explains its fields."""

    __slots__ = ("data", "stream", "stream_id", "seq", "_event", "_inbox")

    def __init__(self, event: Line, inbox: "Inbox") -> None:
        self.data = a2b_base64(event.pop("data"))
        self.stream: str = event["stream"]
        self.stream_id: str = event.get("stream_id", self.stream)  # With `seq`, a stored message's lasting name.
        self.seq: int = event["seq"]
        self._event = event
        self._inbox = inbox

    @property
    def text(self) -> str:
        """Its data as UTF-8. Bytes that are not become U+FFFD."""
        return self.data.decode(errors="replace")

    @property
    def sender(self) -> str:
        return str(self._event["from"])

    @property
    def deadline(self) -> float:
        """The Unix time by which to acknowledge it. A mailbox's messages have for ever."""
        return float(self._event.get("deadline", math.inf)) / 1000

    @property
    def again(self) -> bool:
        """Whether a mailbox may have shown it before."""
        return bool(self._event.get("again"))

    @property
    def gap(self) -> bool:
        """Whether earlier messages of its stream are missing."""
        return bool(self._event.get("gap"))

    @property
    def answers(self) -> str | None:
        return self._event.get("answers")

    @property
    def reply_to(self) -> str | None:
        return self._event.get("reply_to")

    @property
    def reader(self) -> str | None:
        return self._event.get("reader")

    def ack(self) -> asyncio.Future[Line]:
        """Says that you have this and every earlier message of its stream. Await it to know that this has counted."""
        return self._inbox.ack(self)

    def reply(self, data: bytes | str) -> asyncio.Future[Receipt]:
        """Answers on its stream, or through its sender's drop."""
        return self._inbox.reply(self, data)
