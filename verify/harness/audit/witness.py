"""Promise 5 without trusting the routers' counters.

The audit builds tunnels of its own, and counts what comes through."""

import asyncio
import base64
import contextlib
import os
from asyncio import sleep
from collections.abc import AsyncIterator, Sequence

from audit.apps import Router
from audit.link import Link
from audit.tunnel import DATAGRAM, Tunnel
from audit.world import World
from common.history import note, now
from common.routers import cards_of
from common.settings import draws
from common.tasks import spawn

TIMEOUT_S = 25  # A hop answers for a silent next hop after 7 s, and waits 20 s for credit.
RESERVED_BURST, RESERVED_PER_S = 40, 0.5


async def learn_identities(world: World) -> None:
    for router, card in zip(world.routers, await cards_of(world.routers)):
        router.identity = base64.b32decode(card.removeprefix("hollowmere:")[:56].upper())[1:33]


@contextlib.asynccontextmanager
async def _built(path: Sequence[Router]) -> AsyncIterator[Tunnel]:
    tunnel, asked = Tunnel(path), now()
    holding = spawn(tunnel.link.run())
    await asyncio.wait([tunnel.answer], timeout=TIMEOUT_S)
    answer = tunnel.answer.result() if tunnel.answer.done() else None
    note("build", path=[hop.n for hop in path], asked=asked, answer=answer)
    yield tunnel
    tunnel.close()
    await sleep(1)
    holding.cancel()


async def _ask(path: Sequence[Router]) -> None:
    async with _built(path):
        pass


async def _carry(path: Sequence[Router], seconds: int) -> None:
    """A full datagram a second. A reservation's burst covers the half of them that its rate does not."""
    assert seconds < RESERVED_BURST + RESERVED_PER_S * seconds
    async with _built(path) as tunnel:
        if not tunnel.lease:
            return
        gateway, sent = Link(path[-1], lambda *nack: None), dict[bytes, float]()
        feeding, broken = spawn(gateway.run()), spawn(_note_break(tunnel))
        while len(sent) < seconds and not broken.done():
            datagram = os.urandom(976)
            sent[datagram] = now()
            gateway.send(DATAGRAM, tunnel.lease, datagram)
            await sleep(1)
        until = now() + TIMEOUT_S
        while (lost := sent.keys() - set(tunnel.datagrams)) and now() < until:
            await sleep(1)
        note(
            "carried",
            path=[hop.n for hop in path],
            sent=len(sent),
            lost=sorted(sent[datagram] for datagram in lost),
            broken=broken.result() if broken.done() else None,
        )
        feeding.cancel()
        broken.cancel()


async def _note_break(tunnel: Tunnel) -> float:
    await tunnel.broken.wait()
    return now()


async def watch(paths: Sequence[Sequence[Router]], seconds: int) -> None:
    """Keeps a tunnel busy on each path, and asks for another on one of them every second."""
    work = [spawn(_carry(path, seconds)) for path in paths]
    for turn in range(seconds):
        await sleep(1)
        work.append(spawn(_ask(paths[turn % len(paths)])))
    await asyncio.wait(work)


def paths_over_all(world: World) -> Sequence[Sequence[Router]]:
    routers = draws("witness").sample(world.routers, len(world.routers))
    return list(zip(routers[::3], routers[1::3], routers[2::3]))


def paths_through(world: World, victims: list[Router]) -> Sequence[Sequence[Router]]:
    """Each is a guard, a middle hop and a gateway."""
    random, others = draws("witness"), [router for router in world.routers if router not in victims]
    drawn = [(victim, place, random.sample(others, 2)) for victim in victims for place in range(3)]
    return [[*two[:place], victim, *two[place:]] for victim, place, two in drawn]
