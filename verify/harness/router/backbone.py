"""Relays with distance between them, for suites that bring their own ends."""

import asyncio
import contextlib
from collections.abc import Iterator, Sequence

from common.application import ask
from common.history import span
from common.network import add_distance, firewall, own_subnet, silence_icmp
from common.routers import RouterProcess, write_cards
from common.settings import args, evil, rng
from router.network import distance
from router.state import SUBNET

FLOODFILLS = 4
FORMS_WITHIN_S = 120
OPTIONS = [
    ("relays", 9, ""),
    ("delay", 20, "ms on each link"),
    ("lost", 0.5, "packets in 100"),
    ("echo", 0, "packets in 100 that come again, late or garbled"),
    ("load", 1.0, "a factor"),
]


def machine(name: str, *options: object) -> RouterProcess:
    """It has the default role, unless the options say otherwise."""
    router = RouterProcess(name, SUBNET)
    router.options += options
    return router


async def start_relays() -> None:
    rng.seed(args.seed)
    evil.seed(f"{args.plan} {args.seed}")
    own_subnet(SUBNET)
    silence_icmp()
    if args.delay:
        add_distance(SUBNET, distance)
    relays = [machine("relay", "--relay", *["--floodfill"] * (n < FLOODFILLS)) for n in range(args.relays)]
    await write_cards(args.out / "bootstrap", relays[:FLOODFILLS])
    for relay in relays:
        relay.start()
    await await_lists(relays)


async def await_lists(relays: Sequence[RouterProcess]) -> None:
    """Until each lists as many as there are others. Before that, a command may rightly find no safe way."""
    async with asyncio.timeout(FORMS_WITHIN_S):
        for relay in relays:
            while ((await ask(relay, "status")).known_relays or 0) < len(relays) - 1:
                await asyncio.sleep(0.5)


@contextlib.contextmanager
def cut_off(router: RouterProcess, sent: bool = True, heard: bool = True) -> Iterator[None]:
    with span("cut", router), firewall(*[f"ip saddr {router.ip}"] * sent, *[f"ip daddr {router.ip}"] * heard):
        yield
