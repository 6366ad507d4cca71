"""A network of routers with its applications, from start to finish."""

import asyncio
import json
import random
from concurrent.futures import ThreadPoolExecutor

from . import firewall
from .apps import App
from .connection import ask_once
from .record import Record
from .routers import FAKETIME, Router, free_ports
from .traffic import Traffic

ODD_APPS = [
    dict(name="dies", disconnects=True),
    dict(name="slow", behaviour="slow"),
    dict(name="lazybox", behaviour="slow", mailbox=True, disconnects=True),
    dict(name="mute", behaviour="never_acks"),
    dict(name="deaf", behaviour="stops_reading"),
    dict(name="slowdies", behaviour="slow", disconnects=True),
]


class World:
    def __init__(self, launcher, folder, count, seed):
        self.folder, self.seed = folder, seed
        self.record = Record(folder / "record.jsonl")
        self.random = self.random_for("faults")
        self.routers = self._make_routers(launcher, count)
        self.apps, self.traffic, self.winding_down = [], None, False
        self._tasks = set()

    def _make_routers(self, launcher, count):
        roles = ["steady"] * 3 + ["host"] * (count // 5) + ["floodfill"] * max(4, count // 5)
        roles += ["relay"] * (count - len(roles))
        return [
            Router(index, role, port, launcher, self.folder, self.record)
            for index, (role, port) in enumerate(zip(roles, free_ports(count)))
        ]

    def random_for(self, purpose):
        return random.Random(f"{self.seed} {purpose}")

    def having(self, *roles):
        return [router for router in self.routers if router.role in roles]

    def spawn(self, work):
        task = asyncio.ensure_future(work)
        self._tasks.add(task)
        task.add_done_callback(self._finished)
        return task

    def _finished(self, task):
        self._tasks.discard(task)
        if not task.cancelled() and task.exception():
            self.record.add("audit_error", what=repr(task.exception()))

    async def start(self, up_kbit, largest, odd_apps=True, listed=None):
        """Returns once every application is online and the load has begun. `listed` replaces the bootstrap list."""
        self._prepare()
        with ThreadPoolExecutor(4) as pool:
            cards = pool.map(Router.card, listed or self.having("floodfill"))
            (self.folder / "bootstrap").write_bytes(b"".join(cards))
        self.spawn(self.record.watch_own_lag())
        for router in sorted(self.routers, key=lambda router: router.role != "floodfill"):
            router.options += ["--up-kbit", str(router.up_kbit or up_kbit)]
            self._launch(router)
            await asyncio.sleep(0.1)
        self.traffic = Traffic(self, largest)
        self._add_apps(odd_apps)
        while not all(app.address for app in self.apps):
            if self.record.now() > 180:
                raise TimeoutError(f"the network did not form; its logs are in {self.folder}")
            await asyncio.sleep(0.2)
        self.record.add("formed")
        self._begin_load()

    def probers(self, restarted):
        """The applications that may probe a restarted router."""
        return [app for app in self.traffic.senders() if app.router.role == "steady" and not app.disconnects]

    def _begin_load(self):
        self.spawn(self.traffic.converse(per_second=len(self.routers) / 6))
        self.spawn(self.traffic.look_up(per_second=8))

    def _launch(self, router):
        router.options += ["--console", str(router.port)]
        router.start("new")
        self.spawn(self._watch(router))

    def _prepare(self):
        if not firewall.isolated():
            self.record.skip("cut-offs: they need root, unshare, ip and nft")
        self._set_clocks()

    def _set_clocks(self):
        if not FAKETIME:
            return self.record.skip("wrong clocks: they need libfaketime")
        # Only a minority of clocks is ever wrong, since routers take the time from their peers.
        wrong = [self.having(role)[0] for role in ("steady", "host", "floodfill")] + [self.having("steady")[1]]
        for router, seconds in zip(wrong, [3600, -3600, 0, 0]):
            router.set_clock(seconds)

    def _add_apps(self, odd_apps):
        hosts = self.having("steady", "host")
        for place, router in enumerate(hosts):
            self.apps += [App(self, router, "plain"), App(self, router, "box", mailbox=True)]
            if odd_apps:
                self.apps.append(App(self, router, **ODD_APPS[(place + self.seed) % len(ODD_APPS)]))
        for app in self.apps:
            self.spawn(app.run())

    async def _watch(self, router):
        while True:
            await asyncio.sleep(2)
            router.notice_crash()
            router.note_memory()
            asked = self.record.now()
            status = await ask_once(router, "status")
            if status["ok"]:
                with open(self.folder / f"{router.index}.status", "a") as file:
                    file.write(json.dumps(status) + "\n")
                names = "ready", "waiting_for", "clock", "tunnels", "reserved_share", "counters"
                wanted = {name: status.get(name) for name in names}
                self.record.add("status", router=router.index, asked=asked, **wanted)

    async def wind_down(self):
        """Stops the load, and waits out every deadline, so that what comes too late is seen too."""
        self.winding_down = True
        self.record.add("winding_down")
        await asyncio.sleep(64)
        # A request that was written to a frozen router is due only a minute after it has woken.
        await asyncio.sleep(max(0, self.record.last_end.get("frozen", 0) + 64 - self.record.now()))

    async def stop(self):
        self.record.add("finish")
        for task in list(self._tasks):
            task.cancel()
        for process in [router.kill() for router in self.routers]:
            if process:
                process.wait()
