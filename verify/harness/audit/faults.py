"""Faults. Each is over, and undone, when its coroutine returns."""

import asyncio
import contextlib
import os
import socket
from asyncio import sleep
from pathlib import Path
from typing import Any

from audit.apps import Router
from audit.world import World
from common.application import ask
from common.history import fact, note, now, span
from common.network import between_ports, firewall, isolated
from common.processes import busy_loop
from common.routers import reserve
from common.settings import draws
from common.tasks import within


async def restart(world: World, router: Router, down_s: float, disk: str) -> None:
    await router.stop()
    await sleep(down_s)
    await router.come_back(disk)
    if router.hosts:
        await world.traffic.probe(router)


async def wipe_and_rejoin(world: World, relay: Router) -> None:
    """A relay has no destination to probe, so its own `status` says when it is back."""
    await restart(world, relay, 0, "empty")
    started, ready = now(), False
    while not ready and now() < started + 50:
        await sleep(0.5)
        ready = (await within(70, ask(relay, "status"), {})).get("ready", False)
    note("rejoined", router=relay.n, since=started, ready=ready)


async def cut(routers: list[Router], seconds: float, **how: Any) -> None:
    if isolated():
        with span("cut", *routers, **how), firewall(*between_ports((router.port for router in routers), **how)):
            await sleep(seconds)


def jump_a_clock(world: World) -> None:
    if world.movable_clocks:
        router = world.random.choice(world.movable_clocks)
        router.set_clock(world.random.choice([0, 0, 5, -5, 40, -40, 3600, -3600, 90_000, -90_000]))


async def garbage(world: World, router: Router, packets: int = 4000) -> None:
    """Random packets, most of them starting like real ones. None may be answered."""
    random = draws(f"garbage {router.n}")
    with socket.socket(type=socket.SOCK_DGRAM) as udp:
        udp.setblocking(False)
        for count in range(packets):
            size = random.choice([0, 1, 25, 58, 89, 1352, random.randrange(1500), random.randrange(9000)])
            first = random.randint(0x11, 0x17) if count % 4 else random.randrange(256)
            udp.sendto((bytes([first]) + random.randbytes(size))[:size], ("127.0.0.1", router.port))
            if count % 20 == 0:
                await sleep(0.01)
        await sleep(1)
        fact("garbage-answered", f"answers of router {router.n}", _count_answers(udp), 0)


async def ask_for_backups(world: World, router: Router) -> None:
    """Well-formed packets of the backup protocol, from a port that left no backup. None may be answered."""
    packets = [b"\x18" + bytes(24), b"\x19" + bytes(24), b"\x1a" + world.random.randbytes(1001)]
    packets.append(b"\x19" + os.urandom(8) + bytes(16) + os.urandom(20 * 4))  # Tags that name no signer.
    with socket.socket(type=socket.SOCK_DGRAM) as udp:
        udp.setblocking(False)
        for packet in packets:
            udp.sendto(packet, ("127.0.0.1", router.port))
        await sleep(2)
        fact("garbage-answered", f"answers of router {router.n}", _count_answers(udp), 0)


def _count_answers(udp: socket.socket) -> int:
    answers = 0
    with contextlib.suppress(BlockingIOError):
        while True:
            udp.recv(2000)
            answers += 1
    return answers


async def kill_half_then_restart(world: World) -> None:
    """Half of all routers, and half of the floodfills among them, die a second before a host restarts."""
    random, floodfills = world.random, world.having("floodfill")
    host = random.choice(world.having("host"))
    dead = random.sample(floodfills, len(floodfills) // 2)
    others = [router for router in world.having("relay", "host") if router is not host]
    dead += random.sample(others, len(world.routers) // 2 - len(dead))
    with span("half"):
        await asyncio.gather(*(router.stop() for router in dead))
        await sleep(1)
        await restart(world, host, 0, random.choice(["kept", "old", "empty"]))
    for router in dead:
        await router.come_back("kept")
        await sleep(0.2)


async def starve(world: World, router: Router, niceness: int, seconds: float) -> None:
    """Pins a relay to one core, at a low priority, beside a busy loop, and measures how long it waits to run."""
    core, threads = world.random.choice(sorted(os.sched_getaffinity(0))), router.proc / "task"
    hog = busy_loop(core, seconds)
    try:
        _schedule(threads, {core}, niceness)
        since, before = now(), _seconds_kept_waiting(threads)
        with span("starved", router):
            await sleep(seconds)
        waited = max(after - before.get(thread, 0) for thread, after in _seconds_kept_waiting(threads).items())
        note("starved", router=router.n, since=since, waiting_share=round(waited / seconds, 2))
    finally:
        hog.kill()
        hog.wait()
    _schedule(threads, os.sched_getaffinity(0), os.nice(0))


def _schedule(threads: Path, cores: set[int], niceness: int) -> None:
    for thread in threads.iterdir():
        with contextlib.suppress(ProcessLookupError, PermissionError):  # Only root can raise a priority again.
            os.sched_setaffinity(int(thread.name), cores)
            os.setpriority(os.PRIO_PROCESS, int(thread.name), niceness)


def _seconds_kept_waiting(threads: Path) -> dict[str, float]:
    waits = {}
    for thread in threads.iterdir():
        with contextlib.suppress(OSError):
            if "Compiler" not in (thread / "comm").read_text():
                waits[thread.name] = int((thread / "schedstat").read_text().split()[1]) / 1e9
    return waits


async def any_fault(world: World, longest: float) -> None:
    """One fault, drawn at random, on routers that have none. At most a third are out at once."""
    random = world.random
    idle = [router for router in world.routers if not router.busy and router.role != "steady"]
    role = random.choice(["host", "host", "floodfill", "relay", "relay"])
    choices = [router for router in idle if router.role == role]
    kind = random.choices(["restart", "freeze", "cut", "lose", "split", "clock", "garbage"], [8, 5, 4, 1, 0.5, 2, 1])[0]
    seconds = min(longest, random.choice([0.3, 2, 5, 12, 28, 35, 58, 63, 75]) * random.uniform(1, 1.05))
    if kind == "clock":
        return jump_a_clock(world)
    if kind == "garbage":
        return await garbage(world, random.choice(world.routers))
    if (
        len(choices) <= len(world.having(role)) / 2
        or sum(router.busy for router in world.routers) >= len(world.routers) // 3
    ):
        return
    victims = random.sample(idle, 3) if kind == "split" else [random.choice(choices)]
    with reserve(victims):
        if kind == "restart":
            await restart(
                world, victims[0], random.choice([0, seconds]), random.choice(["kept", "kept", "old", "empty"])
            )
        elif kind == "freeze":
            await victims[0].freeze(seconds)
        elif kind == "lose":
            await cut(victims, seconds, percent=random.choice([5, 20, 50]))
        else:
            sent, heard = random.choice([(True, True), (False, True), (True, False)])
            await cut(victims, seconds, sent=sent, heard=heard)
