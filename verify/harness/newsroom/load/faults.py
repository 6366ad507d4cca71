"""The nemeses. Each is one round on a host that no other has; rounds are drawn from --nemesis for --seconds.

A host's disk is lost only when `status` has stopped warning about the last one. SIGKILL keeps unsynced writes, so only
`blackout` is a power cut.
"""

import subprocess
from asyncio import sleep
from collections.abc import Awaitable, Callable
from pathlib import Path

from common.disks import fill, free
from common.history import history, note, now
from common.network import firewall
from common.routers import cut_power, reserve
from common.settings import args, evil
from common.tasks import until
from newsroom.commands import cli, confirmed, tracing
from newsroom.files import CANARY, search
from newsroom.load.people import state
from newsroom.record import VISITOR
from newsroom.rounds.faults import small_quota
from newsroom.routers import Router, relays


async def kill(host: Router) -> None:
    for _ in range(evil.choice([1, 1, 3])):
        host.kill()
        search(host.dir)
        await sleep(evil.choice([0, 0, 5, 20]))
        host.start()
        await sleep(evil.uniform(0.5, 6))


async def pause(host: Router) -> None:
    await host.freeze(evil.choice([3, 12, 30, 55]))


async def partition(host: Router) -> None:
    """Hosts talk through relays, so the whole network is cut in two.

    A command's own port decides which half it sees."""
    near, far = (
        "{" + ",".join(r.ip for r in side) + "}"
        for side in ([host, *relays[::2]], {*state.room.hosts, *relays[1::2]} - {host})
    )
    rules = [
        f"ip saddr {near} ip daddr {far}",
        f"ip saddr {far} ip daddr {near}",
        f"ip saddr 127.0.0.1 udp sport < 46884 ip daddr {near}",
        f"ip saddr 127.0.0.1 udp sport >= 46884 ip daddr {far}",
    ]
    with firewall(*rules):
        await sleep(evil.choice([20, 45]))


async def full(host: Router) -> None:
    fill(host.dir)
    await sleep(20)
    if evil.random() < 0.5:
        free(host.dir)
        fill(host.dir, 1 << 18)
        await kill(host)
    free(host.dir)


async def errors(host: Router) -> None:
    """Some of the host's writes and syncs fail."""
    fault = f"{evil.choice(['fsync,fdatasync:error=EIO', 'pwrite64:error=ENOSPC'])}:when=1+{evil.choice([1, 3, 7, 20])}"
    tracer = subprocess.Popen(tracing(fault, "-p", str(host.running.pid)))
    await sleep(25)
    tracer.terminate()
    tracer.wait()


async def quota(host: Router) -> None:
    await small_quota(host, 20)


async def lose_disk(host: Router, lose: Callable[[], Awaitable[None]], everyone: bool = False) -> None:
    if state.losing:
        return
    state.losing = True
    if all([await h.caught_up(25) for h in state.recovering]):
        host.kill()
        search(host.dir)
        note("lost_disk", host=host.name)
        await lose()
        state.recovering = state.room.hosts if everyone else [host]
    state.losing = False


async def wipe(host: Router, old: Path | None = None) -> None:
    async def lose() -> None:
        host.replace_disk(old)
        await sleep(evil.choice([0, 5]))
        host.start()

    await lose_disk(host, lose)


async def rollback(host: Router) -> None:
    host.old.append(host.snapshot())
    await wipe(host, evil.choice(host.old[:-1]))


async def replace(host: Router) -> None:
    """What the guide says to do when a host is seized.

    The first host stays, so that the invitation names one that remains."""

    async def lose() -> None:
        async with state.signing:
            await state.room.seize(host)
            await state.room.publish(1)
            host.replace_disk()
            host.start()
            if not await state.room.publish(8):
                raise RuntimeError("a roster could not be published")
            host.old = [host.snapshot()]

    await (wipe(host) if host is state.room.hosts[0] else lose_disk(host, lose, everyone=True))


async def blackout(_: Router) -> None:
    cut_power(state.room.hosts)
    if evil.random() < 0.8:  # Otherwise the next may come while they catch up.
        since = now()
        await until(lambda: any(e["kind"] == "send" and e["since"] > since and confirmed(e) for e in history[-50:]), 90)


async def none(host: Router) -> None:
    await sleep(5)


_FAULTS: list[Callable[[Router], Awaitable[None]]] = [
    kill,
    pause,
    partition,
    full,
    errors,
    quota,
    wipe,
    rollback,
    replace,
    blackout,
    none,
]
NEMESES = {fault.__name__: fault for fault in _FAULTS}
PLANTS = "wipe-all", "rollback-all", "leak", "no-sync"


async def torment(names: list[str], end: float) -> None:
    while True:
        for name in evil.sample(names, len(names)):
            if now() > end:
                return
            host, since = evil.choice([h for h in state.room.hosts if not h.busy]), now()
            with reserve([host]):
                await NEMESES[name](host)
            note("fault", what=name, host=host.name, since=since)
            await sleep(evil.uniform(3, 20))


async def change_rosters(end: float, new_desks: list[str]) -> None:
    while now() + (wait := evil.uniform(20, 50)) < end:
        await sleep(wait)
        async with state.signing:
            since, joined = now(), None
            if evil.random() < 0.25:
                await state.room.sign("renew", "--retention-days", evil.randint(7, 60))
            else:
                state.listed = not state.listed
                joined = state.listed and new_desks.pop()
                await state.room.sign(
                    *("add-journalist", state.room.cards[joined]) if joined else ("remove-journalist", VISITOR)
                )
            note("roster", since=since, listed=state.listed, published=bool(await state.room.publish(2)))
        if joined:
            await cli("setup", "desk", "list", "--data", state.room.home(joined))  # Publishes her keys.


async def fill_desk(end: float) -> None:
    while now() + (wait := evil.uniform(20, 50)) < end:
        await sleep(wait)
        since = now()
        fill(state.room.home("Ben"), evil.choice([0, 0, 20_000, 400_000]))
        await sleep(15)
        free(state.room.home("Ben"))
        note("desk_full", since=since, desk="Ben")


def plant() -> None:
    """Faults that no newsroom survives, to show that the judge notices."""
    if args.plant == "leak":
        (state.room.hosts[0].dir / "leak").write_text(CANARY)
        return
    for host in state.room.hosts:
        host.kill()
        host.replace_disk(host.old[0] if args.plant == "rollback-all" else None)
    for host in state.room.hosts:
        host.start()
