import asyncio
import math
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable

from hollowmere._errors import LOG, Failed
from hollowmere._message import Message
from hollowmere._outbox import Receipt

Answer = bytes | str | None
Handler = Callable[[Message], Answer | Awaitable[Answer]]

MAX_IN_HAND = 256
PAUSES_SECONDS = (0, 0, 5, 30)  # Before each try of an answer to stored mail.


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
                LOG.exception("A message was not answered, so it and the rest of its stream are not acknowledged")
                message._inbox.drop(message)
            self._room.release()
        del self._turns[stream]

    async def _answer(self, message: Message) -> None:
        result = self._handler(message)
        answer = await result if isinstance(result, Awaitable) else result
        if answer is not None and message.deadline == math.inf:
            await insist(message, answer)
        elif answer is not None:
            message.reply(answer).add_done_callback(report)
        message._inbox.ack_soon(message)


async def insist(question: Message, answer: bytes | str) -> None:
    """A stored question is kept until its answer has a receipt, or its asker cannot be found."""
    for tries, pause in enumerate(PAUSES_SECONDS, 1):
        await asyncio.sleep(pause)
        try:
            await question._inbox.reply(question, answer, anew=tries > 1)
            return
        except Failed as failed:
            if failed.code == "not_found":
                LOG.warning("An answer failed: %s", failed)
                return
            if tries == len(PAUSES_SECONDS) or failed.code in ("disconnected", "too_large"):
                raise


def report(receipt: asyncio.Future[Receipt]) -> None:
    if error := receipt.exception():
        LOG.warning("An answer failed: %s", error)
