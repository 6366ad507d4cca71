"""What all parts of one run share: its options, its history, and ways to wait."""

import argparse
import asyncio
import base64
import contextlib
import hashlib
import itertools
import random
import subprocess
import time
import types
from asyncio import sleep


SIZES = [0] * 10 + [200] * 50 + [1500] * 25 + [20_000] * 12 + [150_000] * 2

NAMES, SITE_PORT, SOCKS_PORT, SAM_PORT, CONSOLE_PORT = ("plain", "box", "src", "site"), 8000, 9000, 10_000, 11_000

WALL, MONOTONIC, FREEZE, KILL, SLOW, ERRORS = range(6)

args = argparse.Namespace()  # `record` parses its options into this.
rng, evil = random.Random(), random.Random()  # One draws the load, and the other the faults.

history, routers, address, sam_keys, ids, now = [], [], {}, {}, itertools.count(), time.time

run = types.SimpleNamespace(
    loading=True, probing=True, tasks=set(), away=set(), conns=set(), reached={}, messages=0, visits=0, epoch=0
)
run.hosts, run.place = [], {"one_copy": True}  # Where the mail of each `box` is.


def note(kind, **fields):
    history.append({"kind": kind, "t": now(), **fields})


def fact(rule, what, got, *allowed):
    note("fact", rule=rule, what=what, got=got, allowed=allowed)


def true_ms():
    return now() * 1000 + run.epoch / 1e6


def digest(data):
    return hashlib.sha256(data).hexdigest()[:16]


def b64(data):
    return base64.b64encode(data).decode()


def code(reply):
    return "ok" if reply.get("ok") else reply.get("error")


def sh(*words):
    subprocess.run(list(map(str, words)), check=True)


def spawn(work):
    task = asyncio.ensure_future(work)
    run.tasks.add(task)
    task.add_done_callback(run.tasks.discard)
    task.add_done_callback(
        lambda t: t.cancelled() or not t.exception() or note("checker_error", what=f"{t.get_coro()}: {t.exception()!r}")
    )
    return task


@contextlib.contextmanager
def span(what, *some):
    since = now()
    try:
        yield
    finally:
        for router in some or [None]:
            note("span", what=what, router=router and router.n, since=since)


def reached(router, since):
    return all(run.reached.get(f"{name}{router.n}", 0) >= since for name in ("plain", "box"))


async def until(condition, limit, step=0.25):
    end = now() + limit
    while not condition() and now() < end:
        await sleep(step)
    return condition()


async def within(limit, work, otherwise=None):
    try:
        return await asyncio.wait_for(work, limit)
    except asyncio.TimeoutError:
        return otherwise
