"""Kills and restarts, with any disk and at any address."""

import asyncio
import shutil
from asyncio import sleep

from drive.faults.victims import ask_often, bounce, claim, come_back, erase, free, pick, replace_disk
from drive.messages import receiver
from drive.state import args, evil, fact, now, routers, run, span, spawn, until


async def kill_relays():
    await bounce(pick(run.relays, max(1, len(routers) // 5)), evil.uniform(2, 30))


async def kill_ends():
    await bounce(pick(run.ends), evil.choice([0, 0, 3, 20, 35]))


async def wipe():
    await bounce(
        pick(run.ends) + pick(run.relays[2:]), evil.choice([0, 0, 35]), erase
    )  # Two bootstrap cards stay good.


async def blackout():
    await bounce(free(routers), evil.choice([0, 10]))
    await sleep(10)


async def wipe_floodfills():
    await bounce(free(r for r in routers[1:] if r.floodfill), evil.choice([0, 20]), erase)
    await ask_often(28)


async def restart_floodfills():
    await bounce(free(r for r in routers if r.floodfill), evil.choice([0, 20, 40]))
    await ask_often(30)


async def restart_relays():
    await bounce(free(run.relays), evil.choice([0, 20, 40]))
    await ask_often(30)


async def no_floodfill():
    await bounce(free(r for r in routers if r.floodfill), meanwhile=lambda: bounce(pick(run.ends), 1))


async def half():
    """Half of all routers die, a second before a router with destinations restarts."""
    if not (end := pick(run.ends)):
        return
    dead = pick([r for r in routers[1:] if r not in (*end, run.prober) and not r.outside], len(routers) // 2)
    end[0].tags.add("half")

    async def meanwhile():
        await sleep(1)
        await bounce(end, 0, evil.choice([None, erase]))
        await sleep(evil.choice([0, 40]))

    await bounce(dead, meanwhile=meanwhile)
    await sleep(15)


async def half_restart():
    await sleep(20)
    await bounce(pick(run.ends, 4) + pick(run.relays, len(routers) // 2 - 4))
    await sleep(30)


async def surge_restarts():
    await sleep(12)
    await bounce(pick(run.ends[3:], 2), evil.choice([0, 10]), evil.choice([None, erase]))


async def term():
    with claim(pick(run.ends) + pick(run.relays)) as some:
        for router in some:
            router.down = now()
            router.process.terminate()
        await until(lambda: all(r.process.poll() is not None for r in some), 15)
        for router in some:
            fact("sigterm", "exit status within 15 s", router.process.poll(), 0, 143)
            router.kill(expected=True)
        await come_back(some)


async def crash_loop():
    """Restarts that follow each other so fast that each run has only just published."""
    with claim(pick(run.ends)) as some:
        for end in some:
            for _ in range(6):
                end.kill()
                end.start()
                await sleep(evil.uniform(1, 9))
            end.kill()
            await come_back(some)


async def rollback():
    def old(router):
        return args.out / f"old{router.n}"

    def save(router):
        shutil.rmtree(old(router), True)
        shutil.copytree(router.dir, old(router), ignore=shutil.ignore_patterns("*.sock"))

    await bounce(some := pick(run.ends) + pick(run.relays), 0, save)
    with claim(some):
        await sleep(15)
    await bounce(some, 0, lambda router: replace_disk(router, old(router), "old"))


async def dead_bootstrap(gaps=(0, 20, 40)):
    """Every bootstrap peer dies for good. Each router with destinations then loses its disk."""
    for router in (r for r in routers if r.floodfill):
        router.kill()
        router.busy = True
    await sleep(10)
    for end in run.ends:
        end.tags.add("dead-bootstrap")
    await asyncio.gather(*(bounce([end], gap, erase) for end, gap in zip(run.ends, gaps)))


async def isolated():
    await dead_bootstrap([35])
    await come_back(routers)


async def move():
    def renumber(r):
        r.ip, r.port = r.ip.rsplit(".", 1)[0] + f".{evil.randrange(1, 250)}", r.port + evil.randrange(2)
        r.tags.add("moved")

    await bounce(pick(run.ends) + pick([r for r in run.relays if not r.floodfill]), 0, renumber)


async def twin():
    end, host = evil.choice(run.ends), run.relays.pop()
    await host.cli("keys", "import", "plain", args.out / f"plain{end.n}.key")
    with span("twin", end):
        other = spawn(receiver(host, "plain", f"plain{end.n}"))
        await sleep(args.seconds)
        for r in end, host:
            fact(
                "status-untrue",
                "duplicated",
                any(d["duplicated"] for d in (await r.ask("status"))["destinations"]),
                True,
            )
        other.cancel()
