"""Bridges, used from machines whose firewall lets only TCP 443 out. All checks share one network, in turn."""

import asyncio
from collections.abc import Callable
from typing import Any, cast

from bridges.network import Network
from bridges.reach import conversation, first_bridge_dead, ipv6_only, no_bridge, obfs4, prober, proxies, site
from bridges.speed import narrow, outages, upload, waits
from common.history import claim, note
from common.routers import testnet
from common.rules import Registrar
from common.settings import args
from common.suite import Suite, known

CHECKS: dict[str, tuple[str, Callable[[Network], Any]]] = {
    check.__name__.replace("_", "-"): (promise, check)
    for promise, checks in {
        "T63": [conversation, proxies, obfs4, first_bridge_dead, ipv6_only, no_bridge],
        "R66": [site, prober],
        "R65": [waits, upload, narrow, outages],
    }.items()
    for check in cast(list[Callable[[Network], Any]], checks)
}


async def _play() -> None:
    async with testnet("--newsroom") as folder:
        network = Network(folder)
        for name in args.only.split(",") if args.only else CHECKS:
            promise, check = CHECKS[name]
            try:
                seen = check(network)
                note("measured", what=f"{name}: {await seen if asyncio.iscoroutine(seen) else seen}")
                claim(promise, "bridges", True, name)
            except (AssertionError, RuntimeError, TimeoutError) as error:
                claim(promise, "bridges", False, name, error)


def _choose() -> list[str]:
    known(args.only.split(","), CHECKS)
    return []


Registrar("bridges").facts("R47 crashed")
SUITE = Suite(
    "bridges",
    "Sources, desks and sites behind a firewall, through nginx and proxies",
    _play,
    {"firewall": ""},
    options=[
        ("only", "", "only these checks, with commas between; of: " + " ".join(CHECKS)),
        ("seconds", 150, "for which `waits` measures"),
    ],
    choose=_choose,
    own_processes=True,
)
