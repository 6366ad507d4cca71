"""Watches the routers' health, and searches what they hold."""

import asyncio
import base64
import contextlib
import json
import os
import pathlib
import re
from asyncio import sleep

from drive.state import CONSOLE_PORT, WALL, address, note, now, routers, run, within


async def watch(router):
    while True:
        await sleep(5)
        if router.process and router.process.poll() is not None and not router.busy:
            router.kill()
            router.start()
        with contextlib.suppress(OSError, AttributeError, TypeError):
            note(
                "memory",
                router=router.n,
                mib=int(
                    re.search(r"RssAnon:\s+(\d+)", pathlib.Path(f"/proc/{router.process.pid}/status").read_text())[1]
                )
                >> 10,
            )
        status = await router.ask("status", {"off_ms": (router.knobs[WALL] - run.epoch) // 1_000_000})
        if status.get("mail_host") == "serving" and router.process:
            router.has_lost_mail = False


async def watch_self():
    while True:
        since = now()
        await sleep(0.1)
        if now() - since > 0.4:
            note("span", what="checker-stalled", router=None, since=since)


async def inspect(router):
    """Searches all that a relay holds for any destination's key, and every log. A router with destinations is the control."""
    raw = [base64.b32decode(a[:48].upper()) for a in address.values()]
    keys = [word for k in raw for word in (k[8:16], k[8:16][::-1], base64.b32encode(k).lower())] + [b"plain-text-mark"]
    needles = keys + [
        form for k in raw for form in (k.hex().encode(), *(base64.b64encode(k[i : i + 21]) for i in range(3)))
    ]
    public = (
        pathlib.Path(f"{router.dir}.log").read_bytes() + json.dumps(await within(20, router.ask("status"))).encode()
    )
    with contextlib.suppress(OSError):
        reader, writer = await asyncio.open_connection("127.0.0.1", CONSOLE_PORT + router.n)
        writer.write(
            f"GET /metrics HTTP/1.1\r\nHost: 127.0.0.1:{CONSOLE_PORT + router.n}\r\nConnection: close\r\n\r\n".encode()
        )
        public += await within(20, reader.read(), b"")
    held = b"".join(f.read_bytes() for f in router.dir.rglob("*") if f.is_file() and router in run.relays)
    found = any(n in held for n in needles)
    if router in (run.relays[-1], next(r for r in routers if r.process), routers[-1]) and router.process.poll() is None:
        with open(f"/proc/{router.process.pid}/mem", "rb", 0) as memory, open(
            f"/proc/{router.process.pid}/maps"
        ) as maps:
            for low, high in ([int(x, 16) for x in m.split()[0].split("-")] for m in maps if " rw" in m):
                with contextlib.suppress(OSError):
                    held = os.pread(memory.fileno(), high - low, low)
                found = found or any(k in held for k in keys[::3] + keys[1::3] + keys[2:9:3])
    if router is routers[-1] and not found:
        note("checker_error", what="the search for keys is blind")
    errors = re.findall(rb".*(?:Internal error|OutOfMemory|Exception in thread).*", public)
    note(
        "inspected",
        router=router.n,
        holds=found and router in run.relays,
        logged=any(n in public for n in needles),
        errors=[e.decode(errors="replace")[:200] for e in errors[:3]],
    )
