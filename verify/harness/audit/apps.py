"""Routers with roles, and applications. Each holds one destination, and reconnects when it can."""

import asyncio
import dataclasses
import hashlib
import random
from asyncio import sleep
from collections.abc import Iterable
from pathlib import Path

from common.application import Application, address, numbered
from common.connection import Answer
from common.history import NEVER, Entry, ids, now, span
from common.knobs import WALL
from common.routers import RouterProcess
from common.settings import draws
from common.tasks import spawn
from router.record import mailbox

# Most payloads carry this, so that a search can tell whether a relay ever held plain text.
CANARY = hashlib.sha256(b"a source's words").digest()
MIB = 1 << 20
winding_down = asyncio.Event()


class Router(RouterProcess):
    """A role is `steady` (hosts, and is never stopped), `host`, `floodfill` or `relay`."""

    def __init__(self, role: str, subnet: int = 127, public: bool = False) -> None:
        super().__init__(role, subnet)
        self.role, self.hosts = role, role in ("steady", "host")
        self.options += ["--relay", "--public-location"] if public else ["--testnet"]
        self.options += ["--log-level", "trace", *["--floodfill"] * (role == "floodfill")]
        self.identity = b""
        self.up_kbit = 0  # If it differs from the others'.
        self.old_copy: tuple[Path, float] | None = None  # And when it was made.

    async def copy_disk(self) -> None:
        with span("copied", self):
            self.old_copy = await asyncio.to_thread(self.snapshot), now()

    async def come_back(self, disk: str) -> None:
        """With its disk `kept`, `old`, or `empty` but for the destinations' keys."""
        if disk != "kept":
            source, copied_at = self.old_copy if disk == "old" and self.old_copy else (None, None)
            with span("amnesia", self, disk=disk, copied_at=copied_at):
                await asyncio.to_thread(self.replace_disk, source, keep="" if source else "destinations")
        self.start()

    def set_clock(self, seconds: int) -> None:
        with span("clock", self, off_s=seconds):
            self.knobs[WALL] = seconds * 10**9


def draw_size(draw: random.Random, largest: int) -> int:
    ranges = [(8, 900), (900, 8192), (8192, 131_072), (131_072, MIB), (MIB, MIB)]
    return min(largest, draw.randint(*draw.choices(ranges, [85, 12, 2.4, 0.4, 0.2])[0]))


def any_ended(outcomes: Iterable[Answer], delivered: bool) -> bool:
    return any(each.done() and (each.result().event == "delivered") == delivered for each in outcomes)


@dataclasses.dataclass(eq=False)
class App:
    router: Router
    name: str
    behaviour: str = "prompt"  # Or `slow` (acks late), `never_acks` or `stops_reading` (for a while).
    disconnects: bool = False
    largest_answer: int = 0  # With 0 it never answers.
    session: "Session | None" = None

    def __post_init__(self) -> None:
        self.dest = self.name + "@" * self.name[-1].isdigit() + str(self.router.n)
        self.mailbox, self.random = mailbox(self.dest), draws(f"{self.router.n} {self.name}")

    async def run(self) -> None:
        while True:
            async with Session(self) as session:
                if await session.begin(self.behaviour, name=self.name, mailbox=self.mailbox, one_copy=self.mailbox):
                    address[self.dest], session.opened_at = session.me, now()
                    await self._hold(session)
                elif session.open:
                    session.abort()
                    await sleep(0.5)
            if session.hung_up and not winding_down.is_set():
                await sleep(self.random.choice([0, 0.5, 3, 10, 40]))
            await sleep(0.1)

    async def _hold(self, session: "Session") -> None:
        self.session, misbehaviour = session, spawn(self._misbehave(session))
        try:
            await session.closed.wait()
        finally:
            misbehaviour.cancel()
            self.session = None

    async def _misbehave(self, session: "Session") -> None:
        while self.disconnects or self.behaviour == "stops_reading":
            await sleep(self.random.uniform(3, 70 if self.disconnects else 20))
            if winding_down.is_set():
                return
            if self.disconnects:
                session.hung_up = session.open
                session.abort()
            else:
                await session.stop_reading(sleep(self.random.choice([5, 30, 75])))


class Session(Application):
    """One connection of an application."""

    def __init__(self, app: App) -> None:
        super().__init__(app.router, app.dest, self._on_event)
        self.app, self.random, self.hung_up, self.opened_at = app, app.random, False, NEVER
        self.closed_streams, self._late = set[str](), set[str]()

    def send(self, stream: str, dest: str | None, size: int, use: str, key: str | None = None) -> Answer:
        number = next(ids).to_bytes(8, "big")
        msg = numbered[number] = f"{self.id}.{stream}/{self.sent[stream]}"
        data = (number + CANARY + self.random.randbytes(size))[:size]
        return self.post(stream, dest, data, key, msg=msg, size=size, use=use)

    def close_stream(self, stream: str) -> None:
        self.call("close", {"stream": stream}, stream=stream)

    def _on_event(self, event: Entry) -> None:
        if event.event == "closed":
            self.closed_streams.add(event.stream)
        if event.event == "message" and event.get("deadline", NEVER) <= event.ms:
            self._late.add(event.stream)
        if event.event != "message" or event.stream in self._late:
            return
        app, loading = self.app, not winding_down.is_set()
        if app.behaviour == "slow" and (loading or not app.mailbox):
            pause = self.random.uniform(55, 65) if self.random.random() < 0.1 else self.random.uniform(0, 15)
            asyncio.get_running_loop().call_later(pause, self.ack, event)
        elif app.behaviour != "never_acks":
            self.ack(event)
        answers = app.behaviour == "prompt" and app.largest_answer and not app.mailbox and loading
        if answers and not event.stream.startswith("ours-") and self.random.random() < 0.25:
            self.send(event.stream, None, draw_size(self.random, app.largest_answer), "answer")
