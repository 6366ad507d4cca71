"""People who use `hollowmere chat`, as its guide says. Only what they type and what it prints is recorded."""

import asyncio
import base64
import contextlib
import functools
import os
import re
import subprocess
from asyncio import sleep
from collections.abc import Awaitable, Callable
from pathlib import Path

from common.application import address, ask
from common.disks import fresh
from common.history import digest, ids, note, now
from common.processes import tied
from common.settings import args, evil, rng
from common.tasks import spawn, until, within
from drops.hosts import MARK
from router.backbone import machine

GROUP, PATIENCE_S = "#desk", 240
Keyboard = Callable[[str], None]


def _enter(keyboard: asyncio.StreamWriter, line: str) -> None:
    if not keyboard.is_closing():
        keyboard.write(f"{line}\n".encode())


class Chatter:
    def __init__(self, name: str, token_file: Path, sleeps: bool) -> None:
        self.name, self.token_file, self.sleeps = name, token_file, sleeps
        self.router = machine(name, *["--sleep", "--sleep-seconds", args.sleep_seconds] * sleeps)
        self.friends: list[str] = []
        self.last_printed = 0.0

    async def run(self, typist: Callable[[Keyboard], Awaitable[None]], ending: str = "quit", wake: bool = True) -> str:
        """It ends by `quit`, by a `kill` of the chat, or by a `crash` of its router. Gives all that it printed."""

        async def listen(screen: asyncio.StreamReader) -> None:
            async for text in screen:
                self.last_printed = now()
                printed.append(note("said", who=self.name, run=run, text=text.decode().rstrip("\n")).text)

        self.router.start()
        while not (await ask(self.router, "status")).ok:
            await sleep(0.3)
        wakes, run, since, printed = wake and self.sleeps, next(ids), now(), list[str]()
        options = "--keep-names", *["--now"] * wakes
        words = "chat", "--data", self.router.dir, "--hosts", self.token_file, *options
        if wakes:
            note("woken", router=self.router.n)
        chat = await asyncio.create_subprocess_exec(
            *tied(args.hollowmere, *words),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=os.environ | {"HOLLOWMERE_PASSPHRASE": "only for this record"},
        )
        keyboard, screen = chat.stdin, chat.stdout
        assert keyboard and screen
        listening = spawn(listen(screen))
        await typist(functools.partial(_enter, keyboard))
        if ending == "crash":
            await self.router.stop()
        keyboard.close()
        await within({"quit": PATIENCE_S, "crash": 5, "kill": 0.001}[ending], chat.wait())
        with contextlib.suppress(ProcessLookupError):
            chat.kill()
        await listening
        note("exited", who=self.name, run=run, since=since, ending=ending, code=await chat.wait())
        return "\n".join(printed)

    async def script(self, *lines: str, quiet: float = 0) -> str:
        """It first waits until the chat has printed nothing for so many seconds."""

        async def typist(enter: Keyboard) -> None:
            since = self.last_printed = now()
            await until(lambda: now() >= self.last_printed + quiet, PATIENCE_S)
            if quiet:
                note("fell_quiet", who=self.name, since=since)
            for line in lines:
                enter(line)

        return await self.run(typist)

    def _say_something(self, enter: Keyboard) -> None:
        to, msg = rng.choice([GROUP, *self.friends]), f"m{next(ids)}"
        enter(f"/to {to}")
        if rng.random() < 0.06:
            (folder := fresh("sent")).mkdir()
            data = MARK + b"\n" + base64.encodebytes(rng.randbytes(rng.choice([100, 30_000, 600_000])))
            (file := folder / f"{msg}.txt").write_bytes(data)
            note("typed", who=self.name, to=to, msg=msg, sum=digest(data))
            enter(f"/file {file}")
        else:
            note("typed", who=self.name, to=to, msg=msg)
            enter(f"{msg} {MARK.decode()}")

    async def visit(self) -> None:
        async def typist(enter: Keyboard) -> None:
            for _ in range(evil.randrange(15, 50)):
                await sleep(rng.choice([0, 0.05, 1]) / args.load + 30 * (self.sleeps and rng.random() < 0.1))
                self._say_something(enter)

        await self.run(typist, evil.choice(["quit", "kill", *["crash"] * (not self.sleeps)]), wake=False)
        if not self.sleeps:
            await self.router.stop()

    async def record_history(self) -> None:
        for other in GROUP, *self.friends:
            lines = (await self.script(f"/to {other}", "/card", "/history 10000")).partition("hollowmere:drop:")[2]
            note("history", who=self.name, to=other, lines=lines.splitlines()[1:])
            (folder := fresh("read")).mkdir()
            await self.script(*(f"/save {number} {folder}" for number in re.findall(r"/save (\d+) keeps", lines)))
            for file in folder.iterdir():
                note("saved", who=self.name, msg=file.stem, sum=digest(file.read_bytes()))


async def introduce(chatters: list[Chatter]) -> None:
    async def show_card(chatter: Chatter) -> None:
        address[f"chat-{chatter.name}"] = re.findall(r"hollowmere:drop:\w+", await chatter.script("/card"))[0]
        chatter.friends = [other.name for other in chatters if other is not chatter]

    await asyncio.gather(*map(show_card, chatters))
    await asyncio.gather(*(c.script(*(f"/add {f} {address[f'chat-{f}']}" for f in c.friends)) for c in chatters))
    for founder in chatters[:1]:
        await founder.script(f"/group {GROUP} {' '.join(founder.friends)}")
    await asyncio.gather(*(member.script(f"/to {GROUP}", quiet=12) for member in chatters[1:]))
