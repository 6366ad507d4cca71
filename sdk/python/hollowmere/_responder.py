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

MAX_IN_HAND = 256
# How long handlers that do not wait may keep the event loop.
SLICE_SECONDS = 0.01


class Responder:
    """Runs a handler for each message: those of one stream in turn, and streams side by side. Senders take turns.

    A mailbox may hold one sender's messages on several streams, of which each continues the last. So there, one
    sender's begin in the order of their arrival. A live sender's next stream begins only when the last is settled.
    """

    def __init__(self, inbox: Inbox, answers: Answers) -> None:
        self._inbox = inbox
        self._answers = answers
        # Each sender's lent streams that have no handler, in a heap by their first message, and those that have one.
        self._turns: OrderedDict[str, list[tuple[float, str]]] = OrderedDict()
        self._busy: dict[str, set[str]] = {}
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
        while first := self._inbox.lend_next():
            self._queue(first)
        until = time.monotonic() + SLICE_SECONDS
        while self._in_hand < MAX_IN_HAND and (stream_id := self._next_turn()) is not None:
            if message := self._inbox.take_lent(stream_id):
                self._begin(handler, message, running)
            else:
                self._inbox.give_back(stream_id)
            if time.monotonic() > until:
                return True
        return False

    def _queue(self, message: Message) -> None:
        turn = (self._inbox.first_number(message.stream_id), message.stream_id)
        heapq.heappush(self._turns.setdefault(message.sender, []), turn)

    def _next_turn(self) -> str | None:
        sender = next(filter(self._may_begin, self._turns), None) if self._answers.has_room() else None
        if sender is None:
            return None
        streams = self._turns.pop(sender)
        if len(streams) > 1:
            self._turns[sender] = streams
        return heapq.heappop(streams)[1]

    def _may_begin(self, sender: str) -> bool:
        if not self._answers.has_room_for(sender):
            return False
        earlier = map(self._inbox.first_number, self._busy.get(sender, ()) if self._inbox.session.is_mailbox else ())
        return self._turns[sender][0][0] < min(earlier, default=math.inf)

    def _begin(self, handler: Handler, message: Message, running: Running) -> None:
        try:
            result = handler(message)
            if isinstance(result, Awaitable):
                running[message.stream_id] = future = asyncio.ensure_future(result)
                future.add_done_callback(partial(self._on_done, message, running))
                self._in_hand += 1
                self._busy.setdefault(message.sender, set()).add(message.stream_id)
                return
            self._answers.give(message, result)
        except BaseException as error:
            leave(message, error)
            if not isinstance(error, Exception | asyncio.CancelledError):
                self._inbox.give_back(message.stream_id)
                raise
        self._pass_on(message)

    def _on_done(self, message: Message, running: Running, future: asyncio.Future[Answer]) -> None:
        self._in_hand -= 1
        self._busy[message.sender].remove(message.stream_id)
        if not self._busy[message.sender]:
            del self._busy[message.sender]
        self._inbox.news.set()
        was_stopped = running.pop(message.stream_id, None) is None
        if was_stopped and future.cancelled() and (message._session.is_mailbox or self._inbox.is_closed):
            message.again = True  # A live message is never shown twice, so there its sender is told of a failure.
            self._inbox.give_back(message.stream_id, message)
            return
        try:
            self._answers.give(message, future.result())
        except BaseException as error:
            leave(message, error)
        if was_stopped:
            self._inbox.give_back(message.stream_id)
        else:
            self._pass_on(message)

    def _pass_on(self, finished: Message) -> None:
        if self._inbox.first_number(finished.stream_id) < math.inf:
            self._queue(finished)
        else:
            self._inbox.give_back(finished.stream_id)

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
            for _, stream_id in self._turns.popitem()[1]:
                self._inbox.give_back(stream_id)


def leave(message: Message, error: BaseException) -> None:
    LOG.error("A message was not answered, so it and the rest of its stream are not acknowledged", exc_info=error)
    message._session.drop(message.stream_id, message.seq)
