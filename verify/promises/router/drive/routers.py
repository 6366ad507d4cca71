"""A router's process, and an application's connection to it."""

import asyncio
import base64
import contextlib
import fcntl
import json
import mmap
import os
import pathlib
import signal
import struct
import subprocess
import termios
from asyncio import sleep

from drive.state import (
    CONSOLE_PORT,
    MONOTONIC,
    WALL,
    address,
    args,
    b64,
    digest,
    ids,
    note,
    now,
    rng,
    run,
    span,
    spawn,
    until,
)


class Router:
    def __init__(self, n):
        self.n, self.dir, self.process, self.down, self.conns, self.mood = n, args.out / str(n), None, None, set(), None
        self.ip, self.port, self.floodfill = f"44.{n + 1}.0.1", 7470, n < (args.floodfills or max(4, args.routers // 4))
        self.options = ["--floodfill"] if self.floodfill else ["--never-floodfill"] * bool(args.floodfills)
        self.options += ["--testnet"] * args.testnet + ["--console", str(CONSOLE_PORT + n)]
        self.options += ["--up-kbit", str(args.kbit)] * bool(args.kbit) + ["--log-level", args.log_level]
        self.busy, self.tags, self.wants_reader, self.sam, self.outside = False, set(), False, None, None
        self.has_lost_mail, self.bootstrap = False, args.out / "bootstrap"
        self.environment = {"LD_PRELOAD": str(args.out / "shim.so"), "RECORD_KNOBS": f"{self.dir}.knobs"}
        self.dir.mkdir(0o700)
        with open(f"{self.dir}.knobs", "w+b") as file:
            file.write(bytes(64))
            file.flush()
            self.knobs = memoryview(mmap.mmap(file.fileno(), 64)).cast("q")

    async def cli(self, *words, data=None, check=True):
        child = await asyncio.create_subprocess_exec(
            "setpriv",
            "--pdeathsig=KILL",
            "./hollowmere",
            *map(str, words),
            "--data",
            data or self.dir,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        said = (await child.communicate())[0].decode()
        if child.returncode and check:
            raise RuntimeError(f"{words[0]} {words[1]}: {said.strip()[-200:]}")
        return said if check else child.returncode

    def start(self):
        if self.process:
            return
        pin = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[-args.cores :]))] * bool(args.cores)
        with open(f"{self.dir}.log", "a") as log:
            self.process = subprocess.Popen(
                [
                    *pin,
                    "setpriv",
                    "--pdeathsig=KILL",
                    "./hollowmere",
                    "router",
                    "--data",
                    self.dir,
                    "--listen",
                    f"{self.ip}:{self.port}",
                    "--bootstrap",
                    self.bootstrap,
                    *self.options,
                ],
                stdout=log,
                stderr=log,
                env=os.environ | self.environment,
            )
        if self.down:
            note("span", what="down", router=self.n, since=self.down)
        tags = self.tags | {"nat"} if self.outside else self.tags
        if self.down and self in run.ends:
            note("restart", router=self.n, tags=sorted(tags | {"clock"} if self.knobs[WALL] != run.epoch else tags))
        self.down, self.tags = None, set()

    def kill(self, expected=False):
        if not self.process:
            return
        if self.process.poll() is not None and not expected:
            note("died", router=self.n, code=self.process.returncode)
        self.down = self.down or now()
        self.process.kill()
        self.process.wait()
        self.process = None

    def stopped(self):
        return pathlib.Path(f"/proc/{self.process.pid}/stat").read_text().rsplit(") ", 1)[1][0] == "T"

    async def pause(self, seconds, suspend=False, wall_too=False):
        """A suspend is a pause in which the monotonic clock stands still, as when a laptop sleeps."""
        if not (process := self.process):
            return
        with span("pause", self):
            process.send_signal(signal.SIGSTOP)
            await sleep(seconds)
            for clock in [MONOTONIC] * suspend + [WALL] * wall_too:
                self.knobs[clock] -= int((seconds - 0.2) * 1e9)
            process.send_signal(signal.SIGCONT)

    async def ask(self, op, record=None, **fields):
        async with Conn(self) as conn:
            return await conn.call(op, record, **fields)


class Conn:
    """One application. Replies and events enter the history in the order in which the router wrote them."""

    def __init__(self, router, dest=None, on_event=None, moody=False):
        self.router, self.dest, self.on_event, self.moody = router, dest, on_event, moody
        self.id, self.waiting, self.open, self.outcomes, self.me = next(ids), {}, False, {}, None

    async def __aenter__(self):
        with contextlib.suppress(OSError):
            self.reader, self.writer = await asyncio.open_unix_connection(self.router.dir / "api.sock", limit=1 << 26)
            self.open, self.reading = True, spawn(self.read())
            run.conns.add(self)
            if self.moody:
                self.router.conns.add(self)
        return self

    async def __aexit__(self, *_):
        self.abort()

    def abort(self, by="application"):
        if not self.open:
            return
        self.open = False
        self.writer.transport.abort()
        self.reading.cancel()
        self.router.conns.discard(self)
        run.conns.discard(self)
        for future, record in self.waiting.values():
            if record:
                note("call", **record, ok=None)
            future.done() or future.set_result({})
        for future in self.outcomes.values():
            future.done() or future.set_result("eof")
        note("eof", conn=self.id, router=self.router.n, dest=self.dest, by=by)

    def call(self, op, record=None, **fields):
        future, n = asyncio.get_running_loop().create_future(), next(ids)
        if not self.open:
            return future.set_result({}) or future
        self.waiting[n] = future, record is not None and {
            "op": op,
            "asked": now(),
            "conn": self.id,
            "router": self.router.n,
            **record,
        }
        self.writer.write(json.dumps({"id": n, "op": op, **fields}).encode() + b"\n")
        return future

    async def begin(self, **fields):
        self.me = (await self.call("open", {"to": self.dest, **fields, "hosts": "hosts" in fields}, **fields)).get("address")
        return self.me

    async def send(self, label, dest, msg, size, kind, key=None, answer=False):
        """Returns the outcome, or the error."""
        data, key = f"{msg}\nplain-text-mark".encode() + rng.randbytes(size), key or f"k{next(ids)}"
        record = {
            "msg": msg,
            "stream": label,
            "to": dest,
            "by": self.me,
            "key": key,
            "sum": digest(data),
            "size": size,
            "use": kind,
        }
        outcome = self.outcomes[label, int(msg.split("/")[1])] = asyncio.get_running_loop().create_future()
        run.messages += 1
        try:
            reply = await self.call(
                "send", record, stream=label, key=key, data=b64(data), **({} if answer else {"to": address[dest]})
            )
            return await outcome if reply.get("ok") else reply.get("error")
        finally:
            run.messages -= 1

    def heard(self, line, buffered):
        if line["event"] == "message":
            data = base64.b64decode(line.pop("data"))
            line.update(
                msg=data.split(b"\n")[0].decode(errors="replace")[:40],
                sum=digest(data),
                buffered=buffered,
                ms=now() * 1000 + self.router.knobs[WALL] / 1e6,
            )
        note("event", **line, conn=self.id, router=self.router.n, dest=self.dest)
        if line["event"] in ("delivered", "failed") and (
            outcome := self.outcomes.pop((line["stream"], line["seq"]), None)
        ):
            outcome.done() or outcome.set_result(line.get("reason", "delivered"))
        if self.on_event:
            self.on_event(line)

    async def read(self):
        backlog = 0  # What had been written when a stall ended, and so at an unknown time.
        with contextlib.suppress(OSError):
            while (text := await self.reader.readline()).endswith(b"\n"):
                line, backlog = json.loads(text), backlog - len(text)
                if "event" in line:
                    self.heard(line, backlog >= 0)
                elif (n := line.pop("id", None)) in self.waiting:
                    future, record = self.waiting.pop(n)
                    if record:
                        note("call", **{**line, **record})
                    future.done() or future.set_result(line)
                elif self.on_event:
                    self.on_event({"event": "stray", **line})
                if self.moody and self.router.mood == "stall" and self.dest.startswith(("plain", "box")):
                    self.writer.transport.pause_reading()
                    await until(lambda: self.router.mood != "stall", 1e9)
                    unread = fcntl.ioctl(self.writer.get_extra_info("socket").fileno(), termios.FIONREAD, bytes(4))
                    backlog = len(self.reader._buffer) + struct.unpack("i", unread)[0]
                    self.writer.transport.resume_reading()
        self.abort("router")
