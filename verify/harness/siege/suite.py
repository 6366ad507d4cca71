"""Aims six attacks at one real router at once, while an honest user writes to it and visits its site."""

import asyncio
import collections
import contextlib
import re
from asyncio import sleep

from common.connection import Connection, open_patiently
from common.history import NEVER, fact, note, now
from common.network import ip
from common.processes import build_hostile, launch
from common.routers import RouterProcess, write_cards
from common.rules import Registrar
from common.settings import args
from common.suite import Suite, known
from common.tasks import spawn, until

REAL_ATTACK, HOSTILE_PEER = "org.hollowmere.core.tunnel.relay.RealAttack", "org.hollowmere.core.garlic.HostilePeer"
ROUTERS, FLOODFILLS, SITE_PORT, SOCKS_PORT = 12, 5, 8080, 1080
ATTACKS = [
    "closed",  # Leaves frames of closed tunnels on a stalled link.
    "dials",  # Has the router dial thousands of ports a second.
    "sum",  # Fills its links, frames, tables of leases and queues from four addresses.
    "routes",  # Asks the mailbox for acknowledgements, each at a new lease.
    "streams",  # Opens streams to the mailbox, and keeps them alive.
    "downloads",  # Asks the site for long answers, and takes none.
]
Registrar("siege").facts("R1 no-outcome", "R44 dropped-in-reservation", "R45 siege-fails-the-user")


async def _answer(incoming: asyncio.StreamReader, outgoing: asyncio.StreamWriter) -> None:
    """The site. It answers "big" with 1 MB, and anything else with two bytes."""
    with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(outgoing):
        outgoing.write(bytes(1_000_000) if await incoming.read(100) == b"big" else b"ok")
        await outgoing.drain()


async def _visit(site: str) -> str:
    try:
        async with asyncio.timeout(60):
            incoming, outgoing = await asyncio.open_connection("127.0.0.1", SOCKS_PORT)
            with contextlib.closing(outgoing):
                outgoing.write(b"\5\1\0" + b"\5\1\0\3" + bytes([len(site)]) + site.encode() + b"\0\x50")
                await incoming.readexactly(12)
                outgoing.write(b"small")
                return "ok" if await incoming.readexactly(2) == b"ok" else "wrong"
    except (OSError, asyncio.IncompleteReadError) as error:
        return type(error).__name__


class Siege:
    def __init__(self) -> None:
        self.routers = [RouterProcess() for _ in range(ROUTERS)]
        self.victim, self.ends = self.routers[0], collections.Counter[str]()

    async def start(self) -> None:
        # The hostile peers' address is the first.
        ip("address add 11.50.0.1/32 dev lo", "route add local 11.0.0.0/8 dev lo src 11.50.0.1")
        self.attackers = "-Xmx512m", "-XX:+UseSerialGC", *build_hostile("siege").split()
        for router in self.routers:
            router.ip = f"11.{100 + router.n}.0.1"
            router.options += ["--relay", "--public-location", *["--floodfill"] * (router.n < FLOODFILLS)]
        self.routers[-1].options += ["--socks", SOCKS_PORT]
        await write_cards(self.victim.bootstrap, self.routers[:FLOODFILLS])
        for router in self.routers:
            router.start()
        place = {"name": "box", "mailbox": True, "one_copy": True}
        self.mailbox = await open_patiently(self.victim.dir, Connection.acknowledge, **place)
        self.user = await open_patiently(self.routers[-1].dir, Connection.acknowledge, publish=False)
        self.server = await asyncio.start_server(_answer, "127.0.0.1", SITE_PORT)
        self.site = Connection(self.victim.dir)
        await self.site.connect()
        self.site.me = (await self.site.ask("serve", name="site", target=f"127.0.0.1:{SITE_PORT}"))["address"]

    async def attack(self, name: str) -> None:
        """Starts the attack again whenever it ends. It ends with a failure if the router refuses it something."""
        words: list[object]
        if name in ATTACKS[:3]:
            card = self.victim.bootstrap.read_text().splitlines()[0]
            words = [f"-DfirstSubnet={10 * ATTACKS.index(name)}", "-DtablesEach=56"]
            words += [REAL_ATTACK, name, card, self.victim.running.pid]
        else:
            words = [HOSTILE_PEER, self.victim.bootstrap, (self.site if name == "downloads" else self.mailbox).me, name]
        while True:
            process = launch(args.out / "logs" / name, self.routers[-1].java, *self.attackers, *words)
            await until(lambda: process.poll() is not None, NEVER, 1)
            self.ends[f"{name} {'broke off' if process.returncode else 'finished'}"] += 1
            await sleep(10)

    async def write(self, label: int) -> str:
        since, last = now(), await self.user.transmit(label, bytes(1000), to=self.mailbox.me)
        self.user.ask("close", stream=label)
        note("written", since=since, last=last)
        return "ok" if last.event == "delivered" else str(last.reason or last.error)

    async def watch(self) -> None:
        """Only so that a failure can be traced."""
        while True:
            for who, conn in ("victim", self.mailbox), ("user", self.user):
                note("status", who=who, since=now(), status=await conn.ask("status"))
            await sleep(5)


async def _play() -> None:
    await (siege := Siege()).start()
    spawn(siege.watch())
    for name in ATTACKS:
        if name in args.attacks.split(","):
            spawn(siege.attack(name))
    messages, visits, end = list[asyncio.Future[str]](), [], now() + 60 * args.minutes
    while now() < end and not siege.victim.exited():
        if len(messages) % 5 == 0:
            visits.append(spawn(_visit(siege.site.me)))
        messages.append(spawn(siege.write(len(messages))))
        await sleep(1)
    await asyncio.wait(messages + visits, timeout=120)
    for kind, uses in ("messages", messages), ("visits", visits):
        counts = collections.Counter(use.result() for use in uses if use.done())
        note("measured", what=(what := f"{kind}: {dict(counts)}"))
        fact("no-outcome", kind, len(uses) - counts.total(), 0)
        fact("siege-fails-the-user", what, counts["ok"] >= 0.99 * counts.total(), True)
    if not siege.victim.exited():
        counters = (await siege.mailbox.ask("status"))["counters"]
        fact("dropped-in-reservation", "cells", counters["cells_dropped_in_reservation"], 0)
        peak = re.findall(r"VmHWM:\s+(.*)", (siege.victim.proc / "status").read_text())[0]
        note("measured", what=f"attacks: {dict(siege.ends)}; links evicted: {counters['link_evictions']}; peak: {peak}")


def _choose() -> list[str]:
    known(args.attacks.split(","), [*ATTACKS, "none"])
    return []


SUITE = Suite(
    "siege",
    "Every known flood at one router, which must serve 99 in 100 of an honest user's messages and visits",
    _play,
    {"siege": ""},
    options=[("attacks", ",".join(ATTACKS), "with none, it is the control"), ("minutes", 10.0, "")],
    choose=_choose,
)
