"""Chooses routers for a fault, and brings them back. A fault takes only routers that have no other."""

import contextlib
import shutil
from asyncio import sleep

from drive.hosts import may_lose_its_disk
from drive.messages import single
from drive.state import address, args, evil, now, reached, rng, run, span, spawn, true_ms, until


def free(some):
    return [r for r in some if not r.busy and r.process]


def pick(some, count=1):
    return evil.sample(some := free(some), min(count, len(some)))


def ips(some):
    return "{" + ",".join(f"44.{r.n + 1}.0.0/16" for r in some) + "}"


@contextlib.contextmanager
def claim(some):
    for router in some:
        router.busy = True
    try:
        yield some
    finally:
        for router in some:
            router.busy = False


async def come_back(some):
    since = now()
    for router in some:
        router.start()
    for dest in (f"{name}{r.n}" for r in some for name in ("plain", "box")):
        run.reached[dest] = 0
    await until(lambda: all(reached(r, since) for r in some if r in run.ends), 75)


async def bounce(some, gap=0, each=None, meanwhile=None):
    with claim(some):
        for router in some:
            router.kill()
        for router in some if each else ():
            each(router)
        if meanwhile:
            await meanwhile()
        await sleep(gap)
        await come_back(some)


def replace_disk(router, source, tag):
    if not may_lose_its_disk(router):
        return
    with span("amnesia", router):
        for path in router.dir.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        if source.exists():
            shutil.copytree(source, router.dir, dirs_exist_ok=True)
    router.tags.add(tag)
    router.wants_reader = True


def erase(router):
    replace_disk(router, args.out / f"keys{router.n}", "empty")


async def ask_often(seconds=12):
    """When a fault ends, every sender looks up and writes to some address four times a second."""
    for _ in range(4 * seconds):
        for conn in [c for c in run.conns if c.me and c.dest.startswith("src")]:
            conn.call("lookup", {"to": (dest := rng.choice(run.dests)), "ms": true_ms()}, address=address[dest])
            if rng.random() < 0.5:
                spawn(single(conn, rng.choice(run.dests), 0, "probe"))
        await sleep(0.25)
