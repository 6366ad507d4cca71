"""Measures the CPU and memory of unmodified routers, without --testnet, under scenarios/everyday.json's load.

`bench` delays packets inside each router, and that timer is in its figures. Here another process delays them. There is
no churn and no NAT, and all destinations are equally popular.
"""

import json
import os
import re
import statistics
from asyncio import sleep
from collections.abc import Iterator

from audit.apps import App, Router
from audit.small import SmallWorld
from common.history import history, note
from common.settings import ROOT, args
from common.suite import Suite
from common.tasks import spawn

SETTLING_S = 60


class MeasuredWorld(SmallWorld):
    """Nothing asks the routers anything that the scenario does not."""

    def _launch(self, router: Router) -> None:
        router.start()

    def _make_apps(self, odd_apps: bool) -> Iterator[App]:
        count = round(len(self.routers) * self.scenario["destinations_per_router"])
        return (App(self.routers[number % len(self.routers)], f"plain{number}") for number in range(count))

    def _begin_load(self) -> None:
        spawn(self.converse())


def cpu_ms(router: Router) -> float:
    fields = (router.proc / "stat").read_text().rpartition(")")[2].split()
    return 1000 * (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def pss_mb(router: Router) -> float:
    return int(re.findall(r"Pss:\s+(\d+)", (router.proc / "smaps_rollup").read_text())[0]) / 1024


async def measure() -> None:
    scenario = json.loads((ROOT / "scenarios/everyday.json").read_text()) | {"routers": args.routers}
    world = MeasuredWorld(scenario, public=True)
    await world.start(scenario["network"]["lines"][0]["up_kbit"], largest=0)
    await sleep(SETTLING_S)
    minutes = []
    for minute in range(1, args.minutes + 1):
        before = sum(map(cpu_ms, world.routers))
        await sleep(60)
        minutes.append((sum(map(cpu_ms, world.routers)) - before) / 60 / args.routers)
        pss = list(map(pss_mb, world.routers))
        memory = f"median PSS {statistics.median(pss):.2f} MB, most {max(pss):.2f}"
        note("measured", what=f"minute {minute}: CPU {minutes[-1]:.2f}, {memory}")
    outcomes = {kind: sum(e.event == kind for e in history) for kind in ("delivered", "failed")}
    outcomes["rejected"] = sum(e.op == "send" and e.ok is False for e in history)
    note("measured", what=f"CPU {statistics.mean(minutes):.2f} ms a second; messages: {outcomes}")
    world.finish()


def _choose() -> list[str]:
    if not 12 <= args.routers < 255 or args.minutes < 1:
        raise ValueError("--routers must be from 12 to 254, and --minutes at least 1")
    return []


SUITE = Suite(
    "cost",
    "Measures routers' CPU and memory under an everyday load, and judges nothing",
    measure,
    {"everyday": ""},
    options=[("routers", 50, ""), ("minutes", 5, "how long to measure")],
    choose=_choose,
    probe="ip tuntap add mode tun",
)
