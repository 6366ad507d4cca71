"""Background work, and ways to wait."""

import asyncio
import time
from asyncio import sleep
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

from common.history import note, note_error, now

T = TypeVar("T")
LONG_SUSPEND_S = 30  # A shorter one must fail nothing.
tasks: set[asyncio.Future[Any]] = set()


def spawn(work: Awaitable[T]) -> asyncio.Future[T]:
    def finished(task: asyncio.Future[T]) -> None:
        tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            note_error("a task", error)

    tasks.add(task := asyncio.ensure_future(work))
    task.add_done_callback(finished)
    return task


async def until(condition: Callable[[], T], limit: float, step: float = 0.25) -> T:
    end = now() + limit
    while not condition() and now() < end:
        await sleep(step)
    return condition()


async def within(limit: float, work: Awaitable[Any], otherwise: Any = None) -> Any:
    try:
        return await asyncio.wait_for(work, limit)
    except asyncio.TimeoutError:
        return otherwise


async def watch_self() -> None:
    """Notes when this process was too busy to read its sockets, so that no router is blamed for that.

    Also notes a suspend of the whole machine, which only the wall clock shows."""
    while True:
        since, wall = now(), time.time()
        await sleep(0.05)
        if time.time() - wall - (now() - since) >= LONG_SUSPEND_S:
            note("suspend")
        if now() - since > 0.25:
            note("span", what="checker-stalled", router=None, since=since)
