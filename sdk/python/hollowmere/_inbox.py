import asyncio
import heapq
from collections import deque

from hollowmere._connection import Line
from hollowmere._errors import HollowmereError
from hollowmere._message import Message
from hollowmere._session import Session
from hollowmere._tally import Tally

CREDIT = 4 << 20
# Beyond this a live message is dropped, and its sender is told of a failure. A mailbox's waits at the router.
MAX_UNREAD_BYTES = 64 << 20
# Beside that, for live senders who have little unread.
RESERVE_BYTES = 16 << 20


class Inbox:
    """The messages that the program has not taken. It passes none whose time is up, or whose connection has ended.

    An ack covers all earlier messages of its stream. So while the library has one in hand, for a handler or for a
    request, its stream is *lent*, and nobody else is given the later ones.
    """

    session: Session

    def __init__(self) -> None:
        self.news = asyncio.Event()
        self.is_closed = False
        self.error: HollowmereError | None = None
        self._unread: list[tuple[int, Message]] = []  # A heap, so that a message that is given back regains its place.
        self._lent: dict[str, deque[Message]] = {}
        self._bytes = Tally()
        self._arrivals = 0
        self._credit = 0
        self._starved: set[object] = set()

    def begin(self, session: Session) -> None:
        """Its `open` must be the next request, and gives the first credit."""
        self.session = session
        self._unread.clear()
        for messages in self._lent.values():
            messages.clear()
        self._bytes = Tally()
        self._credit = CREDIT

    def close(self, error: HollowmereError | None) -> None:
        self.is_closed = True
        self.error = self.error or error
        self.news.set()

    def receive(self, event: Line) -> Message:
        self._arrivals += 1
        message = Message(event, self.session, self._arrivals)
        self._credit -= message._size
        return message

    def add(self, message: Message) -> None:
        left = MAX_UNREAD_BYTES - self._bytes.total
        if self.session.is_mailbox or left >= 0 or self._bytes.of(message.sender) < (left + RESERVE_BYTES) // 16:
            self._bytes.add(message.sender, message._size)
            heapq.heappush(self._unread, (message._number, message))
            self.news.set()
        else:
            self.session.drop(message.stream_id, message.seq)

    def take(self) -> Message | None:
        while message := self._next_not_lent():
            if self._release(message):
                return message
        return None

    def lend(self, stream_id: str) -> bool:
        if stream_id in self._lent:
            return False
        self._lent[stream_id] = deque()
        return True

    def lend_next(self) -> Message | None:
        """Lends the stream of the next message, which is also the first that `take_lent` gives."""
        if message := self._next_not_lent():
            self._lent[message.stream_id] = deque([message])
        return message

    def has_lent(self, stream_id: str) -> bool:
        return bool(self._lent[stream_id])

    def take_lent(self, stream_id: str) -> Message | None:
        messages = self._lent[stream_id]
        while messages:
            if self._release(message := messages.popleft()):
                return message
        return None

    def give_back(self, stream_id: str, unfinished: Message | None = None) -> None:
        messages = self._lent.pop(stream_id)
        if unfinished and unfinished._session is self.session:
            self._bytes.add(unfinished.sender, unfinished._size)
            messages.append(unfinished)
        for message in messages:
            heapq.heappush(self._unread, (message._number, message))
            self.news.set()

    def set_starved(self, reader: object, is_starved: bool) -> None:
        """What a reader waits for may be behind mail that nobody can take yet, so a mailbox is read further ahead."""
        if is_starved:
            self._starved.add(reader)
            self.give_credit()
        else:
            self._starved.discard(reader)

    def give_credit(self) -> None:
        room = (MAX_UNREAD_BYTES if self._starved else CREDIT) - self._bytes.total
        more = min(room, CREDIT) - self._credit
        if self.session.is_mailbox and more >= CREDIT // 4:
            self._credit += more
            self.session.connection.write({"op": "credit", "bytes": more})

    def _next_not_lent(self) -> Message | None:
        while self._unread:
            _, message = heapq.heappop(self._unread)
            if message.stream_id not in self._lent:
                return message
            self._lent[message.stream_id].append(message)
        return None

    def _release(self, message: Message) -> bool:
        self._bytes.add(message.sender, -message._size)
        self.give_credit()
        return self.session.admits(message)
