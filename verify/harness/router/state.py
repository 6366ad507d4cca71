"""What all parts of one run share."""

import asyncio
import os
import time
from pathlib import Path

from common.application import Application, applications
from common.history import ids, note
from common.knobs import WALL
from common.processes import hollowmere
from common.routers import RouterProcess
from common.settings import args, rng

SIZES = [0] * 10 + [200] * 50 + [1500] * 25 + [20_000] * 12 + [150_000] * 2
NAMES, SITE_PORT, SOCKS_PORT, SAM_PORT, CONSOLE_PORT = ("plain", "box", "src", "site"), 8000, 9000, 10_000, 11_000
SUBNET, MARK = 44, b"plain-text-mark"


class Router(RouterProcess):
    def __init__(self) -> None:
        super().__init__(subnet=SUBNET)
        self.port += 1  # Its NAT must know the port, and a hidden router would trade the usual one for a secret.
        self.floodfill = self.n < (args.floodfills or max(4, args.routers // 4))
        self.options += ["--floodfill"] if self.floodfill else ["--never-floodfill"] * bool(args.floodfills)
        self.options += ["--testnet"] * args.testnet + ["--console", str(CONSOLE_PORT + self.n)]
        self.options += ["--up-kbit", str(args.kbit)] * bool(args.kbit) + ["--log-level", args.log_level]
        self.cores = sorted(os.sched_getaffinity(0))[-args.cores :] if args.cores else []
        self.mood: str | None = None  # Its readers `stall`, or are `mute`.
        self.tags: set[str] = set()  # What is special about its next start.
        self.sam: asyncio.StreamWriter | None = None
        self.outside: tuple[str, int] | None = None  # Behind NAT.
        self.wants_reader = self.has_lost_mail = False

    def start(self, *options: object) -> None:
        if self.process:
            return
        restarts = self.down and self in run.ends
        super().start(*options)
        if restarts:
            tags = [*self.tags, *["nat"] * bool(self.outside), *["clock"] * (self.knobs[WALL] != run.epoch)]
            note("restart", router=self.n, tags=sorted(tags))
        self.tags = set()

    async def cli(self, *words: object, data: Path | None = None) -> str:
        return await hollowmere(*words, "--data", data or self.dir)


class Conn(Application):
    router: Router

    async def send(
        self, label: str, dest: str | None, msg: str, size: int, use: str, key: str | None = None
    ) -> str | None:
        """Gives "delivered", or the reason, or the error."""
        data = f"{msg}\n".encode() + MARK + rng.randbytes(size)
        last = await self.post(label, dest, data, key or f"k{next(ids)}", msg=msg, size=size, use=use)
        return last.reason or last.error or last.event or None


class Run:
    relays: list[Router]
    prober: Router
    ends: list[Router]  # They have the applications.
    hostile: list[Router]
    dests: list[str]

    def __init__(self) -> None:
        self.loading = self.probing = True
        self.visits = self.epoch = 0  # The second is how far every clock is moved, in nanoseconds.
        self.away: set[str] = set()
        self.reached: dict[str, float] = {}
        self.hosts: list[Router] = []
        self.place: dict[str, object] = {"one_copy": True}  # Where the mail of each `box` is.


run = Run()
routers: list[Router] = []
sam_keys: dict[tuple[int, str], dict[str, str]] = {}


def true_ms() -> float:
    return time.time() * 1000 + run.epoch / 1e6


def reached(router: Router, since: float) -> bool:
    return all(run.reached.get(f"{name}{router.n}", 0) >= since for name in ("plain", "box"))


def opened(prefix: str) -> list[Conn]:
    return [conn for conn in applications if isinstance(conn, Conn) and conn.me and conn.dest.startswith(prefix)]
