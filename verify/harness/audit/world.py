"""A network of routers with its applications, from start to finish."""

import json
import shutil
from asyncio import sleep
from collections.abc import Iterator, Sequence
from pathlib import Path

from audit.apps import App, Router, winding_down
from audit.traffic import Traffic
from common.application import address, ask, end_load
from common.history import Entry, history, note, now
from common.network import free_ports, isolated
from common.routers import write_cards
from common.settings import args, draws
from common.tasks import spawn, until, within

ODD_APPS = [  # A name, a behaviour, and whether it disconnects.
    ("dies", "prompt", True),
    ("slow", "slow", False),
    ("lazybox", "slow", True),
    ("mute", "never_acks", False),
    ("deaf", "stops_reading", False),
    ("slowdies", "slow", True),
]
FORMS_WITHIN_S, LAST_WAIT_S = 180, 64


def kept_answers(router: Router, kind: str) -> Path:
    """A file of all that it has said, for the search."""
    return router.log.with_suffix(f".{kind}")


class World:
    def __init__(self, count: int) -> None:
        self.began, self.random = now(), draws("faults")
        self.routers = self._make_routers(count)
        self.apps: list[App] = []
        self.traffic = Traffic(self.apps, self.probers)
        self.movable_clocks: list[Router] = []

    def _make_routers(self, count: int) -> list[Router]:
        """They share one address, so that no namespace is needed."""
        roles = ["steady"] * 3 + ["host"] * (count // 5) + ["floodfill"] * max(4, count // 5)
        routers = [Router(role) for role in roles + ["relay"] * (count - len(roles))]
        for router, port in zip(routers, free_ports()):
            router.ip, router.port = "127.0.0.1", port
        return routers

    def having(self, *roles: str) -> list[Router]:
        return [router for router in self.routers if router.role in roles]

    async def start(self, up_kbit: int, largest: int, odd_apps: bool = True, listed: Sequence[Router] = ()) -> None:
        """Returns once every application is online and the load has begun. `listed` replaces the bootstrap list."""
        self._prepare()
        await write_cards(args.out / "bootstrap", listed or self.having("floodfill"))
        for router in sorted(self.routers, key=lambda router: router.role != "floodfill"):
            router.options += ["--up-kbit", router.up_kbit or up_kbit]
            self._launch(router)
            await sleep(0.1)
        self.traffic.largest = largest
        self.apps += self._make_apps(odd_apps)
        for app in self.apps:
            spawn(app.run())
        if not await until(lambda: all(app.dest in address for app in self.apps), self.began + FORMS_WITHIN_S - now()):
            raise TimeoutError("the network did not form")
        note("loaded", routers=len(self.routers))
        self._begin_load()

    def probers(self, restarted: Router) -> list[App]:
        """The applications that may probe a restarted router."""
        return [app for app in self.traffic.senders() if app.router.role == "steady" and not app.disconnects]

    def _begin_load(self) -> None:
        spawn(self.traffic.converse(per_second=len(self.routers) / 6))
        spawn(self.traffic.look_up(per_second=8))

    def _launch(self, router: Router) -> None:
        router.options += ["--console", router.port]
        router.start()
        spawn(self._watch(router))

    def _prepare(self) -> None:
        if not isolated():
            note("skipped", what="cut-offs: they need a network namespace, ip and nft")
        if not shutil.which("cc"):
            note("skipped", what="wrong clocks: they need cc")
            return
        # Only a minority of clocks is ever wrong, since routers take the time from their peers.
        wrong = [self.having(role)[0] for role in ("steady", "host", "floodfill")] + [self.having("steady")[1]]
        for router, seconds in zip(wrong, [3600, -3600, 0, 0]):
            router.set_clock(seconds)
        self.movable_clocks = [router for router in self.routers if router in wrong]

    def _make_apps(self, odd_apps: bool) -> Iterator[App]:
        for place, router in enumerate(self.having("steady", "host")):
            yield App(router, "plain", largest_answer=self.traffic.largest)
            yield App(router, "box")
            if odd_apps:
                name, behaviour, disconnects = ODD_APPS[(place + args.seed) % len(ODD_APPS)]
                yield App(router, name, behaviour, disconnects, self.traffic.largest)

    async def _watch(self, router: Router) -> None:
        while True:
            await sleep(2)
            if router.exited():
                router.kill()
            router.note_memory()
            if (status := await within(70, ask(router, "status", {}), Entry())).ok:
                with open(kept_answers(router, "status"), "a") as file:
                    file.write(json.dumps(status) + "\n")

    async def wind_down(self) -> None:
        """Stops the load, and waits out every deadline, so that what comes too late is seen too."""
        winding_down.set()
        await sleep(LAST_WAIT_S)
        # A request that was written to a frozen router is due only a minute after it has woken.
        woken = max((e.t for e in history if e.what == "pause"), default=0)
        await sleep(woken + LAST_WAIT_S - now())

    def finish(self) -> None:
        """A reader needs the last 15 s to have read and acknowledged everything."""
        end_load(away=(app.dest for app in self.apps if not app.session or app.session.opened_at > now() - 15))
