import asyncio
import heapq
import math
from collections import deque

from hollowmere._connection import Line
from hollowmere._errors import HollowmereError
from hollowmere._labels import question_of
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

    An ack covers all earlier messages of its stream. So every message passes through its stream's queue, which only
    `_take_first` empties. While the library has one in hand, for a handler or for a request, its stream is *lent*, and
    nobody else is given the later ones.
    """

    session: Session

    def __init__(self) -> None:
        self.news = asyncio.Event()
        self.is_closed = False
        self.error: HollowmereError | None = None
        self._streams: dict[str, deque[Message]] = {}  # None is empty.
        self._lent: set[str] = set()
        self._firsts: list[tuple[int, str]] = []  # A heap of the others, by their first message. It has stale entries.
        self._answering: dict[str, dict[str, None]] = {}  # Those that answer each keyed question, the oldest first.
        self._bytes = Tally()
        self._arrivals = 0
        self._credit = 0
        self._starved: set[object] = set()

    def begin(self, session: Session) -> None:
        """Its `open` must be the next request, and gives the first credit."""
        self.session = session
        self._streams.clear()
        self._firsts.clear()
        self._answering.clear()
        self._bytes = Tally()
        self._credit = CREDIT
        self.news.set()

    def close(self, error: HollowmereError | None) -> None:
        self.is_closed = True
        self.error = self.error or error
        self.news.set()

    def receive(self, event: Line) -> Message:
        self._arrivals += 1
        message = Message(event, self.session, self._arrivals)
        self._credit -= message._size
        return message

    def add(self, message: Message, is_awaited: bool) -> None:
        left = MAX_UNREAD_BYTES - self._bytes.total
        has_room = left >= 0 or self._bytes.of(message.sender) < (left + RESERVE_BYTES) // 16
        if has_room or is_awaited or self.session.is_mailbox:
            queue = self._make_room_for(message)
            queue.append(message)
            if len(queue) == 1:
                self._offer(message.stream_id)
        else:
            self.session.drop(message.stream_id, message.seq)

    def take(self) -> Message | None:
        """For the program, which acknowledges it itself."""
        while (stream_id := self._next_stream()) is not None:
            message = self._take_first(stream_id)
            self._offer(stream_id)
            if message:
                self.session.hold(message)
                return message
        return None

    def lend_next(self) -> Message | None:
        """Lends the stream of the next message, which is also the first that `take_lent` gives."""
        if (stream_id := self._next_stream()) is None:
            return None
        self._lent.add(stream_id)
        return self._streams[stream_id][0]

    def lend_first(self, stream_id: str) -> Message | None:
        """Takes the stream's first message, and lends the stream, unless it is lent already."""
        message = None if stream_id in self._lent else self._take_first(stream_id)
        if message:
            self._lent.add(stream_id)
        return message

    def streams_answering(self, question: str) -> list[str]:
        return list(self._answering.get(question, ()))

    def first_number(self, stream_id: str) -> float:
        """The place of the stream's first unread message in the order of arrival. Infinite if it has none."""
        return self._streams[stream_id][0]._number if stream_id in self._streams else math.inf

    def take_lent(self, stream_id: str) -> Message | None:
        assert stream_id in self._lent
        return self._take_first(stream_id)

    def give_back(self, stream_id: str, unfinished: Message | None = None) -> None:
        self._lent.remove(stream_id)
        if unfinished and unfinished._session is self.session:
            self._make_room_for(unfinished).appendleft(unfinished)
        self._offer(stream_id)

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

    def _make_room_for(self, message: Message) -> deque[Message]:
        self._bytes.add(message.sender, message._size)
        if message.stream_id not in self._streams:
            self._streams[message.stream_id] = deque()
            if question := question_of(message._label):
                self._answering.setdefault(question, {})[message.stream_id] = None
        return self._streams[message.stream_id]

    def _offer(self, stream_id: str) -> None:
        if stream_id in self._lent or stream_id not in self._streams:
            return
        heapq.heappush(self._firsts, (self._streams[stream_id][0]._number, stream_id))
        if len(self._firsts) > 2 * len(self._streams):
            self._firsts = sorted(set(filter(self._is_current, self._firsts)))
        self.news.set()

    def _is_current(self, first: tuple[int, str]) -> bool:
        number, stream_id = first
        return stream_id not in self._lent and self.first_number(stream_id) == number

    def _next_stream(self) -> str | None:
        while self._firsts:
            if self._is_current(first := heapq.heappop(self._firsts)):
                return first[1]
        return None

    def _take_first(self, stream_id: str) -> Message | None:
        while queue := self._streams.get(stream_id):
            message = queue.popleft()
            if not queue:
                self._forget_stream_of(message)
            self._bytes.add(message.sender, -message._size)
            self.give_credit()
            if self.session.admits(message):
                return message
        return None

    def _forget_stream_of(self, last: Message) -> None:
        del self._streams[last.stream_id]
        if (question := question_of(last._label)) and question in self._answering:
            self._answering[question].pop(last.stream_id, None)
            if not self._answering[question]:
                del self._answering[question]
