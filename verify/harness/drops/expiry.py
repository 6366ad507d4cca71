"""A month passes for the whole network, whose machines are off meanwhile. Only its answers enter the history."""

import asyncio
import base64
import contextlib
from asyncio import sleep
from collections.abc import AsyncIterator

from common.connection import Connection
from common.history import Entry, fact, ids, now
from common.knobs import WALL
from common.routers import RouterProcess, every_router
from common.tasks import until
from drops.hosts import Group
from router.backbone import machine
from router.record import RECOVER_S

RULE, DAY_NS, LONG = "wrong-expiry", 86_400 * 10**9, "x" * 100_000


@contextlib.asynccontextmanager
async def _opened(router: RouterProcess, **fields: object) -> AsyncIterator[tuple[Connection, Entry, list[Entry]]]:
    """Gives the reply to `open` and the messages too."""
    router.start()
    shown: list[Entry] = []
    since = now()
    while True:
        conn = Connection(router.dir, lambda event: shown.append(event) if event.event == "message" else None)
        if await conn.connect() and (reply := await conn.ask("open", None, publish=False, **fields)).ok:
            break
        conn.abort()
        if now() > since + RECOVER_S:
            raise RuntimeError(f"router {router.n} does not open")
        await sleep(0.5)
    try:
        yield conn, reply, shown
    finally:
        conn.abort()


async def _send(router: RouterProcess, drop: str, *letters: tuple[str, str | None]) -> list[str]:
    """Each text, with its key, goes on a stream of its own."""
    async with _opened(router, name="writer") as (conn, _, _):
        ends = [await conn.transmit(f"e{next(ids)}", text.encode(), None, to=drop, key=key) for text, key in letters]
    return [end.reason or end.event or end.error for end in ends]


async def _expect(what: str, router: RouterProcess, texts: list[str], acknowledge: bool = False) -> None:
    async with _opened(router, name="roomy", mailbox=True) as (conn, _, shown):
        await until(lambda: len(shown) >= len(texts), RECOVER_S)
        await sleep(8)  # For any mail that should not come.
        fact(RULE, what, sorted(base64.b64decode(event.data).decode() for event in shown), texts)
        for event in shown * acknowledge:
            fact(RULE, f"an ack, {what}", (await conn.ask("ack", None, stream=event.stream, seq=event.seq)).ok, True)


async def _go_to_day(day: int, group: Group) -> None:
    running = [router for router in every_router if router.process]
    await asyncio.gather(*(router.stop() for router in running))
    for router in running:
        router.knobs[WALL] = day * DAY_NS
        router.start()
    await group.all_serve(f"the start on day {day}")


async def let_a_month_pass(group: Group) -> None:
    await asyncio.gather(*(router.stop() for router in every_router if router.name not in ("relay", "host")))
    owner, writer, drops = machine("owner"), machine("writer"), {}
    for name, mib in ("roomy", 100), ("small", 2):
        async with _opened(owner, name=name, mailbox=True, hosts=await group.issue(name, mib)) as (_, reply, _):
            drops[name] = reply.drop
    fact(RULE, "day 0", await _send(writer, drops["roomy"], ("old", None), ("first", "key")), ["delivered"] * 2)
    filled = await _send(writer, drops["small"], *[(LONG, None)] * 8)
    fact(RULE, "a drop fills", [filled[0], filled[-1]], ["delivered", "peer_full"])

    await _go_to_day(29, group)
    fact(RULE, "day 29", await _send(writer, drops["roomy"], ("resend", "key"), ("young", None)), ["delivered"] * 2)
    fact(RULE, "the full drop on day 29", await _send(writer, drops["small"], (LONG, None)), ["peer_full"])
    await _expect("all waits on day 29", owner, ["first", "old", "young"])

    await _go_to_day(33, group)
    await _expect("a resend outlives its original", owner, ["resend", "young"], acknowledge=True)
    await _expect("nothing is left", owner, [])
    fact(RULE, "the full drop on day 33", await _send(writer, drops["small"], (LONG, None)), ["delivered"])
