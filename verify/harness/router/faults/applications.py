"""Applications that are slow, greedy or many."""

import asyncio
import contextlib
import json
import os
from asyncio import sleep
from collections.abc import Awaitable, Callable
from typing import cast

from common.application import address, applications
from common.connection import b64
from common.history import ids, span
from common.processes import busy_loop
from common.routers import reserve
from common.settings import args, evil, rng
from common.tasks import spawn, until, within
from router.faults.victims import pick
from router.messages import single
from router.nemeses import nemesis
from router.record import home
from router.state import Conn, Router, opened, run
from router.visits import visit


@nemesis
async def slow_reader() -> None:
    async def sulk(router: Router, mood: str) -> None:
        with span(mood, router):
            router.mood = mood
            await sleep(evil.choice([20, 50, 70]))
            router.mood = None

    with reserve(pick(run.ends[1:], 2)) as some:
        await asyncio.gather(*map(sulk, some, ("stall", "mute")))


@nemesis
async def app_crash() -> None:
    for end in pick(run.ends[1:]):
        with span("crash", end):
            for conn in [c for c in applications if home(c.dest) == end.n]:
                if evil.random() < 0.6:
                    conn.abort()
            if end.sam and evil.random() < 0.6:
                end.sam.close()
    await sleep(15)


@nemesis
async def slow_visitor() -> None:
    await asyncio.gather(*(visit(run.ends[0], 0, size, 0, stall=70) for size in (600_000, 600_000, 7_000_000)))


@nemesis
async def hog() -> None:
    """Beside the ordinary applications of one router, some never read, and write requests without end."""

    async def deaf(request: Callable[[int], bytes]) -> None:
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_unix_connection(run.ends[0].dir / "api.sock")
            cast(asyncio.Transport, writer.transport).pause_reading()
            writer.write(b'{"id":0,"op":"open","publish":false}\n')
            try:
                for n in range(2000):
                    writer.write(request(n))
                    await writer.drain()
                    await sleep(0.01)
                await sleep(60)
            finally:
                writer.transport.abort()

    data = b64(bytes(1_000_000))

    def big(n: int) -> bytes:
        return (
            json.dumps(
                {"id": n, "op": "send", "stream": n // 9, "to": address[f"src{run.prober.n}"], "data": data}
            ).encode()
            + b"\n"
        )

    with span("hog", run.ends[0]):
        await within(60, asyncio.gather(*map(deaf, [lambda n: b'{"id":1,"op":"status"}\n' * 200] * 4 + [big] * 2)))


async def crowd_member(router: Router, dest: str, work: Callable[[Conn], Awaitable[None]]) -> None:
    while True:
        async with Conn(router, name := f"{dest}.{next(ids)}@{router.n}") as conn:
            conn.on_event = conn.acknowledge
            if await conn.begin():
                address[name] = conn.me
                await work(conn)
        await sleep(1)


@nemesis
async def surge() -> None:
    """Ten new destinations on each router send 32 KiB messages to each other, as fast as four streams can."""

    async def flow(conn: Conn) -> None:
        while conn.open:
            await sleep(0.2)
            if others := [c.dest for c in opened("surge") if c.router != conn.router]:
                await single(conn, rng.choice(others), 32_768)

    async def work(conn: Conn) -> None:
        await asyncio.gather(*(flow(conn) for _ in range(4)))

    with span("surge"):
        await within(
            args.seconds, asyncio.gather(*(crowd_member(r, "surge", work) for r in run.ends for _ in range(10)))
        )


@nemesis
async def starve() -> None:
    """Busy loops share the routers' --cores."""
    hogs = [busy_loop(core, args.seconds) for core in sorted(os.sched_getaffinity(0))[-(args.cores or 1) :] * 5]
    with span("surge"):
        await until(lambda: all(hog.poll() is not None for hog in hogs), args.seconds + 10)


@nemesis
async def crowd() -> None:
    """250 new streams a second to one mailbox."""

    async def work(conn: Conn) -> None:
        while conn.open:
            spawn(single(conn, f"box{run.ends[0].n}", 200))
            await sleep(rng.expovariate(250 / 5 / (len(run.ends) - 1)))

    with span("surge"):
        await within(40, asyncio.gather(*(crowd_member(r, "crowd", work) for r in run.ends[1:] for _ in range(5))))
