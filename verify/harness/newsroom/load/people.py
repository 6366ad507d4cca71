"""Sources and two journalists use the command line at random, and some of their commands are killed."""

import asyncio
from asyncio import sleep
from collections.abc import Awaitable
from pathlib import Path
from typing import Any

from common.history import ids, now
from common.settings import args, rng
from common.tasks import spawn
from newsroom.commands import Said
from newsroom.files import file_of, search
from newsroom.record import DESKS
from newsroom.room import Room
from newsroom.routers import Router
from newsroom.sentences import MAYBE_MORE

SIZES = [0, 1, 5000, 5000, 262_144, 700_000, 3_000_000]


class State:
    room: Room
    loading = listed = True
    losing = False
    took: dict[str, float] = {}  # How long each kind of command last took.
    recovering: list[Router] = []
    signing = asyncio.Lock()


state = State()


def risk(kind: str, chance: float) -> dict[str, Any]:
    """A kill at a random instant. A desk may instead be killed at one of its syncs, or see one write or sync fail."""
    if not state.loading or rng.random() > chance:
        return {}
    if kind in ("send", "replies", "read") or rng.random() < 0.3:
        return {"kill": rng.uniform(0.3, 1) * state.took.get(kind, 3)}
    return {
        "fault": rng.choice(
            [
                f"fsync:signal=KILL:when={rng.randint(1, 12)}",
                f"fsync:error=EIO:when={rng.randint(1, 12)}",
                f"pwrite64:error=ENOSPC:when={rng.randint(1, 60)}",
            ]
        )
    }


async def timed(doing: Awaitable[Said]) -> Said:
    if not (done := await doing).code:
        state.took[done.kind] = min(done.t - done.since, 8)
    return done


def some_files(*counts: int) -> list[Path]:
    return [file_of(rng.choice(SIZES)) for _ in range(rng.choice(counts))]


async def source(number: int) -> None:
    who, files = "", list[Path]()
    while state.loading:
        if who not in state.room.phrases or not files and rng.random() < 0.08:
            who = f"s{next(ids)}"
        if who in state.room.phrases and not files and rng.random() < 0.55:
            await timed(state.room.replies(who, delete=rng.random() < 0.25, **risk("replies", 0.05)))
        else:
            files = files or some_files(0, 1, 1, 3)  # Otherwise this goes on with an upload that was interrupted.
            done = await timed(
                state.room.send(
                    who,
                    *files,
                    text=state.room.compose(rng.choice([1, 100, 20_000])),
                    options=["--send-unchecked" if number % 2 else "--no-send-unchecked"],
                    **risk("send", 0.12),
                )
            )
            if done.ended == "ok" or rng.random() < 0.3:
                files = []
        await sleep(rng.uniform(0, 4))


async def desk(kind: str, who: str, *words: object, **more: Any) -> Said:
    done = await timed(state.room.desk(kind, who, *words, **risk(kind, 0.3), **more))
    if done.ended == "killed":
        search(state.room.home(who), state.room.phrases.values())
    return done


async def read(who: str, thread: str) -> Any:
    for _ in range(40):
        if not (done := await timed(state.room.read(who, thread, **risk("read", 0.1)))).code:
            break
        await sleep(1)
    return done.rows


async def journalist(who: str) -> None:
    """First reads all that a listing shows to be new, so that the history says what each one fetched."""
    known: dict[str, int | None] = {}
    while state.loading:
        rival = spawn(state.room.desk("list", who, rival=True)) if who == "Ada" and rng.random() < 0.3 else None
        listing, changed = await desk("list", who), []
        if rival:
            await rival
        for row in listing.rows if listing.ended == "ok" else ():
            if not row["unread"] and known.get(row["id"]) == row["messages"]:
                continue
            shown = await read(who, row["id"])
            known[row["id"]] = None if any(r["files_missing"] for r in shown) else len(shown)
            changed.append(row["id"])
        listing["swept"] = now()
        for thread in rng.sample(changed, min(len(changed), 3)):
            if state.loading and rng.random() < 0.8:
                await timed(state.room.reply(who, thread, *some_files(0, 0, 1), **risk("reply", 0.3)))
            if state.loading and rng.random() < 0.25:
                await desk("delete", who, thread, thread=thread, msgs=[r["msg"] for r in await read(who, thread)])
                known[thread] = None
        await sleep(rng.uniform(0, 3))


async def last_fetch(who: str) -> Said:
    for _ in range(3):
        if not (listing := await desk("list", who)).code and not listing.says(MAYBE_MORE, "again.", "not caught up"):
            break
    return listing


async def last_look(who: str) -> None:
    listing = await last_fetch(who)
    for row in listing.rows:
        await read(who, row["id"])
    listing.update(swept=now(), last=True)


async def last_visits(sources: list[str]) -> None:
    for who in sources:
        for _ in range(3):
            if not (visit := await state.room.replies(who)).code and not visit.says(MAYBE_MORE):
                break
        visit["last"] = True


class CommandLines:
    """People who start a new process for each thing that they do."""

    async def start(self) -> None:
        pass

    async def load(self, faults: asyncio.Future[None]) -> None:
        await asyncio.gather(*map(journalist, DESKS[:2]), *map(source, range(args.sources)))

    async def look_for_the_last_time(self) -> None:
        await asyncio.gather(*map(last_fetch, DESKS[:2]))  # Sends the replies and deletions that were waiting.
        await asyncio.gather(*map(last_look, DESKS), *(last_visits(list(state.room.phrases)[n::3]) for n in range(3)))
