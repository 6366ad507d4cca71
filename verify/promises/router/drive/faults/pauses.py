"""Pauses, suspends and wrong clocks."""

import asyncio
import signal
from asyncio import sleep

from drive.faults.victims import ask_often, claim, free, ips, pick
from drive.network import firewall
from drive.routers import Conn
from drive.state import FREEZE, MONOTONIC, WALL, args, evil, ids, routers, run, span, spawn, until


async def pause(some, seconds, **how):
    with claim(some):
        await asyncio.gather(*(r.pause(seconds(), **how) for r in some))


async def pause_short():
    await pause(pick(run.relays + run.ends, 3), lambda: evil.uniform(0.5, 12))


async def pause_long():
    await pause(pick(run.ends) + pick(run.relays), lambda: evil.uniform(44, 80))


async def freeze():
    await pause(pick(run.ends, 2), lambda: evil.uniform(62, 66))
    await sleep(8)


async def suspend():
    await pause(pick(run.ends, 2), lambda: evil.choice([5, 30, 64]), suspend=True)
    await sleep(15)


async def pause_all():
    await pause(free(routers), lambda s=evil.choice([20, 50, 70]): s)
    await sleep(20)


async def suspend_all():
    await pause(free(routers), lambda s=evil.choice([20, 50, 70]): s, suspend=True)
    await sleep(20)


async def pause_floodfills():
    await pause(free(r for r in routers if r.floodfill), lambda: 95)
    await ask_often()


async def pause_relays():
    await pause(free(run.relays), lambda s=evil.choice([40, 95]): s)
    await ask_often()


def step(router, seconds):
    with span("clock", router):
        router.knobs[WALL] = run.epoch + int(seconds * 1e9)


async def clock_step():
    """At most three clocks are wrong at once, so most are right."""
    wrong = [r for r in routers if r.knobs[WALL] != run.epoch]
    if len(wrong) >= 3:
        step(evil.choice(wrong), 0)
    step(evil.choice(evil.choice([run.ends, routers])), evil.choice([2, 5, 40, 3600, 90_000]) * evil.choice([1, -1]))
    await sleep(evil.uniform(0, 12))


async def long_sleep():
    """The whole network is frozen or suspended for 11 minutes to 3 days. Its clocks are moved on, to save the wait."""
    skip, frozen = evil.choice([660, 7200, 260_000]) * 10**9, evil.random() < 0.5
    with span("all-clocks"):
        sleeping = spawn(pause(free(routers), lambda: 3))
        await sleep(1)
        for router in routers:
            router.knobs[WALL] += skip
            router.knobs[MONOTONIC] += skip * frozen
        run.epoch += skip
        await sleeping
    await sleep(65)


async def all_clocks():
    with span("all-clocks"):
        for seconds in evil.choice([40, 3600, 90_000]) * evil.choice([1, -1]), 0:
            for router in routers:
                step(router, seconds)
            await sleep(60 if seconds else 0)


async def freeze_at_write():
    """A SIGSTOP that lands between the router's last look at the clock and its write."""
    with claim(pick(run.ends)) as some:
        for end in some:
            end.knobs[FREEZE] = 1
            # The router runs on until its next write, so the pause begins only then.
            stopped = await until(end.stopped, 20, 0.02)
            with span("pause", end):
                if stopped:
                    await sleep(63)
                end.knobs[FREEZE] = 0
                end.process.send_signal(signal.SIGCONT)


async def suspend_stalled():
    """The application stops reading, its router's queue fills, and then the machine sleeps."""
    with claim(pick(run.ends)) as some:
        for end in some:
            with span("stall", end):
                end.mood = "stall"
                async with Conn(run.prober, "bulk") as conn:
                    label = f"b{next(ids)}"
                    for i in range(8 if await conn.begin(publish=False) else 0):
                        spawn(conn.send(label, f"plain{end.n}", f"{label}/{i}", 100_000, "bulk"))
                    await sleep(8)
                    sleeping = spawn(end.pause(64, suspend=True))
                    await sleep(62)
                end.mood = None
                await sleeping


async def suspend_offline():
    """Two laptops lose their network, sleep for 30 s and for 64 s, and wake without it."""
    with claim(pick(run.ends, 2)) as some, span("cut", *some), firewall(
        f"ip saddr {ips(some)}", f"ip daddr {ips(some)}"
    ):
        await sleep(3)
        await asyncio.gather(sleep(90), *(r.pause(seconds, suspend=True) for r, seconds in zip(some, (30, 64))))


async def suspend_twice():
    """A laptop wakes without a network, takes messages, sleeps again, and wakes with one."""
    with claim(pick(run.ends)) as some, span("cut", *some), firewall(f"ip saddr {ips(some)}", f"ip daddr {ips(some)}"):
        for end in some:
            await end.pause(2, suspend=True)
            await ask_often(5)
            await end.pause(64, suspend=True)
    await sleep(20)


async def pause_vm():
    """A virtual machine is paused, so both of its clocks stand still, and nothing sets them afterwards."""
    with span("stopped-clocks", *(some := pick(run.ends))):
        await pause(some, lambda: 64, suspend=True, wall_too=True)
    await ask_often()
    await sleep(args.seconds)
