"""Two routers serve a public `site` and a private `club`, and fail in turn while three others write to both."""

import asyncio
import itertools
from asyncio import sleep
from pathlib import Path

from common.application import Application, address, applications, ask, end_load
from common.history import ids, note, now
from common.processes import hollowmere
from common.routers import RouterProcess, every_router
from common.settings import args, evil, rng
from common.tasks import spawn, until
from router.backbone import cut_off, machine, start_relays
from router.record import OUTCOME_S, RECOVER_S, RESTART_S

SITES = "site", "club"
FAULTS = "kill", "restart", "wipe", "pause", "blink", "cut", "deaf", "dumb", "revoke", "switch"
stopping = asyncio.Event()


async def _serve(router: RouterProcess, slot: int, name: str) -> None:
    while True:
        async with Application(router, name) as conn:
            conn.on_event = conn.acknowledge
            if await conn.begin(name=name, slot=slot):
                address[name] = conn.me
                while conn.open:
                    await conn.call("status", {})
                    await until(lambda: not conn.open, 5)
        await sleep(0.3)


async def _stream(conn: Application, dest: str, to: str, count: int, gap: float) -> None:
    """`to` is a key of `address`, which has invitations too."""
    label, sent = f"s{next(ids)}", []
    for i in range(count):
        size = rng.choice([0, 200, 200, 1500])
        data = f"{label}/{i}\n".encode() + rng.randbytes(size)
        sent.append(conn.post(label, to, data, None, msg=f"{label}/{i}", size=size, use="chat", site=dest))
        await sleep(rng.uniform(0, gap))
        if stopping.is_set() or any(s.done() and s.result().event != "delivered" for s in sent):
            break
    await asyncio.wait(sent)
    conn.call("close", stream=label)


async def _visit(router: RouterProcess, who: str, dest: str, to: str, each_second: float, lasting: int) -> None:
    async def keep_talking() -> None:
        while not stopping.is_set():
            await _stream(conn, dest, to, 60, 1)
            await sleep(1)

    async def keep_looking() -> None:
        while not stopping.is_set():
            conn.call("lookup", {"to": to, "site": dest, "ms": router.wall_ms()}, address=address[to])
            await sleep(rng.uniform(1, 3))

    async with Application(router, who) as conn:
        if not await conn.begin(publish=False):
            raise RuntimeError(f"{who} cannot open a destination")
        address.setdefault("offline", conn.me)  # It is never published.
        for habit in keep_looking, *[keep_talking] * lasting:
            spawn(habit())
        while not stopping.is_set():
            spawn(_stream(conn, dest, to, rng.choice([1, 1, 3]), 0))
            await sleep(rng.expovariate(each_second))
        await conn.closed.wait()


async def _newcomers(router: RouterProcess) -> None:
    """Each has a new destination, which knows nothing of the site."""

    async def come() -> None:
        async with Application(router, "newcomer") as conn:
            if await conn.begin(publish=False):
                await _stream(conn, "site", "site", 1, 0)

    while not stopping.is_set():
        spawn(come())
        await sleep(rng.uniform(1, 4))


async def _export(name: str, router: RouterProcess) -> Path:
    file: Path = args.out / f"{name}-{next(ids)}.key"
    await hollowmere("keys", "export", "--plain", name, file, "--data", router.dir)
    return file


async def _import(name: str, file: Path, router: RouterProcess) -> None:
    await hollowmere("keys", "import", name, file, "--data", router.dir)


async def _invite_and_revoke(first: RouterProcess, second: RouterProcess, visitor: RouterProcess) -> None:
    """The reader goes on trying to the end. An old export is then imported, which must not bring them back."""
    reader = f"reader-{next(ids)}"
    address[reader] = (await ask(first, "invite", name="club", reader=reader))["invitation"]
    await _import("club", old := await _export("club", first), second)
    spawn(_visit(visitor, reader, "club", reader, 0.5, 2))
    await sleep(12)
    for router in first, second:
        await ask(router, "revoke", {"reader": reader}, name="club", reader=reader)
    await _import("club", old, first)


async def _hurt(fault: str, victim: RouterProcess, other: RouterProcess) -> None:
    seconds = evil.choice([20, 35, 65])
    if fault in ("kill", "restart", "wipe"):
        await victim.stop()
        if fault == "wipe":
            victim.replace_disk()
            for name in SITES:
                await _import(name, await _export(name, other), victim)
        await sleep(seconds * (fault == "kill"))
        victim.start()
    elif fault in ("pause", "blink"):
        await victim.freeze(seconds if fault == "pause" else evil.uniform(1, 6))
    else:
        with cut_off(victim, sent=fault != "deaf", heard=fault != "dumb"):
            await sleep(seconds)
    await sleep(evil.uniform(12, 20))


async def play() -> None:
    await start_relays()
    victim, other = slots = [machine("slot") for _ in range(2)]
    visitors = [machine("visitor") for _ in range(3)]
    address["ada"] = (await hollowmere("keys", "invite", "club", "ada", "--data", victim.dir)).strip()
    for router in *slots, *visitors:
        router.start()
    for (slot, router), name in itertools.product(enumerate(slots), SITES):
        if slot:
            await _import(name, await _export(name, victim), router)
        address.pop(name, None)
        spawn(_serve(router, slot, name))
        if not await until(lambda: name in address, RECOVER_S):
            raise RuntimeError("the network never came up")
    note("loaded", routers=len(every_router), slots=[router.n for router in slots])
    for router in visitors:
        spawn(_visit(router, "visitor", "site", "site", 8 * args.load, 8))
    spawn(_visit(visitors[0], "ada", "club", "ada", 2 * args.load, 2))
    spawn(_visit(visitors[0], "stranger", "club", "club", 0.3, 0))  # Beside a reader, on one router.
    spawn(_visit(visitors[0], "control", "offline", "offline", 0.3, 0))
    spawn(_newcomers(visitors[2]))
    await sleep(30)
    for fault in args.faults.split(","):
        note("nemesis", name=fault)
        if fault == "switch":
            victim, other = other, victim
            await sleep(RESTART_S - 10)
        elif fault == "revoke":
            await _invite_and_revoke(victim, other, visitors[1])
        else:
            await _hurt(fault, victim, other)
    stopping.set()
    ended = now()
    await until(lambda: now() > ended + 2 and not any(conn.outcomes for conn in applications), 2 * OUTCOME_S + 10)
    end_load(())
