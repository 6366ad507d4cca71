"""The load: conversations, keyed messages, lookups, probes and surges."""

import asyncio
import base64
import binascii
import itertools
import time
from asyncio import sleep
from collections.abc import Callable

from audit.apps import App, Router, any_ended, draw_size, winding_down
from common.application import address, ask
from common.connection import Answer
from common.history import NEVER, Entry, ids, note, now, span
from common.settings import draws
from common.tasks import spawn, until, within


def unhosted_address() -> str:
    key = bytes.fromhex("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a")  # RFC 8032's first.
    checksum = binascii.crc_hqx(b"\1" + key, 0xFFFF).to_bytes(2, "big")
    return base64.b32encode(key + checksum + b"\1").decode().lower() + ".hollow"


def new_label() -> str:
    return f"ours-{next(ids)}"


async def single(sender: App, dest: str, size: int, use: str, key: str | None = None) -> Entry:
    if not (session := sender.session):
        return Entry()
    outcome = await session.send(stream := new_label(), dest, size, use, key)
    session.close_stream(stream)
    return outcome


class Traffic:
    def __init__(self, apps: list[App], probers: Callable[[Router], list[App]]) -> None:
        self.apps, self._probers, self.largest, self.random = apps, probers, 0, draws("traffic")
        address["nobody"] = unhosted_address()

    def senders(self) -> list[App]:
        return [app for app in self.apps if app.session and not app.mailbox and app.behaviour != "stops_reading"]

    async def converse(self, per_second: float) -> None:
        while not winding_down.is_set():
            if senders := self.senders():
                sender = self.random.choice(senders)
                target = self.random.choice([app for app in self.apps if app.router is not sender.router])
                spawn(self._conversation(sender, target))
            await sleep(self.random.expovariate(per_second))

    async def _conversation(self, sender: App, target: App) -> None:
        draw, session, stream = sender.random, sender.session, new_label()
        if not session:
            return
        to = target.dest if draw.random() > 0.02 else "nobody"
        count, gap = draw.choices([(1, 0), (6, 1), (30, 0), (40, 3)], [30, 55, 10, 5])[0]
        closes_early = draw.random() < 0.05  # Closes without waiting for its receipts.
        outcomes: list[Answer] = []
        for turn in range(count):
            ended = any_ended(outcomes, delivered=False)
            size = draw_size(draw, self.largest)
            key = f"{stream}/{turn}" if target.mailbox and draw.random() < 0.7 else None
            outcomes.append(session.send(stream, to, size, "closes_early" if closes_early else "talk", key))
            if key:
                spawn(self._settle(sender, to, size, key, outcomes[-1]))
            if ended:
                note("given_up", to=to, unsent=count - turn - 1, gap=gap)
            await sleep(draw.uniform(0, 2 * gap))
            if ended or winding_down.is_set():  # One message has gone after the failure, to see that it fails too.
                break
        if not closes_early:
            await asyncio.gather(*outcomes)
            await sleep(3)
        session.close_stream(stream)

    async def _settle(self, sender: App, to: str, size: int, key: str, outcome: Answer) -> None:
        """Sends a message again until it is confirmed, and now and then even though it was."""
        for _ in range(4):
            if (await outcome).event == "delivered" and sender.random.random() > 0.15:
                return
            await sleep(sender.random.uniform(0, 20))
            await until(lambda: sender.session, NEVER, 0.5)
            if winding_down.is_set():
                return
            outcome = spawn(single(sender, to, size, "retry", key))

    def send_largest(self) -> None:
        """From each host to the next and back, since a short run may not draw one."""
        for one, other in itertools.pairwise(app for app in self.senders() if app.name == "plain"):
            for sender, target in (one, other), (other, one):
                spawn(single(sender, target.dest, self.largest, "talk"))

    async def look_up(self, per_second: float) -> None:
        draw = draws("lookups")
        while not winding_down.is_set():
            asker = draw.choice([app for app in self.apps if app.behaviour != "stops_reading"])
            dest, ms = draw.choice(self.apps).dest, time.time() * 1000
            if asker.session and draw.random() < 0.85:  # With whatever that destination has cached.
                asker.session.look_up(dest, ms)
            else:
                spawn(within(70, ask(asker.router, "lookup", {"to": dest, "ms": ms}, address=address[dest])))
            await sleep(draw.expovariate(per_second))

    async def probe(self, router: Router) -> None:
        """Tries a restarted router's destinations twice a second, from senders that hold their old leases."""
        dests = [a.dest for a in self.apps if a.router is router and a.behaviour == "prompt" and not a.disconnects]
        note("probing", router=router.n, dests=dests)
        await asyncio.gather(*(self._probe(router, dest) for dest in dests))

    async def _probe(self, router: Router, dest: str) -> None:
        probes, end = list[Answer](), now() + 46
        while now() < end and not any_ended(probes, delivered=True):
            if steady := self._probers(router):
                probes.append(spawn(single(self.random.choice(steady), dest, 64, "probe")))
            await sleep(0.5)

    def _newcomers(self, per_host: int, but: Router | None = None) -> list[App]:
        hosts = dict.fromkeys(app.router for app in self.apps if app.router is not but)
        return [App(router, f"crowd{n}", largest_answer=self.largest) for router in hosts for n in range(per_host)]

    async def surge(self, seconds: float, per_host: int, size: int) -> None:
        """New destinations ask for tunnels on every host, and each sends as fast as four streams can."""

        async def send_unpaced(app: App) -> None:
            while True:
                await sleep(0.2)
                others = [other for other in crowd if other.session and other.router is not app.router]
                if app.session and others:
                    await single(app, app.random.choice(others).dest, size, "surge")

        crowd = self._newcomers(per_host)
        with span("surge"):
            work = [spawn(app.run()) for app in crowd] + [spawn(send_unpaced(app)) for app in crowd for _ in range(4)]
            await sleep(seconds)
            for task in work:
                task.cancel()

    async def crowd(self, target: App, seconds: int, per_second: int) -> None:
        """New destinations on the other hosts open streams to one address, each for one message, and never wait."""
        crowd, began = self._newcomers(5, but=target.router), now()
        for app in crowd:
            spawn(app.run())
        for number in range(seconds * per_second):
            await sleep(began + number / per_second - now())
            spawn(single(self.random.choice(crowd), target.dest, 200, "surge"))

    async def keep_talking(self, sender: App, target: App, count: int) -> None:
        """One stream with a message a second, each of which must be confirmed."""
        session, stream = sender.session, new_label()
        assert session
        for _ in range(count):
            session.send(stream, target.dest, 200, "regular")
            await sleep(1)
        session.close_stream(stream)
