"""Watches the routers' health, and searches what they hold."""

import asyncio
import base64
import contextlib
import json
import os
import re
from asyncio import sleep

from common.application import address, ask
from common.history import note
from common.knobs import WALL
from common.routers import RouterProcess
from common.tasks import within
from router.state import CONSOLE_PORT, MARK, Router, routers, run


async def watch(router: Router) -> None:
    while True:
        await sleep(5)
        if router.exited() and not router.busy:
            router.kill()
            router.start()
        router.note_memory()
        status = await ask(router, "status", {"off_ms": (router.knobs[WALL] - run.epoch) // 1_000_000})
        if status.get("mail_host") == "serving" and router.process:
            router.has_lost_mail = False


async def _metrics(router: Router) -> bytes:
    port = CONSOLE_PORT + router.n
    with contextlib.suppress(OSError):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(f"GET /metrics HTTP/1.1\r\nHost: 127.0.0.1:{port}\r\nConnection: close\r\n\r\n".encode())
        return bytes(await within(20, reader.read(), b""))
    return b""


def memory_holds(router: RouterProcess, needles: list[bytes]) -> bool:
    with open(router.proc / "mem", "rb", 0) as memory, open(router.proc / "maps") as maps:
        for low, high in ([int(x, 16) for x in m.split()[0].split("-")] for m in maps if " rw" in m):
            with contextlib.suppress(OSError):
                if any(map(os.pread(memory.fileno(), high - low, low).__contains__, needles)):
                    return True
    return False


async def inspect_router(router: Router) -> None:
    """Searches all that a relay holds for any destination's key, and every log. The last end is the control."""
    raw = [base64.b32decode(a[:48].upper()) for a in address.values()]
    words = [word for k in raw for word in (k[8:16], k[8:16][::-1])] + [MARK]
    texts = [base64.b32encode(k).lower() for k in raw]
    others = [form for k in raw for form in (k.hex().encode(), *(base64.b64encode(k[i : i + 21]) for i in range(3)))]
    needles = words + texts + others
    public = router.log.read_bytes() + json.dumps(await within(20, ask(router, "status"))).encode()
    public += await _metrics(router)
    held = b"".join(f.read_bytes() for f in router.dir.rglob("*") if f.is_file() and router in run.relays)
    found = any(needle in held for needle in needles)
    if router in (run.relays[-1], next(r for r in routers if r.process), routers[-1]) and not router.exited():
        found = found or memory_holds(router, words + texts[:3])
    if router is routers[-1] and not found:
        note("checker_error", what="the search for keys is blind")
    errors = re.findall(rb".*(?:Internal error|OutOfMemory|Exception in thread).*", public)
    told = [error.decode(errors="replace")[:200] for error in errors[:3]]
    logged = any(needle in public for needle in needles)
    note("inspected", router=router.n, holds=found and router in run.relays, logged=logged, errors=told)
