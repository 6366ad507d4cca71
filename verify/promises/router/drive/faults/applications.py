"""Applications that are slow, greedy or many."""

import asyncio
import contextlib
import json
import os
import subprocess
import sys
from asyncio import sleep

from drive.faults.victims import claim, pick
from drive.messages import single
from drive.routers import Conn
from drive.state import address, args, b64, evil, ids, rng, run, span, spawn, until, within
from drive.visits import visit


async def slow_reader():
    async def sulk(router, mood):
        with span(mood, router):
            router.mood = mood
            await sleep(evil.choice([20, 50, 70]))
            router.mood = None

    with claim(pick(run.ends[1:], 2)) as some:
        await asyncio.gather(*map(sulk, some, ("stall", "mute")))


async def app_crash():
    for end in pick(run.ends[1:]):
        with span("crash", end):
            for conn in list(end.conns):
                evil.random() < 0.6 and conn.abort()
            if end.sam and evil.random() < 0.6:
                end.sam.close()
    await sleep(15)


async def slow_visitor():
    await asyncio.gather(*(visit(run.ends[0], 0, size, 0, stall=70) for size in (600_000, 600_000, 7_000_000)))


async def hog():
    """Beside the ordinary applications of one router, some never read, and write requests without end."""

    async def deaf(request):
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_unix_connection(run.ends[0].dir / "api.sock")
            writer.transport.pause_reading()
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

    def big(n):
        return (
            json.dumps(
                {"id": n, "op": "send", "stream": n // 9, "to": address[f"src{run.prober.n}"], "data": data}
            ).encode()
            + b"\n"
        )

    with span("hog", run.ends[0]):
        await within(60, asyncio.gather(*map(deaf, [lambda n: b'{"id":1,"op":"status"}\n' * 200] * 4 + [big] * 2)))


async def crowd_member(router, dest, work):
    def hear(event):
        if event["event"] == "message":
            conn.call("ack", {"msg": event["msg"]}, stream=event["stream"], seq=event["seq"])

    while True:
        async with Conn(router, name := f"{dest}.{next(ids)}@{router.n}", hear) as conn:
            if await conn.begin():
                address[name] = conn.me
                await work(conn)
        await sleep(1)


async def surge():
    """Ten new destinations on each router send 32 KiB messages to each other, as fast as four streams can."""

    async def flow(conn):
        while conn.open:
            await sleep(0.2)
            if others := [c.dest for c in run.conns if c.me and c.dest.startswith("surge") and c.router != conn.router]:
                await single(conn, rng.choice(others), 32_768)

    async def work(conn):
        await asyncio.gather(*(flow(conn) for _ in range(4)))

    with span("surge"):
        await within(
            args.seconds, asyncio.gather(*(crowd_member(r, "surge", work) for r in run.ends for _ in range(10)))
        )


async def starve():
    """Busy loops share the routers' --cores."""
    loop = f"import time\nend = time.time() + {args.seconds}\nwhile time.time() < end: pass"
    hogs = [
        subprocess.Popen(["taskset", "-c", str(core), sys.executable, "-c", loop])
        for core in sorted(os.sched_getaffinity(0))[-(args.cores or 1) :] * 5
    ]
    with span("surge"):
        await until(lambda: all(hog.poll() is not None for hog in hogs), args.seconds + 10)


async def crowd():
    """250 new streams a second to one mailbox."""

    async def work(conn):
        while conn.open:
            spawn(single(conn, f"box{run.ends[0].n}", 200))
            await sleep(rng.expovariate(250 / 5 / (len(run.ends) - 1)))

    with span("surge"):
        await within(40, asyncio.gather(*(crowd_member(r, "crowd", work) for r in run.ends[1:] for _ in range(5))))
