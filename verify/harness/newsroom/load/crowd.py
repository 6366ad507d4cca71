"""Thousands of letters under a load's faults, for the same judge. The people are RealCrowd, in the lab's tests."""

import asyncio
import json
import subprocess
import time

from common.history import history, now
from common.processes import build_hostile, tied
from common.settings import args
from newsroom.commands import HUNG_S, Said
from newsroom.files import CANARY
from newsroom.load.people import CommandLines, state
from newsroom.record import DESKS
from newsroom.routers import relays


class Crowd(CommandLines):
    async def start(self) -> None:
        java = relays[0].java, "-Xmx2g", "-XX:+UseSerialGC", *build_hostile("crowd").split()
        words = args.out / "everyone", CANARY, args.out / "read", args.sources, *map(state.room.home, DESKS)
        with open(args.out / "logs/crowd", "w") as log:
            self.process = await asyncio.create_subprocess_exec(
                *tied(*java, "org.hollowmere.lab.newsroom.RealCrowd", *words),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                limit=1 << 24,
            )
        await self.record_until(b"ready\n")

    async def load(self, faults: asyncio.Future[None]) -> None:
        faults.add_done_callback(lambda _: self._prompt())
        await self.record_until(b"stopped\n")

    async def look_for_the_last_time(self) -> None:
        self._prompt()
        await self.record_until(b"done\n")
        await self.process.wait()

    def _prompt(self) -> None:
        assert self.process.stdin
        self.process.stdin.write(b"\n")

    async def record_until(self, last: bytes) -> None:
        assert self.process.stdout
        while (line := await self.process.stdout.readline()) != last:
            if not line:
                raise RuntimeError("the crowd has ended: " + (args.out / "logs/crowd").read_text()[-500:])
            said = json.loads(line)
            # Its times are by the wall clock. The offset is rounded, so that equal times stay equal.
            suspended = round(time.time() - now())
            said.update(t=said["t"] - suspended, since=said["since"] - suspended)
            if "swept" in said:
                said["swept"] -= suspended
            ended = "hung" if said["t"] - said["since"] > HUNG_S else "failed" if said["code"] else "ok"
            history.append(Said(said, ended=ended, out="", room=state.room.name))
