import asyncio
import math
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable

from hollowmere._errors import LOG
from hollowmere._message import Message
from hollowmere._outbox import Receipt

Answer = bytes | str | None
Handler = Callable[[Message], Answer | Awaitable[Answer]]

MAX_IN_HAND = 256


class Responder:
    """Runs a handler for each message: those of one stream in turn, and different streams side by side."""

    def __init__(self, handler: Handler) -> None:
        self._handler = handler
        self._room = asyncio.Semaphore(MAX_IN_HAND)
        self._turns: dict[tuple[object, str], deque[Message]] = {}

    async def run(self, messages: AsyncIterator[Message]) -> None:
        tasks: set[asyncio.Task[None]] = set()
        try:
            async for message in messages:
                await self._room.acquire()
                stream = (message._inbox, message.stream_id)
                if stream not in self._turns:
                    self._turns[stream] = deque()
                    task = asyncio.create_task(self._serve(stream))
                    tasks.add(task)
                    task.add_done_callback(tasks.discard)
                self._turns[stream].append(message)
        finally:
            for task in tasks:
                task.cancel()

    async def _serve(self, stream: tuple[object, str]) -> None:
        waiting = self._turns[stream]
        while waiting:
            message = waiting.popleft()
            try:
                if message._inbox.admits(message):
                    await self._answer(message)
            except Exception:
                LOG.exception("A handler failed, so its message and the rest of that stream are not acknowledged")
                message._inbox.drop(message)
            self._room.release()
        del self._turns[stream]

    async def _answer(self, message: Message) -> None:
        result = self._handler(message)
        answer = await result if isinstance(result, Awaitable) else result
        if answer is not None:
            receipt = message.reply(answer)
            receipt.add_done_callback(report)
            if message.deadline == math.inf:  # A crash must leave the question in its mailbox.
                await asyncio.wait([receipt])
        message._inbox.ack_soon(message)


def report(receipt: asyncio.Future[Receipt]) -> None:
    if error := receipt.exception():
        LOG.warning("An answer failed: %s", error)
