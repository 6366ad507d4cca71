"""Router processes, their disks and their wall clocks."""

import asyncio
import contextlib
import functools
import glob
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

FAKETIME = next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)


@functools.cache
def _own_block():
    """The lowest hundred ports that no other audit has, and a socket that keeps others out while this one runs."""
    lock = socket.socket(socket.AF_UNIX)
    for first in range(10_000, 30_000, 100):
        with contextlib.suppress(OSError):
            lock.bind(f"\0hollowmere-audit-{first}")
            return first, lock
    raise OSError("no free ports")


def free_ports(count):
    """Ports below the ephemeral range, so that none is taken while its router is down."""
    ports = []
    for port in range(_own_block()[0], 32_000):
        with socket.socket(type=socket.SOCK_DGRAM) as udp, socket.socket() as tcp:
            try:
                udp.bind(("127.0.0.1", port))
                tcp.bind(("127.0.0.1", port))
            except OSError:
                continue
        ports.append(port)
        if len(ports) == count:
            return ports
    raise OSError("no free ports")


class Router:
    """A role is `steady` (hosts, and is never stopped), `host`, `floodfill` or `relay`."""

    def __init__(self, index, role, port, launcher, folder, record):
        self.index, self.role, self.port = index, role, port
        self.launcher, self.folder, self.record = launcher, folder, record
        self.bootstrap = self.folder / "bootstrap"
        self.data, self.old_copy = folder / str(index), folder / f"{index}.old"
        self._off_s = self._earlier_off_s = self._clock_set_at = 0
        self.log, self.clock_file = folder / f"{index}.log", folder / f"{index}.clock"
        self.options = ["--floodfill"] if role == "floodfill" else []
        self.ip, self.testnet = "127.0.0.1", True
        self.process = self.identity = self.copied_at = None
        self.up_kbit = None  # If it differs from the others'.
        self.busy = False  # A fault has claimed it.

    @property
    def hosts(self):
        return self.role in ("steady", "host")

    def _place(self):
        return ["--data", self.data, "--listen", f"{self.ip}:{self.port}"]

    def card(self):
        return subprocess.run([self.launcher, "card", *self._place()], stdout=subprocess.PIPE, check=True).stdout

    def start(self, disk):
        environment = dict(os.environ)
        if self.clock_file.exists():
            environment.update(
                LD_PRELOAD=FAKETIME,
                FAKETIME_TIMESTAMP_FILE=str(self.clock_file),
                FAKETIME_CACHE_DURATION="1",
                FAKETIME_DONT_FAKE_MONOTONIC="1",
                FAKETIME_FORCE_MONOTONIC_FIX="0",
                FAKETIME_DISABLE_SHM="1",
                NO_FAKE_STAT="1",
            )
        mode = ["--testnet"] if self.testnet else ["--relay", "--public-location"]
        command = [self.launcher, "router", *mode, "--log-level", "trace", *self._place()]
        command += ["--bootstrap", self.bootstrap, *self.options]
        self.record.add("start", router=self.index, disk=disk, copied_at=self.copied_at)
        with open(self.log, "ab") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment)

    def notice_crash(self):
        if self.process and self.process.poll() is not None:
            self.record.add("crash", router=self.index, code=self.process.returncode)
            self.record.add("begin", what="down", router=self.index)
            self.process = None

    def kill(self):
        self.notice_crash()
        process, self.process = self.process, None
        if process:
            self.record.add("begin", what="down", router=self.index)
            process.kill()
        return process

    async def stop(self):
        if process := self.kill():
            await asyncio.to_thread(process.wait)

    async def restart(self, disk):
        await asyncio.to_thread(self._swap_disk, disk)
        self.record.add("end", what="down", router=self.index)
        self.start(disk)

    def _swap_disk(self, disk):
        if disk == "old":
            shutil.rmtree(self.data)
            shutil.copytree(self.old_copy, self.data)
        elif disk == "empty":  # Only the destinations' keys remain.
            for path in self.data.iterdir():
                if path.name != "destinations":
                    shutil.rmtree(path) if path.is_dir() else path.unlink()

    async def freeze(self, seconds):
        with self.record.span("frozen", self.index):
            self._signal(signal.SIGSTOP)
            await asyncio.sleep(seconds)
            self._signal(signal.SIGCONT)

    def _signal(self, number):
        if self.process:
            self.process.send_signal(number)

    async def copy_disk(self):
        with self.record.span("copied", self.index):
            self._signal(signal.SIGSTOP)
            await asyncio.sleep(0.05)  # Until every thread has stopped.
            await asyncio.to_thread(shutil.copytree, self.data, self.old_copy, ignore=shutil.ignore_patterns("*.sock"))
            self.copied_at = self.record.now()
            self._signal(signal.SIGCONT)

    def note_memory(self):
        """All that the process has written to and holds, within the Java heap or outside it."""
        if self.process:
            sizes = re.findall(r"(?:RssAnon|VmSwap):\s+(\d+)", Path(f"/proc/{self.process.pid}/status").read_text())
            self.record.add("memory", router=self.index, mib=sum(map(int, sizes)) >> 10)

    def wall_clock(self):
        """As its applications would read it. libfaketime takes up to a second to notice that it has been set."""
        just_set = time.monotonic() - self._clock_set_at < 3
        return time.time() + (min(self._off_s, self._earlier_off_s) if just_set else self._off_s)

    def set_clock(self, seconds):
        """The first call must come before the process starts."""
        draft = self.clock_file.with_suffix(".draft")
        draft.write_text(f"{seconds:+d}\n")
        draft.rename(self.clock_file)
        self._earlier_off_s, self._off_s, self._clock_set_at = self._off_s, seconds, time.monotonic()
        self.record.add("clock", router=self.index, off_s=seconds)
