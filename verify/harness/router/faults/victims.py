"""Chooses routers for a fault, and brings them back. A fault takes only routers that have no other."""

from asyncio import sleep
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path

from common.history import now, span
from common.routers import reserve
from common.settings import args, evil, rng
from common.tasks import spawn, until
from router.hosts import may_lose_its_disk
from router.messages import single
from router.state import Router, opened, reached, run, true_ms


def idle(some: Iterable[Router]) -> list[Router]:
    return [r for r in some if not r.busy and r.process]


def pick(some: list[Router], count: int = 1) -> list[Router]:
    return evil.sample(some := idle(some), min(count, len(some)))


def ips(some: Iterable[Router]) -> str:
    return "{" + ",".join(f"44.{r.n + 1}.0.0/16" for r in some) + "}"


async def come_back(some: list[Router]) -> None:
    since = now()
    for router in some:
        router.start()
    for dest in (f"{name}{r.n}" for r in some for name in ("plain", "box")):
        run.reached[dest] = 0
    await until(lambda: all(reached(r, since) for r in some if r in run.ends), 75)


async def bounce(
    some: list[Router],
    gap: float = 0,
    each: Callable[[Router], object] | None = None,
    meanwhile: Callable[[], Awaitable[None]] | None = None,
) -> None:
    with reserve(some):
        for router in some:
            router.kill()
        for router in some:
            if each:
                each(router)
        if meanwhile:
            await meanwhile()
        await sleep(gap)
        await come_back(some)


def replace_disk(router: Router, source: Path, tag: str) -> None:
    if not may_lose_its_disk(router):
        return
    with span("amnesia", router):
        router.replace_disk(source if source.exists() else None)
    router.tags.add(tag)
    router.wants_reader = True


def erase(router: Router) -> None:
    replace_disk(router, args.out / f"keys{router.n}", "empty")


async def ask_often(seconds: int = 12) -> None:
    """When a fault ends, every sender looks up and writes to some address four times a second."""
    for _ in range(4 * seconds):
        for conn in opened("src"):
            conn.look_up(rng.choice(run.dests), true_ms())
            if rng.random() < 0.5:
                spawn(single(conn, rng.choice(run.dests), 0, "probe"))
        await sleep(0.25)
