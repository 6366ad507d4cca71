import asyncio
import heapq
import math
import time
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from functools import partial

from hollowmere._answers import Answer, Answers
from hollowmere._errors import LOG
from hollowmere._inbox import Inbox
from hollowmere._message import Message
from hollowmere._session import Session

Handler = Callable[[Message], Answer | Awaitable[Answer]]
Running = dict[str, asyncio.Future[Answer]]  # The handlers of one call of `run`, by stream.
Series = tuple[str, str | None] | None
Turn = tuple[float, str, Series]  # A stream, by its first message.

MAX_IN_HAND = 256
# How long handlers that do not wait may keep the event loop.
SLICE_SECONDS = 0.01


class Responder:
    """Runs a handler for each message: those of one stream in turn, and streams side by side. Senders take turns.

    One sender's streams are taken by the arrival of their first message. Those of one series are served as one.
    """

    def __init__(self, inbox: Inbox, answers: Answers) -> None:
        self._inbox = inbox
        self._answers = answers
        # Each sender's lent streams that wait for a handler, in a heap.
        self._turns: OrderedDict[str, list[Turn]] = OrderedDict()
        # For each series of which one stream is among those or has a handler, a heap of its other lent streams.
        self._behind: dict[Series, list[Turn]] = {}
        self._session: Session | None = None
        self._in_hand = 0

    async def run(self, handler: Handler) -> None:
        running: Running = {}
        try:
            while not self._inbox.is_closed:
                self._inbox.news.clear()
                has_more = self._begin_some(handler, running)
                self._inbox.set_starved(self, not has_more and self._in_hand < MAX_IN_HAND)
                await (asyncio.sleep(0) if has_more else self._inbox.news.wait())
        except asyncio.CancelledError:
            if cancelled := self._stop(running):  # Their messages must be back in place before the next reader begins.
                await asyncio.wait(cancelled)
            raise
        finally:
            self._stop(running)
        if self._inbox.error:
            raise self._inbox.error

    def _begin_some(self, handler: Handler, running: Running) -> bool:
        """True if its time ran out first."""
        if self._session is not self._inbox.session:  # A new connection shows its messages anew.
            self._session = self._inbox.session
            self._give_back_turns()
            for waiting in self._behind.values():
                self._give_back_all(waiting)
        self._queue_arrivals()
        until = time.monotonic() + SLICE_SECONDS
        while self._in_hand < MAX_IN_HAND and (turn := self._next_turn()):
            _, stream_id, series = turn
            if message := self._inbox.take_lent(stream_id):
                self._begin(handler, message, series, running)
            else:
                self._give_back(stream_id, series)
            if time.monotonic() > until:
                return True
        return False

    def _queue_arrivals(self) -> None:
        while first := self._inbox.lend_next():
            self._queue(first)

    def _queue(self, first: Message) -> None:
        waiting = self._behind.get(first._series)
        if waiting is None:
            waiting = self._turns.setdefault(first.sender, [])
            if first._series:
                self._behind[first._series] = []
        heapq.heappush(waiting, (first._number, first.stream_id, first._series))

    def _next_turn(self) -> Turn | None:
        sender = next(filter(self._answers.has_room_for, self._turns), None) if self._answers.has_room() else None
        if sender is None:
            return None
        streams = self._turns.pop(sender)
        if len(streams) > 1:
            self._turns[sender] = streams
        return heapq.heappop(streams)

    def _begin(self, handler: Handler, message: Message, series: Series, running: Running) -> None:
        try:
            result = handler(message)
            if isinstance(result, Awaitable):
                running[message.stream_id] = future = asyncio.ensure_future(result)
                future.add_done_callback(partial(self._on_done, message, series, running))
                self._in_hand += 1
                return
            self._answers.give(message, result)
        except BaseException as error:
            leave(message, error)
            if not isinstance(error, Exception | asyncio.CancelledError):
                self._give_back(message.stream_id, series)
                raise
        self._pass_on(message, series)

    def _on_done(self, message: Message, series: Series, running: Running, future: asyncio.Future[Answer]) -> None:
        self._in_hand -= 1
        self._inbox.news.set()
        was_stopped = running.pop(message.stream_id, None) is None
        if was_stopped and future.cancelled() and (message._session.is_mailbox or self._inbox.is_closed):
            message.again = True  # A live message is never shown twice, so there its sender is told of a failure.
            self._give_back(message.stream_id, series, message)
            return
        try:
            self._answers.give(message, future.result())
        except BaseException as error:
            leave(message, error)
        if was_stopped:
            self._give_back(message.stream_id, series)
        else:
            self._pass_on(message, series)

    def _pass_on(self, finished: Message, series: Series) -> None:
        """To the next message of its stream, or of its series."""
        self._queue_arrivals()  # One of them may be the next.
        stream_id = finished.stream_id
        waiting = self._behind[series] if series else []
        if (number := self._inbox.first_number(stream_id)) < math.inf:
            heapq.heappush(waiting, (number, stream_id, series))
        else:
            self._inbox.give_back(stream_id)
        if waiting:
            heapq.heappush(self._turns.setdefault(finished.sender, []), heapq.heappop(waiting))
        elif series:
            del self._behind[series]

    def _give_back(self, stream_id: str, series: Series, unfinished: Message | None = None) -> None:
        """With the rest of its series."""
        self._inbox.give_back(stream_id, unfinished)
        if series:
            self._give_back_all(self._behind.pop(series))

    def _give_back_all(self, waiting: list[Turn]) -> None:
        while waiting:
            self._inbox.give_back(waiting.pop()[1])

    def _stop(self, running: Running) -> list[asyncio.Future[Answer]]:
        self._inbox.set_starved(self, False)
        cancelled = list(running.values())
        running.clear()
        for future in cancelled:
            future.cancel()
        self._give_back_turns()
        return cancelled

    def _give_back_turns(self) -> None:
        while self._turns:
            for _, stream_id, series in self._turns.popitem()[1]:
                self._give_back(stream_id, series)


def leave(message: Message, error: BaseException) -> None:
    LOG.error("A message was not answered, so it and the rest of its stream are not acknowledged", exc_info=error)
    message._session.drop(message.stream_id, message.seq)
