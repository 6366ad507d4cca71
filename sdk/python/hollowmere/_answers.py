import asyncio
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from hollowmere._errors import LOG, Failed
from hollowmere._labels import began_here
from hollowmere._letter import MAX_DATA, Receipt, to_bytes, too_large
from hollowmere._message import Message
from hollowmere._session import Session
from hollowmere._tally import Tally

Answer = bytes | str | None

MAX_BYTES = 64 << 20  # Of answers without a receipt. Beyond it no handler begins.
MAX_PARKED_BYTES = 16 << 20
BYTES_PER_ANSWER = 1024
PAUSES_SECONDS = (0, 5, 30, 180, 1_200, 7_200, 86_400)  # After each failed try of the answer to a stored question.
TRIES_BEFORE_PARKING = 4
MAX_AGE_SECONDS = 30 * 86_400  # For as long as a drop keeps mail.
# These say nothing about the asker.
OWN_ERRORS = {"disconnected", "not_ready", "no_capacity"}


@dataclass(slots=True)
class Owed:
    seq: int
    sent_at: float
    size: int
    content: bytes | None  # None once it has a receipt, or if there is no answer.


@dataclass(slots=True, eq=False)
class Backlog:
    """The stored questions of one stream that are handled, and not yet acknowledged."""

    session: Session
    stream: str
    stream_id: str
    asker: str
    owed: deque[Owed] = field(default_factory=deque)
    size: int = 0
    under_way: int = 0
    error: Failed | None = None  # Of the present try.
    failures: int = 0  # In a row.
    timer: asyncio.TimerHandle | None = None


class Answers:
    """Sends what handlers return, and acknowledges their messages: a stored one only once its answer has a receipt.

    No failure proves that an asker has gone, so only age erases a question unanswered. An answer that keeps failing is
    *parked*: it is tried ever more rarely, and no longer counts against the handlers' room.
    """

    def __init__(self, on_room: Callable[[], None]) -> None:
        self._on_room = on_room
        self._held = Tally()
        self._backlogs: dict[str, Backlog] = {}
        self._parked: dict[Backlog, None] = {}  # The oldest first.
        self._parked_bytes = 0

    def has_room(self) -> bool:
        return self._held.total < MAX_BYTES

    def has_room_for(self, asker: str) -> bool:
        return 2 * self._held.of(asker) < MAX_BYTES - self._held.total

    def give(self, message: Message, answer: Answer) -> None:
        content = None if answer is None else to_bytes(answer)
        if content is not None and began_here(message.answers):
            LOG.warning("A handler's result for an answer is not sent, or two bots could answer each other for ever")
            content = None
        if message._session.is_mailbox:
            self._owe(message, content)
            return
        if content is not None:
            size = len(content) + BYTES_PER_ANSWER
            self._held.add(message.sender, size)
            message.reply(content).add_done_callback(partial(self._on_live_outcome, message.sender, size))
        message._session.ack_soon(message.stream_id, message.seq)

    def on_disconnected(self) -> None:
        """The next connection is shown their questions again."""
        for backlog in list(self._backlogs.values()):
            self._forget(backlog)

    def _on_live_outcome(self, asker: str, size: int, receipt: asyncio.Future[Receipt]) -> None:
        self._held.add(asker, -size)
        self._on_room()
        if error := receipt.exception():
            LOG.warning("An answer failed: %s", error)

    def _owe(self, question: Message, content: bytes | None) -> None:
        if content is not None and len(content) > MAX_DATA:
            raise too_large()
        if not question._session.admits(question):
            return
        backlog = self._backlogs.get(question.stream_id)
        if backlog is None:
            backlog = Backlog(question._session, question.stream, question.stream_id, question.sender)
            self._backlogs[question.stream_id] = backlog
        backlog.owed.append(Owed(question.seq, question._sent_at, len(content or b"") + BYTES_PER_ANSWER, content))
        self._count(backlog, backlog.owed[-1].size)
        if not backlog.under_way and not backlog.timer:
            self._try(backlog)
        self._bound_parked()

    def _try(self, backlog: Backlog) -> None:
        """Later answers wait for the end of this try, so that none can pass one that fails."""
        backlog.timer = backlog.error = None
        self._acknowledge(backlog)
        for owed in backlog.owed:
            if owed.content is not None:
                backlog.under_way += 1
                receipt = backlog.session.reply(
                    backlog.stream, backlog.asker, owed.content, is_response=True, anew=backlog.failures > 0
                )
                receipt.add_done_callback(partial(self._on_outcome, backlog, owed))
        if not backlog.owed:
            self._forget(backlog)

    def _on_outcome(self, backlog: Backlog, owed: Owed, receipt: asyncio.Future[Receipt]) -> None:
        error = receipt.exception()
        if self._backlogs.get(backlog.stream_id) is not backlog:
            return
        backlog.under_way -= 1
        if isinstance(error, Failed):
            backlog.error = backlog.error or error
        else:
            owed.content = None
            backlog.failures = 0
            self._acknowledge(backlog)
            self._set_parked(backlog, False)
        if backlog.under_way:
            return
        if backlog.error:
            self._on_failed_try(backlog, backlog.error)
        else:
            self._try(backlog)

    def _on_failed_try(self, backlog: Backlog, error: Failed) -> None:
        pause = PAUSES_SECONDS[min(backlog.failures, len(PAUSES_SECONDS) - 1)]
        backlog.failures += 1
        backlog.timer = asyncio.get_running_loop().call_later(pause, self._try, backlog)
        if backlog.failures == TRIES_BEFORE_PARKING:
            LOG.warning("An answer failed, so its question is kept, and it is tried again: %s", error)
        if backlog.failures >= TRIES_BEFORE_PARKING and error.code not in OWN_ERRORS:
            self._erase_aged(backlog)
        if not backlog.owed:
            self._forget(backlog)
        elif backlog.failures >= TRIES_BEFORE_PARKING or (pause and not self.has_room()):
            self._set_parked(backlog, True)
            self._bound_parked()

    def _erase_aged(self, backlog: Backlog) -> None:
        sent_by = time.monotonic() - MAX_AGE_SECONDS
        if aged := [owed for owed in backlog.owed if owed.sent_at < sent_by and owed.content is not None]:
            LOG.warning("%d questions are erased unanswered, since they are over 30 days old", len(aged))
            for owed in aged:
                owed.content = None
            self._acknowledge(backlog)

    def _acknowledge(self, backlog: Backlog) -> None:
        while backlog.owed and backlog.owed[0].content is None:
            owed = backlog.owed.popleft()
            self._count(backlog, -owed.size)
            backlog.session.ack_soon(backlog.stream_id, owed.seq)

    def _bound_parked(self) -> None:
        while self._parked_bytes > MAX_PARKED_BYTES:
            oldest = next(iter(self._parked))
            LOG.warning("Too many answers have failed, so a stream of questions is left for the next connection")
            oldest.session.drop(oldest.stream_id, oldest.owed[0].seq)
            self._forget(oldest)

    def _set_parked(self, backlog: Backlog, is_parked: bool) -> None:
        if is_parked != (backlog in self._parked):
            size = backlog.size
            self._count(backlog, -size)
            if is_parked:
                self._parked[backlog] = None
            else:
                del self._parked[backlog]
            self._count(backlog, size)

    def _count(self, backlog: Backlog, size: int) -> None:
        backlog.size += size
        if backlog in self._parked:
            self._parked_bytes += size
        else:
            self._held.add(backlog.asker, size)
            if size < 0:
                self._on_room()

    def _forget(self, backlog: Backlog) -> None:
        if backlog.timer:
            backlog.timer.cancel()
        self._count(backlog, -backlog.size)
        self._parked.pop(backlog, None)
        del self._backlogs[backlog.stream_id]
