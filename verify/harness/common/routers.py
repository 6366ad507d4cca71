"""A router's process, and what can be done to it and to its disk."""

import asyncio
import contextlib
import functools
import os
import re
import shutil
import signal
import time
import uuid
from asyncio import sleep
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

from common.disks import drop_unsynced, fresh, remount_image
from common.history import note, now, span
from common.knobs import MONOTONIC, WALL, Knobs
from common.processes import Process, compile_library, hollowmere, launch, sh
from common.settings import args

BOOT_MEMORY = Path(f"/dev/shm/hollowmere-harness-{uuid.uuid4()}")

every_router: list["RouterProcess"] = []


class RouterProcess:
    own_session = False  # Linux divides CPU time by session.

    def __init__(self, name: str = "router", subnet: int = 127) -> None:
        """Each has an address in a /16 of its own."""
        self.n, self.name = len(every_router), name
        every_router.append(self)
        self.ip, self.port = f"{subnet}.{self.n + 1}.0.1", 7470
        self.dir: Path = args.out / f"disks/{self.n}"
        self.log: Path = args.out / f"logs/{self.n}-{name}.log"
        self.bootstrap: Path = args.out / "bootstrap"
        self.options: list[object] = []
        self.memory = BOOT_MEMORY / str(self.n)  # What its machine keeps until a reboot.
        self.environment: dict[str, object] = {"RUNTIME_DIRECTORY": self.memory}
        self.process: Process | None = None
        self.down: float | None = None  # Since when.
        self.cores: list[int] = []  # If it may use only some.
        self.busy = False  # A fault has claimed it.
        self.dir.mkdir(0o700)
        self.memory.mkdir(parents=True)

    @functools.cached_property
    def knobs(self) -> Knobs:
        """Only a process that starts after their first use has the shim."""
        self.environment |= (knobs := Knobs()).environment
        return knobs

    @property
    def running(self) -> Process:
        assert self.process, f"router {self.n} is down"
        return self.process

    @property
    def proc(self) -> Path:
        return Path(f"/proc/{self.running.pid}")

    @property
    def java(self) -> Path:
        return (self.proc / "exe").readlink()

    @property
    def place(self) -> list[object]:
        return ["--data", self.dir, "--listen", f"{self.ip}:{self.port}"]

    def wall_ms(self) -> float:
        """Its clock, as its applications would read it."""
        return time.time() * 1000 + (self.knobs[WALL] / 1e6 if "knobs" in vars(self) else 0)

    async def card(self) -> str:
        return (await hollowmere("card", *self.place)).splitlines()[-1] + "\n"

    def start(self, *options: object) -> None:
        """Any options replace the usual ones, this once."""
        if self.process:
            return
        if self.down:
            note("span", what="down", router=self.n, since=self.down)
        note("started", router=self.n)
        words = args.hollowmere, "router", *self.place, "--bootstrap", self.bootstrap, *(options or self.options)
        pin = ["taskset", "-c", ",".join(map(str, self.cores))] * bool(self.cores)
        self.down, self.process = None, launch(self.log, *pin, *words, env=self.environment, session=self.own_session)

    def exited(self) -> bool:
        return self.process is not None and self.process.poll() is not None

    def _send_kill(self, expected: bool = False) -> Process | None:
        if self.exited() and not expected:
            note("died", router=self.n, name=self.name, code=self.running.returncode)
        process, self.process = self.process, None
        if process:
            self.down = self.down or now()
            process.kill()
        return process

    def kill(self, expected: bool = False) -> None:
        """Notes a crash if it had already ended, unless that is expected."""
        if process := self._send_kill(expected):
            process.wait()

    async def stop(self) -> None:
        """Like `kill`, but the load goes on while it dies."""
        if process := self._send_kill():
            await asyncio.to_thread(process.wait)

    def reboot(self) -> None:
        """While it is down."""
        for entry in self.memory.iterdir():
            if entry.is_dir():
                shutil.rmtree(entry)
            else:
                entry.unlink()

    def pause(self) -> None:
        if self.process:
            self.process.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        if self.process:
            self.process.send_signal(signal.SIGCONT)

    def stopped(self) -> bool:
        return (self.proc / "stat").read_text().rsplit(") ", 1)[1][0] == "T"

    async def freeze(self, seconds: float, suspend: bool = False, wall_too: bool = False) -> None:
        """A suspend is a pause in which the monotonic clock stands still, as when a laptop sleeps."""
        if not self.process:
            return
        with span("pause", self):
            self.pause()
            await sleep(seconds)
            for clock in [MONOTONIC] * suspend + [WALL] * wall_too:
                self.knobs[clock] -= int((seconds - 0.2) * 1e9)
            self.resume()

    def snapshot(self) -> Path:
        """A copy of its disk at one instant."""
        if self.process:
            self.pause()
            with contextlib.suppress(ChildProcessError):  # It has crashed, which `kill` will note.
                os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        shutil.copytree(self.dir, copy := fresh("old"), ignore=shutil.ignore_patterns("*.sock", "filler"))
        self.resume()
        return copy

    def replace_disk(self, source: Path | None = None, keep: str = "") -> None:
        for path in self.dir.iterdir():
            if path.name != keep:
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        if source:
            shutil.copytree(source, self.dir, dirs_exist_ok=True)

    def note_memory(self) -> None:
        """All that the process has written to and holds, within the Java heap or outside it."""
        if self.process and not self.exited():
            sizes = re.findall(r"(?:RssAnon|VmSwap):\s+(\d+)", (self.proc / "status").read_text())
            note("memory", router=self.n, mib=sum(map(int, sizes)) >> 10)


AnyRouter = TypeVar("AnyRouter", bound=RouterProcess)


@contextlib.contextmanager
def reserve(some: list[AnyRouter]) -> Iterator[list[AnyRouter]]:
    """Keeps other faults off these routers."""
    for router in some:
        router.busy = True
    try:
        yield some
    finally:
        for router in some:
            router.busy = False


async def cards_of(some: Iterable[RouterProcess]) -> list[str]:
    at_once = asyncio.Semaphore(4)

    async def card(router: RouterProcess) -> str:
        async with at_once:
            return await router.card()

    return await asyncio.gather(*map(card, some))


async def write_cards(file: Path, some: Iterable[RouterProcess]) -> None:
    file.write_text("".join(await cards_of(some)))


@contextlib.asynccontextmanager
async def testnet(*options: object) -> AsyncIterator[Path]:
    """Twelve routers of `hollowmere testnet`, which no fault touches. Gives their folder."""
    folder = args.out / "net"
    try:
        await hollowmere("testnet", "up", "--routers", 12, "--dir", folder, *options)
        shutil.copy(folder / "bootstrap", args.out)
        yield folder
    finally:
        sh(args.hollowmere, "testnet", "down", "--dir", folder)


def cut_power(some: Sequence[RouterProcess]) -> None:
    """All at once, or each would get back from the others what it lost. Their disks must be from `mount_image`."""
    for router in some:
        drop_unsynced(router.dir)
    for router in some:
        router.kill()
    for router in some:
        remount_image(router.dir)
        router.reboot()
    for router in some:
        router.start()


def disable_syncs(some: Sequence[RouterProcess]) -> None:
    """The control for `cut_power`: with it, confirmed data must be lost."""
    for router in some:
        router.kill()
        sh("sync", "--file-system", router.dir)
        router.environment["LD_PRELOAD"] = compile_library("nosync")
        router.start()
