"""The faults by name. Each is one round, and rounds are repeated for --seconds."""

import itertools
from asyncio import sleep
from collections.abc import Awaitable, Callable
from typing import TypeVar

from common.history import note, now
from common.settings import evil

Nemesis = TypeVar("Nemesis", bound=Callable[[], Awaitable[None]])
NEMESES: dict[str, Callable[[], Awaitable[None]]] = {}


def nemesis(fault: Nemesis) -> Nemesis:
    NEMESES[fault.__name__.replace("_", "-")] = fault
    return fault


@nemesis
async def none() -> None:
    await sleep(5)


async def torment(names: list[str], end: float) -> None:
    for turn, name in enumerate(itertools.cycle(names)):
        if turn >= len(names) and now() >= end:
            return
        note("nemesis", name=name)
        await NEMESES[name]()
        await sleep(evil.uniform(1, 6))
