"""Kills and restarts, with any disk and at any address."""

import asyncio
from asyncio import sleep
from collections.abc import Sequence
from pathlib import Path

from common.application import ask
from common.history import fact, now, span
from common.routers import reserve
from common.settings import args, evil
from common.tasks import spawn, until
from router.faults.victims import ask_often, bounce, come_back, erase, idle, pick, replace_disk
from router.messages import receiver
from router.nemeses import nemesis
from router.state import Router, routers, run


@nemesis
async def kill_relays() -> None:
    await bounce(pick(run.relays, max(1, len(routers) // 5)), evil.uniform(2, 30))


@nemesis
async def kill_ends() -> None:
    await bounce(pick(run.ends), evil.choice([0, 0, 3, 20, 35]))


@nemesis
async def wipe() -> None:
    await bounce(
        pick(run.ends) + pick(run.relays[2:]), evil.choice([0, 0, 35]), erase
    )  # Two bootstrap cards stay good.


@nemesis
async def blackout() -> None:
    await bounce(idle(routers), evil.choice([0, 10]))
    await sleep(10)


@nemesis
async def wipe_floodfills() -> None:
    await bounce(idle(r for r in routers[1:] if r.floodfill), evil.choice([0, 20]), erase)
    await ask_often(28)


@nemesis
async def restart_floodfills() -> None:
    await bounce(idle(r for r in routers if r.floodfill), evil.choice([0, 20, 40]))
    await ask_often(30)


@nemesis
async def restart_relays() -> None:
    await bounce(idle(run.relays), evil.choice([0, 20, 40]))
    await ask_often(30)


@nemesis
async def no_floodfill() -> None:
    await bounce(idle(r for r in routers if r.floodfill), meanwhile=lambda: bounce(pick(run.ends), 1))


@nemesis
async def half() -> None:
    """Half of all routers die, a second before a router with destinations restarts."""
    if not (end := pick(run.ends)):
        return
    dead = pick([r for r in routers[1:] if r not in (*end, run.prober) and not r.outside], len(routers) // 2)
    end[0].tags.add("half")

    async def meanwhile() -> None:
        await sleep(1)
        await bounce(end, 0, evil.choice([None, erase]))
        await sleep(evil.choice([0, 40]))

    await bounce(dead, meanwhile=meanwhile)
    await sleep(15)


@nemesis
async def half_restart() -> None:
    await sleep(20)
    await bounce(pick(run.ends, 4) + pick(run.relays, len(routers) // 2 - 4))
    await sleep(30)


@nemesis
async def surge_restarts() -> None:
    await sleep(12)
    await bounce(pick(run.ends[3:], 2), evil.choice([0, 10]), evil.choice([None, erase]))


@nemesis
async def term() -> None:
    with reserve(pick(run.ends) + pick(run.relays)) as some:
        for router in some:
            router.down = now()
            router.running.terminate()
        await until(lambda: all(r.exited() for r in some), 15)
        for router in some:
            fact("sigterm", "exit status within 15 s", router.running.poll(), 0, 143)
            router.kill(expected=True)
        await come_back(some)


@nemesis
async def crash_loop() -> None:
    """Restarts that follow each other so fast that each run has only just published."""
    with reserve(pick(run.ends)) as some:
        for end in some:
            for _ in range(6):
                end.kill()
                end.start()
                await sleep(evil.uniform(1, 9))
            end.kill()
            await come_back(some)


@nemesis
async def rollback() -> None:
    old: dict[Router, Path] = {}
    await bounce(some := pick(run.ends) + pick(run.relays), 0, lambda router: old.update({router: router.snapshot()}))
    with reserve(some):
        await sleep(15)
    await bounce(some, 0, lambda router: replace_disk(router, old[router], "old"))


@nemesis
async def dead_bootstrap(gaps: Sequence[int] = (0, 20, 40)) -> None:
    """Every bootstrap peer dies for good. Each router with destinations then loses its disk."""
    for router in (r for r in routers if r.floodfill):
        router.kill()
        router.busy = True
    await sleep(10)
    for end in run.ends:
        end.tags.add("dead-bootstrap")
    await asyncio.gather(*(bounce([end], gap, erase) for end, gap in zip(run.ends, gaps)))


@nemesis
async def isolated() -> None:
    await dead_bootstrap([35])
    await come_back(routers)


@nemesis
async def move() -> None:
    def renumber(r: Router) -> None:
        r.ip, r.port = r.ip.rsplit(".", 1)[0] + f".{evil.randrange(1, 250)}", r.port + evil.randrange(2)
        r.tags.add("moved")

    await bounce(pick(run.ends) + pick([r for r in run.relays if not r.floodfill]), 0, renumber)


@nemesis
async def twin() -> None:
    end, host = evil.choice(run.ends), run.relays.pop()
    await host.cli("keys", "import", "plain", args.out / f"plain{end.n}.key")
    with span("twin", end):
        other = spawn(receiver(host, "plain", f"plain{end.n}"))
        await sleep(args.seconds)
        for r in end, host:
            fact(
                "status-untrue",
                "duplicated",
                any(d["duplicated"] for d in (await ask(r, "status"))["destinations"]),
                True,
            )
        other.cancel()
