"""Relays and hosts."""

import contextlib
from asyncio import sleep
from collections.abc import Awaitable, Callable
from pathlib import Path

from common.history import now
from common.knobs import WALL
from common.network import silence_icmp
from common.routers import RouterProcess, cards_of
from common.settings import args
from common.tasks import until
from newsroom.commands import Said, cli, clock_ns
from newsroom.sentences import BEHIND, HANDING_OVER, HAS_TWIN, SWITCH_OFF

RECOVER_S = 120


class Router(RouterProcess):
    own_session, poll_s = True, 3

    def __init__(self, name: str, *role: object) -> None:
        super().__init__(name)
        self.role = role
        self.seat: object = None  # A host's number.
        self.old: list[Path] = []  # Copies of its disk.
        self.reboots = True  # Whether each start is its machine's too.
        routers.append(self)

    def start(self, *options: object, days: int = 0) -> None:
        if (offset := clock_ns(days)) is not None or "knobs" in vars(self):
            self.knobs[WALL] = offset or 0
        if self.reboots and not self.process:
            self.reboot()
        super().start("--testnet", *(options or self.role))

    def restart(self, *options: object, days: int = 0) -> None:
        self.kill()
        self.start(*options, days=days)

    def come_back(self, old: Path | None = None) -> None:
        self.kill()
        self.replace_disk(old)
        self.start()

    def stored(self) -> int:
        """Bytes of files on this host's disk."""
        with contextlib.suppress(OSError):
            return sum(f.stat().st_size for f in self.dir.glob("newsroom/chunks/*"))
        return 0

    async def status(self) -> Said:
        return await cli("status", "status", "--data", self.dir, host=self.name)

    async def says_caught_up(self) -> bool:
        return not (status := await self.status()).code and not status.says(BEHIND)

    async def _poll(self, done: Callable[[], Awaitable[bool]], limit: float) -> bool:
        end = now() + limit
        while now() < end:
            await sleep(self.poll_s)
            if await done():
                return True
        return False

    async def caught_up(self, limit: float = RECOVER_S) -> bool:
        """As the guide says: until `hollowmere status` no longer says that it has not caught up."""
        return await self._poll(self.says_caught_up, limit)

    async def drained(self, limit: float = 200) -> bool:
        """As the guide says of a replaced host: until `hollowmere status` says that it can be switched off."""

        async def says_so() -> bool:
            return (await self.status()).says(SWITCH_OFF)

        return await self._poll(says_so, limit)

    async def handed_over(self, limit: float = 200) -> bool:
        """As the guide says of a twin: until `hollowmere status` no longer says that it may hold mail."""

        async def says_so() -> bool:
            return (status := await self.status()).says(HAS_TWIN) and not status.says(HANDING_OVER)

        return await self._poll(says_so, limit)

    async def online(self) -> bool:
        return await until(lambda: "host is online" in self.log.read_text(), RECOVER_S)


routers: list[Router] = []
relays: list[Router] = []


async def start_relays(count: int = 12, floodfills: int = 5) -> None:
    silence_icmp()
    relays.extend(Router("relay", *["--floodfill"] * (n < floodfills)) for n in range(count))
    cards = await cards_of(relays)
    (args.out / "bootstrap").write_text("".join(cards[:floodfills]))
    (args.out / "everyone").write_text("".join(cards))
    for relay in relays:
        relay.start()
    await sleep(5)
