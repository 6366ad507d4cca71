import asyncio
import math
import time
from collections import OrderedDict, deque

from hollowmere._connection import DISCONNECTED, Connection, Line
from hollowmere._errors import LOG, Failed, HollowmereError
from hollowmere._message import Message
from hollowmere._outbox import BYTES_PER_MESSAGE, Outbox, Receipt, new_label

CREDIT = 4 << 20
# Beyond this a live message is dropped, and its sender is told of a failure. A mailbox's waits at the router.
MAX_UNREAD_BYTES = 64 << 20
# By then the sender of a dropped message has given up on its stream.
STREAM_ENDS_SECONDS = 120
# An answer through a drop keeps its stream open for a week, and a connection may have only so many.
MAX_ANSWERED_STREAMS = 1024


class Inbox:
    """The messages of one connection that the application has not taken. It passes none whose time is up."""

    def __init__(self, connection: Connection, outbox: Outbox, is_mailbox: bool) -> None:
        self.connection = connection
        self._outbox = outbox
        self._is_mailbox = is_mailbox
        self._unread: deque[Message] = deque()
        self._unread_bytes = 0
        self._credit = CREDIT
        self._dropped: OrderedDict[str, tuple[int, float]] = OrderedDict()  # From which seq, and until when.
        self._unacked: dict[str, int] = {}
        self._answered: OrderedDict[str, None] = OrderedDict()

    def receive(self, event: Line) -> Message:
        message = Message(event, self)
        self._credit -= len(message.data) + BYTES_PER_MESSAGE
        return message

    def add(self, message: Message) -> None:
        if self._unread_bytes > MAX_UNREAD_BYTES and not self._is_mailbox:
            self.drop(message)
        else:
            self._unread.append(message)
            self._unread_bytes += len(message.data) + BYTES_PER_MESSAGE

    def take(self) -> Message | None:
        while self._unread:
            message = self._unread.popleft()
            self._unread_bytes -= len(message.data) + BYTES_PER_MESSAGE
            if self.admits(message):
                return message
        return None

    def admits(self, message: Message) -> bool:
        if message.deadline <= time.time():
            self.drop(message)
        return not self._is_dropped(message) and not self.connection.ended.is_set()

    def drop(self, message: Message) -> None:
        """The rest of its stream goes with it, since an ack covers all earlier messages."""
        now = time.monotonic()
        while self._dropped and next(iter(self._dropped.values()))[1] < now:
            self._dropped.popitem(last=False)
        if not self._is_dropped(message):
            until = math.inf if self._is_mailbox else now + STREAM_ENDS_SECONDS
            self._dropped[message.stream_id] = (message.seq, until)

    def give_credit(self, awaits_answer: bool) -> None:
        """An answer may be behind mail that nobody takes, so a mailbox is read further ahead for it."""
        window = MAX_UNREAD_BYTES if awaits_answer else CREDIT
        more = window - self._unread_bytes - self._credit
        if self._is_mailbox and more >= CREDIT // 4:
            self._credit += more
            self.connection.write({"op": "credit", "bytes": more})

    def ack(self, message: Message) -> asyncio.Future[Line]:
        if not self._is_dropped(message):
            return self.connection.call({"op": "ack", "stream": message.stream_id, "seq": message.seq})
        refused: asyncio.Future[Line] = self.connection.loop.create_future()
        refused.set_exception(HollowmereError("timeout", "A message of that stream came too late."))
        return refused

    def ack_soon(self, message: Message) -> None:
        """For a message that nobody waits on. One ack then covers all of its stream from this turn of the loop."""
        if not self._unacked:
            self.connection.loop.call_soon(self.write_acks)
        self._unacked[message.stream_id] = message.seq

    def write_acks(self) -> None:
        for stream, seq in self._unacked.items():
            self.connection.write({"op": "ack", "stream": stream, "seq": seq}, report_ack)
        self._unacked.clear()

    def reply(self, message: Message, data: bytes | str, anew: bool = False) -> asyncio.Future[Receipt]:
        if self.connection.ended.is_set():
            refused: asyncio.Future[Receipt] = self.connection.loop.create_future()
            refused.set_exception(Failed("disconnected", "not_delivered", "Its stream ended with the connection."))
            return refused
        request = {"stream": new_label(), "answers": message.stream} if anew else {"stream": message.stream}
        if self._is_mailbox:
            self._answered[request["stream"]] = None
            self._answered.move_to_end(request["stream"])
            if len(self._answered) > MAX_ANSWERED_STREAMS:
                self.connection.write({"op": "close", "stream": self._answered.popitem(last=False)[0]})
        return self._outbox.send({"op": "send", **request}, data)

    def _is_dropped(self, message: Message) -> bool:
        return message.stream_id in self._dropped and message.seq >= self._dropped[message.stream_id][0]


def report_ack(reply: Line) -> None:
    if not reply["ok"] and reply is not DISCONNECTED:
        LOG.warning("An ack failed: %s", reply["hint"])
