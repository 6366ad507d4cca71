"""People who come and go, and write to each other's drops on the application socket."""

import asyncio
import collections
import re
from asyncio import sleep
from collections.abc import Awaitable, Callable
from pathlib import Path

from common.application import Application, address, ask
from common.connection import Answer
from common.history import Entry, ids, note, now
from common.network import nft
from common.processes import hollowmere, sh
from common.routers import RouterProcess
from common.settings import args, evil, rng
from common.tasks import spawn, until
from drops.hosts import MARK
from router.backbone import machine
from router.record import OUTCOME_S, RECOVER_S

SIZES = [0] * 100 + [200] * 600 + [1500] * 250 + [20_000] * 45 + [150_000] * 4 + [1_048_000]
unread: collections.defaultdict[str, set[object]] = collections.defaultdict(
    set
)  # Only so that a run knows when to end.
read: set[object] = set()
key_of: dict[str, object] = {}


class Person:
    """Without a token it is a stranger, who has no drop."""

    def __init__(self, name: str, token: str | None, sleeps: bool = False) -> None:
        self.dest, self.token, self.sleeps = f"box-{name}" if token else name, token, sleeps
        self.router = machine(name, *["--sleep", "--sleep-seconds", args.sleep_seconds] * sleeps)
        self.unsettled: collections.defaultdict[str, list[str]] = collections.defaultdict(list)  # Keys, by drop.
        self.old_disk: Path | None = None
        self.acknowledges = self.answers = True

    def _send(self, conn: Application, stream: str, dest: str, msg: str, key: str | None, answer: bool) -> Answer:
        def settled(outcome: Answer) -> None:
            stored = outcome.result().event == "delivered"
            if stored and key_of[msg] not in read:
                unread[dest].add(key_of[msg])
            if key and (not stored or rng.random() < 0.05):
                self.unsettled[dest].append(key)  # Settle it by its key, or just repeat it.

        size, key_of[msg] = min(rng.choice(SIZES), args.largest if self.token else 1500), key or msg
        data = f"{msg}\n".encode() + MARK + rng.randbytes(size)
        outcome = conn.post(stream, None if answer else dest, data, key, msg=msg, size=size, use="chat", drop=dest)
        outcome.add_done_callback(settled)
        return outcome

    async def _stream(self, conn: Application, dest: str) -> None:
        label, sent, gap = f"c{next(ids)}", [], rng.choice([0, 0.1, 1])
        for i in range(rng.choice([1, 1, 3, 10, 30])):
            again = self.unsettled[dest] and rng.random() < 0.5
            key = self.unsettled[dest].pop() if again else rng.choice([None, f"k{next(ids)}"])
            sent.append(self._send(conn, label, dest, f"{label}/{i}", key, False))
            await sleep(rng.uniform(0, gap))
            if not conn.open or any(s.done() and s.result().event != "delivered" for s in sent):
                break
        await asyncio.wait(sent)
        conn.call("close", stream=label)

    async def _write(self, conn: Application) -> None:
        while conn.open:
            if others := [dest for dest in address if dest != self.dest and dest.startswith("box")]:
                spawn(self._stream(conn, rng.choice(others)))
            await sleep(rng.expovariate(0.03 if self.sleeps else args.load * (2 if self.token else 0.7)))

    def _receive(self, conn: Application, event: Entry) -> None:
        if event.event != "message":
            return
        if self.acknowledges:
            conn.ack(event)
            read.add(key_of.get(event.msg))
            unread[self.dest].discard(key_of.get(event.msg))
        writer = next((dest for dest, drop in address.items() if drop[:90] == (event.reply_to or "")[:90]), None)
        if writer and self.answers and not conn.sent[event.stream] and rng.random() < 0.02:
            self._send(conn, event.stream, writer, f"a{next(ids)}/0", None, True)

    async def session(self, writing: Callable[[], Awaitable[object]] | None, patient: bool = True) -> None:
        """It writes for as long as `writing` lasts, or else reads to the end. Its router stays on."""
        self.router.start()
        self.acknowledges, self.answers, since = True, bool(writing), now()
        place = {"mailbox": True, "hosts": self.token} if self.token else {}
        while now() < since + RECOVER_S:
            async with Application(self.router, self.dest, lambda event: self._receive(conn, event)) as conn:
                opened = conn.call("open", {"to": self.dest, "name": "me"}, name="me", publish=False, **place)
                if not (reply := await opened).ok:
                    await sleep(0.5)
                    continue
                if reply.drop and (self.dest not in address or evil.random() < 0.5):  # An old text must work too.
                    address[self.dest] = reply.drop
                if writing:
                    writer = spawn(self._write(conn))
                    await writing()
                    writer.cancel()
                else:
                    waiting, began = unread[self.dest], now()
                    while (left := len(waiting)) and await until(lambda: len(waiting) < left, RECOVER_S):
                        pass
                    await sleep(8)  # For any mail that should not come.
                    note("read_all", to=self.dest, conn=conn.id, since=began)
                self.answers = False
                if patient:
                    await until(lambda: not conn.outcomes, 3 * OUTCOME_S)
                else:
                    await self.router.stop()
                return

    async def visit(self) -> None:
        """Comes online for a while. Half of the visits leave mail unacknowledged, and half end in a kill under load."""

        async def stay() -> None:
            await sleep(evil.uniform(4, 12))
            self.acknowledges = evil.random() < 0.5
            await sleep(evil.uniform(1, 8))

        async def only_glance() -> None:
            self.acknowledges = False
            await sleep(evil.uniform(2, 8))

        await self.session(only_glance if evil.random() < 0.25 else stay, evil.random() < 0.5)
        await self.router.stop()
        if self.dest in address:
            await self._change_machines(evil.choice(["same", "same", "new", "old"]))

    async def _change_machines(self, which: str) -> None:
        note("machine", to=self.dest, which=which)
        if which == "new":
            await self.move()
        elif which == "old" and self.old_disk:
            self.router.replace_disk(self.old_disk)
        else:
            self.old_disk = self.router.snapshot()

    async def move(self) -> None:
        """To a machine at another address, which has only the keys and does not sleep."""
        await self.router.stop()
        keys = args.out / f"{self.dest}.key"
        if not keys.exists():
            await hollowmere("keys", "export", "--plain", "me", keys, "--data", self.router.dir)
        self.router, self.sleeps, self.old_disk = machine(self.router.name), False, None
        self.router.log.touch()
        await hollowmere("keys", "import", "me", keys, "--data", self.router.dir)


async def watch_sleeper(router: RouterProcess) -> None:
    """Counts its packets in the firewall, between two answers of its own to whether it sleeps."""
    table, own = f"table ip count{router.n}", f"ip saddr {router.ip} ip protocol != icmp"
    nft(f"{table} {{ chain c {{ type filter hook output priority -1; {own} counter; }}; }}")
    while True:
        since, before = now(), await ask(router, "status")
        listing = await asyncio.to_thread(sh, "nft", "list", *table.split())
        states = [before.sleep, (await ask(router, "status")).sleep]
        note(
            "packets", router=router.n, since=since, count=int(re.findall(r"packets (\d+)", listing)[0]), states=states
        )
        await sleep(0.5)
