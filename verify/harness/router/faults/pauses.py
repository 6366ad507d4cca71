"""Pauses, suspends and wrong clocks."""

import asyncio
from asyncio import sleep
from collections.abc import Callable
from typing import Any

from common.history import ids, span
from common.knobs import FREEZE, MONOTONIC, WALL
from common.network import firewall
from common.routers import reserve
from common.settings import args, evil
from common.tasks import spawn, until
from router.faults.victims import ask_often, idle, ips, pick
from router.nemeses import nemesis
from router.state import Conn, Router, routers, run


async def pause(some: list[Router], seconds: Callable[[], float], **how: Any) -> None:
    with reserve(some):
        await asyncio.gather(*(r.freeze(seconds(), **how) for r in some))


@nemesis
async def pause_short() -> None:
    await pause(pick(run.relays + run.ends, 3), lambda: evil.uniform(0.5, 12))


@nemesis
async def pause_long() -> None:
    await pause(pick(run.ends) + pick(run.relays), lambda: evil.uniform(44, 80))


@nemesis
async def freeze() -> None:
    await pause(pick(run.ends, 2), lambda: evil.uniform(62, 66))
    await sleep(8)


@nemesis
async def suspend() -> None:
    await pause(pick(run.ends, 2), lambda: evil.choice([5, 30, 64]), suspend=True)
    await sleep(15)


@nemesis
async def pause_all() -> None:
    seconds = evil.choice([20, 50, 70])
    await pause(idle(routers), lambda: seconds)
    await sleep(20)


@nemesis
async def suspend_all() -> None:
    seconds = evil.choice([20, 50, 70])
    await pause(idle(routers), lambda: seconds, suspend=True)
    await sleep(20)


@nemesis
async def pause_floodfills() -> None:
    await pause(idle(r for r in routers if r.floodfill), lambda: 95)
    await ask_often()


@nemesis
async def pause_relays() -> None:
    seconds = evil.choice([40, 95])
    await pause(idle(run.relays), lambda: seconds)
    await ask_often()


def step(router: Router, seconds: float) -> None:
    with span("clock", router):
        router.knobs[WALL] = run.epoch + int(seconds * 1e9)


@nemesis
async def clock_step() -> None:
    """At most three clocks are wrong at once, so most are right."""
    wrong = [r for r in routers if r.knobs[WALL] != run.epoch]
    if len(wrong) >= 3:
        step(evil.choice(wrong), 0)
    step(evil.choice(evil.choice([run.ends, routers])), evil.choice([2, 5, 40, 3600, 90_000]) * evil.choice([1, -1]))
    await sleep(evil.uniform(0, 12))


@nemesis
async def long_sleep() -> None:
    """The whole network is frozen or suspended for 11 minutes to 3 days. Its clocks are moved on, to save the wait."""
    skip, frozen = evil.choice([660, 7200, 260_000]) * 10**9, evil.random() < 0.5
    with span("all-clocks"):
        sleeping = spawn(pause(idle(routers), lambda: 3))
        await sleep(1)
        for router in routers:
            router.knobs[WALL] += skip
            router.knobs[MONOTONIC] += skip * frozen
        run.epoch += skip
        await sleeping
    await sleep(65)


@nemesis
async def all_clocks() -> None:
    with span("all-clocks"):
        for seconds in evil.choice([40, 3600, 90_000]) * evil.choice([1, -1]), 0:
            for router in routers:
                step(router, seconds)
            await sleep(60 if seconds else 0)


@nemesis
async def freeze_at_write() -> None:
    """A SIGSTOP that lands between the router's last look at the clock and its write."""
    with reserve(pick(run.ends)) as some:
        for end in some:
            end.knobs[FREEZE] = 1
            # The router runs on until its next write, so the pause begins only then.
            stopped = await until(end.stopped, 20, 0.02)
            with span("pause", end):
                if stopped:
                    await sleep(63)
                end.knobs[FREEZE] = 0
                end.resume()


@nemesis
async def suspend_stalled() -> None:
    """The application stops reading, its router's queue fills, and then the machine sleeps."""
    with reserve(pick(run.ends)) as some:
        for end in some:
            with span("stall", end):
                end.mood = "stall"
                async with Conn(run.prober, "bulk") as conn:
                    label = f"b{next(ids)}"
                    for i in range(8 if await conn.begin(publish=False) else 0):
                        spawn(conn.send(label, f"plain{end.n}", f"{label}/{i}", 100_000, "bulk"))
                    await sleep(8)
                    sleeping = spawn(end.freeze(64, suspend=True))
                    await sleep(62)
                end.mood = None
                await sleeping


@nemesis
async def suspend_offline() -> None:
    """Two laptops lose their network, sleep for 30 s and for 64 s, and wake without it."""
    with (
        reserve(pick(run.ends, 2)) as some,
        span("cut", *some),
        firewall(f"ip saddr {ips(some)}", f"ip daddr {ips(some)}"),
    ):
        await sleep(3)
        await asyncio.gather(sleep(90), *(r.freeze(seconds, suspend=True) for r, seconds in zip(some, (30, 64))))


@nemesis
async def suspend_twice() -> None:
    """A laptop wakes without a network, takes messages, sleeps again, and wakes with one."""
    with (
        reserve(pick(run.ends)) as some,
        span("cut", *some),
        firewall(f"ip saddr {ips(some)}", f"ip daddr {ips(some)}"),
    ):
        for end in some:
            await end.freeze(2, suspend=True)
            await ask_often(5)
            await end.freeze(64, suspend=True)
    await sleep(20)


@nemesis
async def pause_vm() -> None:
    """A virtual machine is paused, so both of its clocks stand still, and nothing sets them afterwards."""
    with span("stopped-clocks", *(some := pick(run.ends))):
        await pause(some, lambda: 64, suspend=True, wall_too=True)
    await ask_often()
    await sleep(args.seconds)
