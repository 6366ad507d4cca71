"""Thousands of letters under load.py's faults, for the same judge. The people are RealCrowd, in the lab's tests."""

import argparse
import asyncio
import json
import os
import subprocess

import world
from judge import DESKS
from world import run


class Crowd:
    """Like load.CommandLines."""

    def __init__(self, room: world.Room, args: argparse.Namespace) -> None:
        self.room, self.sources = room, args.sources

    async def start(self) -> None:
        options = subprocess.check_output(["verify/promises/hostile/build", "crowd", run.out / "crowd"], text=True)
        java = os.path.realpath(f"/proc/{world.relays[0].process.pid}/exe")
        words = run.out / "everyone", world.CANARY, run.out / "read", self.sources, *map(self.room.home, DESKS)
        with open(run.out / "logs/crowd", "w") as log:
            self.process = await asyncio.create_subprocess_exec(
                *("setpriv", "--pdeathsig=KILL", java, "-Xmx2g", "-XX:+UseSerialGC", *options.split()),
                *("org.hollowmere.lab.newsroom.RealCrowd", *map(str, words)),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                limit=1 << 24,
            )
        await self.record_until(b"ready\n")

    async def load(self, faults: asyncio.Future[None]) -> None:
        faults.add_done_callback(lambda _: self.process.stdin.write(b"\n"))
        await self.record_until(b"stopped\n")

    async def look_for_the_last_time(self) -> None:
        self.process.stdin.write(b"\n")
        await self.record_until(b"done\n")
        await self.process.wait()

    async def record_until(self, last: bytes) -> None:
        while (line := await self.process.stdout.readline()) != last:
            if not line:
                raise RuntimeError("the crowd has ended: " + (run.out / "logs/crowd").read_text()[-500:])
            said = json.loads(line)
            ended = "hung" if said["t"] - said["since"] > world.HUNG_S else "failed" if said["code"] else "ok"
            world.history.append(world.Said(said, ended=ended, out="", room=self.room.name))
