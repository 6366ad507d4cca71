"""Gathers what routers hold and tell, and searches it for destinations' addresses and keys."""

import asyncio
import contextlib
import functools
import http.client
import json
import multiprocessing
import urllib.request
from asyncio import sleep
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from audit.apps import CANARY, Router
from audit.world import World, kept_answers
from common.application import address, ask
from common.history import Entry, fact, note, span
from common.needles import Needles, secrets_of
from common.processes import tied
from common.tasks import spawn, within

Secrets = tuple[tuple[str, bytes], ...]


async def keep_asking(world: World) -> None:
    while True:
        await sleep(20)
        for router in world.routers:
            spawn(_ask(router))
            await sleep(0.2)


async def _ask(router: Router) -> None:
    reply = await within(5, ask(router, "relay_records"), Entry())
    if reply.ok:
        with open(kept_answers(router, "relay_records"), "a") as file:
            file.write(json.dumps(reply["records"]) + "\n")
        await asyncio.to_thread(_save_metrics, router)
        with contextlib.suppress(FileNotFoundError):
            fact("local-only", "socket mode", (router.dir / "api.sock").stat().st_mode & 0o077, 0)


def _save_metrics(router: Router) -> None:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        text = direct.open(f"http://127.0.0.1:{router.port}/metrics", timeout=5).read()
    except (OSError, http.client.HTTPException):  # It has just been stopped. If none is ever saved, the judge says so.
        return
    with open(kept_answers(router, "metrics"), "ab") as file:
        file.write(text)


async def _dump_heap(router: Router) -> None:
    jcmd, pid = router.java.with_name("jcmd"), router.running.pid
    with span("dumped", router):  # With -all, garbage that is not yet collected is there too.
        command = tied(jcmd, pid, "GC.heap_dump", "-all", kept_answers(router, "heap"))
        await (await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.DEVNULL)).wait()


def _secrets(world: World) -> dict[str, bytes]:
    secrets = {"plain text": CANARY}
    for app in world.apps:
        key_file = (app.router.dir / "destinations" / f"{app.name}.key").read_bytes()
        for what, secret in secrets_of(address[app.dest], key_file.split(b"\n", 1)[1][:32]).items():
            secrets[f"{app.dest} {what}"] = secret
    return secrets


@functools.cache
def _needles(secrets: Secrets) -> Needles:
    return Needles(dict(secrets))


def _search(secrets: Secrets, path: Path) -> tuple[int, list[str]]:
    return _needles(secrets).found_in_file(path)


async def dump_and_search(world: World, every_heap: bool) -> None:
    """A host's heap and disk are the positive control. Its log, metrics, status and relay records must be clean too."""
    control = world.having("steady")[-1]
    pure = [router for router in world.having("floodfill", "relay") if router.process]
    dumped = [control] + (pure if every_heap else pure[:2] + pure[-2:])
    await asyncio.gather(*(_ask(router) for router in world.routers))
    for router in dumped:
        await _dump_heap(router)
    places = [(router, "heap", kept_answers(router, "heap")) for router in dumped]
    for router in world.routers:
        places += [(router, kind, kept_answers(router, kind)) for kind in ("log", "relay_records", "metrics", "status")]
        if router is control or not router.hosts:
            places += [(router, "disk", path) for path in router.dir.rglob("*") if path.is_file()]
    secrets = tuple(_secrets(world).items())
    own = tuple(item for item in secrets if item[0].startswith(f"plain{control.n} "))

    async def search(pool: ProcessPoolExecutor, router: Router, place: str, path: Path) -> None:
        is_control = router is control and place in ("heap", "disk")
        size, found = await asyncio.wrap_future(pool.submit(_search, own if is_control else secrets, path))
        where = dict(router=router.n, place=place, file=path.name)
        note("search", **where, size=size, found=found, control=is_control)
        if place == "heap" and (is_control or not found):
            path.unlink(missing_ok=True)

    with ProcessPoolExecutor(2, multiprocessing.get_context("spawn")) as pool:
        await asyncio.gather(*(search(pool, *place) for place in places))
