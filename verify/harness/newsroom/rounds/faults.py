"""The rounds, in which up to three faults overlap."""

import asyncio
from asyncio import sleep
from collections.abc import Awaitable, Callable

from common.disks import fill, free
from common.history import note, now
from common.knobs import WALL
from common.network import firewall
from common.settings import evil
from common.tasks import spawn
from newsroom.rounds.people import Administrator
from newsroom.routers import Router

Fault = Callable[[Router, float], Awaitable[None]]


async def kill(host: Router, seconds: float) -> None:
    host.kill()
    await sleep(seconds)
    host.start()


async def restart(host: Router, _: float) -> None:
    host.restart()


async def pause(host: Router, seconds: float) -> None:
    await host.freeze(seconds)


async def cut_off(host: Router, seconds: float) -> None:
    with firewall(f"ip saddr {host.ip}", f"ip daddr {host.ip}"):
        await sleep(seconds)


async def old_disk(host: Router, _: float) -> None:
    host.come_back(host.old[-1])


async def empty_disk(host: Router, _: float) -> None:
    host.come_back()


async def small_quota(host: Router, seconds: float) -> None:
    host.restart(*host.role[:2], "--newsroom-quota-mib", 1)
    await sleep(seconds)
    host.restart()


async def full_disk(host: Router, seconds: float) -> None:
    for _ in range(int(seconds * 10)):  # Again and again, to take whatever the host frees.
        fill(host.dir)
        await sleep(0.1)
    free(host.dir)


async def wrong_clock(host: Router, seconds: float) -> None:
    host.restart(days=evil.choice([-40, -2, 2, 40, 100]))
    await sleep(seconds)
    host.knobs[WALL] = 0


KEEP_DISK: list[Fault] = [kill, kill, restart, pause, cut_off, small_quota, full_disk, wrong_clock]


async def _inject(fault: Fault, host: Router, delay: float, seconds: float) -> None:
    await sleep(delay)
    since = now()
    await fault(host, seconds)
    note("fault", what=fault.__name__, host=host.name, since=since)


async def play_faults(hosts: list[Router], administrator: Administrator, seconds: float) -> None:
    """Disks are lost as fast as the guide allows: the next as soon as `status` no longer warns against it."""
    end, recovering, roster_changes = now() + seconds, list[Router](), []
    losses: list[Fault | None] = [old_disk, empty_disk, administrator.replace_host, None]
    while now() < end:
        (host := evil.choice(hosts)).old.append(host.snapshot())
        victims = evil.sample(hosts, evil.choice([1, 2, 2, len(hosts)]))
        kinds, loss = [evil.choice(KEEP_DISK) for _ in victims], evil.choice(losses)
        if replaces := loss == administrator.replace_host:
            # Always the same place in the roster, so that the first invitation names a host that remains.
            victims = [hosts[0], *(host for host in victims if host is not hosts[0])][: len(victims)]
        if loss and all([await host.says_caught_up() for host in recovering]):
            kinds[0], recovering = loss, hosts if replaces else victims[:1]
            note("lost_disk", host=victims[0].name)
        faults = [_inject(*pair, evil.uniform(0, 8), evil.uniform(8, 35)) for pair in zip(kinds, victims)]
        if len(faults) < 3 and evil.random() < 0.5:
            roster_changes.append(spawn(administrator.change_roster(evil.uniform(0, 12))))
        await asyncio.gather(*faults, sleep(10))
        await sleep(evil.choice([0, 8, 16]))
    await asyncio.gather(*roster_changes)
