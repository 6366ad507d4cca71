"""Ends behind bridges, and what can happen to a bridge."""

import asyncio
import signal
import subprocess
from asyncio import sleep

from common.bridge import Bridge
from common.history import span
from common.processes import sh
from common.settings import args, evil
from common.tasks import until
from router.nemeses import nemesis
from router.state import SUBNET, Router, run

bridges: list[Bridge] = []


def put_behind_bridges(routers: list[Router]) -> None:
    """The routers that have applications get three bridges' cards."""
    bridges.extend(Bridge(n, [f"{SUBNET}.{200 + n}.0.1"]) for n in range(3))
    (args.out / "bridges").write_text("".join(bridge.card for bridge in bridges))
    for router in routers:
        router.options += ["--bridge", str(args.out / "bridges")]


def busiest() -> Bridge:
    """Each of its users has a UDP port."""
    return max(evil.sample(bridges, len(bridges)), key=lambda bridge: sh("ss", "-Huan", "src", bridge.ip).count("\n"))


async def restart_bridge(bridge: Bridge, gap: float) -> None:
    bridge.kill()
    await sleep(gap)
    bridge.start()
    await until(bridge.listens, 30)


@nemesis
async def kill_bridge() -> None:
    """Two others are left, so this is no excuse for anything."""
    await restart_bridge(busiest(), evil.choice([0, 3, 10]))


@nemesis
async def pause_bridge() -> None:
    """Its site still takes connections, so its clients must notice the silence. No excuse either."""
    bridge = busiest()
    bridge.process.send_signal(signal.SIGSTOP)
    await sleep(evil.choice([4, 14]))
    bridge.process.send_signal(signal.SIGCONT)


@nemesis
async def kill_all_bridges() -> None:
    with span("cut", *run.ends):
        await asyncio.gather(*(restart_bridge(bridge, 8) for bridge in bridges))


@nemesis
async def reset_connections() -> None:
    """Also no excuse. While every bridge is down there is nothing to reset, so it goes on until there is."""
    reset = b""
    for tries in range(1, 60):
        reset += subprocess.check_output(["ss", "-HtK", "state", "established", "sport", "=", ":443"])
        await sleep(evil.uniform(0.2, 2))
        if reset and tries >= 3:
            return
    raise RuntimeError("this kernel cannot reset connections")
