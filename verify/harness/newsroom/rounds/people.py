"""Sources, journalists and the administrator. They act at random."""

import asyncio
import random
from asyncio import sleep
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from common.history import ids, note, now
from common.settings import args, draws
from newsroom.commands import succeeded
from newsroom.files import CANARY, file_of
from newsroom.room import Room
from newsroom.routers import Router

LIMIT_S = 660  # The longest that any command may take: a fetch is documented to end after ten minutes.
PUBLISH_TRIES = 5


class Person:
    def __init__(self, room: Room, name: str, draw: random.Random) -> None:
        self.room, self.name, self.random = room, name, draw
        self.has_faults = self.stopping = False

    async def act(self) -> None:
        raise NotImplementedError

    async def live(self) -> None:
        self.has_faults = True
        while not self.stopping:
            await self.act()
            await sleep(self.random.uniform(0, 2))
        self.has_faults = False

    def conditions(self) -> dict[str, Any]:
        """Some commands are killed, and some run under a wrong date."""
        usual, draw = {"limit": LIMIT_S, "verbatim": True}, self.random.random() if self.has_faults else 1
        if draw < 0.12:
            return {**usual, "kill": self.random.uniform(1, 7)}
        return {**usual, "days": self.random.choice([-40, -3, 3, 40, 100]) if draw < 0.17 else 0}

    def compose(self, chance_of_files: float, sizes: Sequence[int] = ()) -> tuple[dict[str, Any], list[Path]]:
        text = f"m{next(ids)} {CANARY} {self.random.getrandbits(48):012x}"
        count = self.random.choice([1, 2]) if self.random.random() < chance_of_files else 0
        sizes = sizes or [self.random.choice([100, 300_000, 2_000_000, 8_000_000]) for _ in range(count)]
        files = [file_of(0) for _ in sizes]
        for file, size in zip(files, sizes):
            file.write_bytes(CANARY.encode() + self.random.randbytes(size))
        return {"text": text, "sizes": sizes}, files


class Source(Person):
    def __init__(self, room: Room, number: int) -> None:
        super().__init__(room, f"s{number}", draws(number))
        self.consent = "--send-unchecked" if number % 2 else "--no-send-unchecked"

    @property
    def conversations(self) -> list[str]:
        return [who for who in self.room.phrases if who.startswith(f"{self.name}-")]

    def conditions(self) -> dict[str, Any]:
        """Wherever Java might write is the home that is searched."""
        home = args.out / "home"
        java = {"HOLLOWMERE_JAVA_OPTS": f"-Duser.home={home} -Djava.io.tmpdir={home}"}
        return super().conditions() | {"env": java, "cwd": home}

    async def act(self) -> None:
        draw = self.random.random()
        if not self.conversations or draw < 0.1:
            await self.send()
        elif draw < 0.35:
            await self.send(self.random.choice(self.conversations))
        else:
            await self.room.replies(self.random.choice(self.conversations), delete=draw > 0.85, **self.conditions())

    async def send(self, who: str = "", sizes: Sequence[int] = (), options: Sequence[object] = (), **more: Any) -> None:
        letter, files = self.compose(0.35, sizes)
        who = who or f"{self.name}-{next(ids)}"
        await self.room.send(who, *files, options=[*options, self.consent], **letter, **self.conditions(), **more)

    async def visit(self, **more: Any) -> None:
        for who in self.conversations:
            await self.room.replies(who, **self.conditions(), **more)


class Journalist(Person):
    def __init__(self, room: Room, name: str, deletes: bool) -> None:
        super().__init__(room, name, draws(name))
        self.deletes, self.desk, self.next_desk = deletes, name, name
        self.threads: dict[str, list[dict[str, Any]]] = {}

    async def act(self) -> None:
        if self.desk != self.next_desk:
            self.desk, self.threads, self.room.homes[self.name] = self.next_desk, {}, self.room.home(self.next_desk)
        await self.fetch()
        for _ in range(2):
            if self.threads and not self.stopping:
                thread = self.random.choice(sorted(self.threads))
                await (self.delete if self.deletes and self.random.random() < 0.25 else self.reply)(thread)

    async def fetch(self, last: bool = False) -> None:
        """Records the listing with every letter that the desk then holds. Until the last, it reads only changes."""
        listing = await self.room.desk("list", self.name, desk=self.desk, last=last, **self.conditions())
        if not listing.code:
            known, self.threads = {} if last else self.threads, {}
            for row in listing.rows:
                held = known.get(row["id"], [])
                changed = len(held) != row["messages"] or any(letter["files_missing"] for letter in held)
                self.threads[row["id"]] = await self._read(row["id"]) if changed else held
            listing["held"] = [letter for thread in self.threads.values() for letter in thread]

    async def fetch_until_downloading(self) -> None:
        """Kills a listing once a megabyte of some files has arrived, and records what the desk then holds."""
        listing = await self.room.desk("list", self.name, kill=lambda: self.room.is_downloading(self.name))
        rows = succeeded(await self.room.desk("list", self.name, "--offline")).rows
        listing["held"] = [letter for row in rows for letter in await self._read(row["id"])]

    async def _read(self, thread: str) -> list[dict[str, Any]]:
        return [row | {"thread": thread} for row in succeeded(await self.room.read(self.name, thread)).rows]

    async def reply(self, thread: str) -> None:
        letter, files = self.compose(0.25)
        await self.room.reply(self.name, thread, *files, json=False, **letter, **self.conditions())

    async def delete(self, thread: str) -> None:
        msgs = [letter["msg"] for letter in self.threads.pop(thread)]
        await self.room.desk("delete", self.name, thread, json=False, thread=thread, msgs=msgs, **self.conditions())


class Administrator:
    def __init__(self, room: Room, visitor: Journalist) -> None:
        self.room, self.visitor, self.random = room, visitor, draws("administrator")
        self.visitor_listed, self.busy = True, asyncio.Lock()

    async def change_roster(self, delay: float) -> None:
        """Removes one journalist and adds their new desk in turn, or changes the retention."""
        await sleep(delay)
        async with self.busy:
            if self.random.random() < 0.25:
                await self._change("renew", "--retention-days", self.random.randint(7, 60))
            else:
                await self.set_visitor(not self.visitor_listed)

    async def set_visitor(self, listed: bool) -> None:
        if listed:  # A removal is final.
            await self.room.new_desk(self.visitor.next_desk + "+", self.visitor.name)
            self.visitor.next_desk += "+"
        self.visitor_listed, card = listed, self.room.cards[self.visitor.next_desk]
        await self._change(*("add-journalist", card) if listed else ("remove-journalist", self.visitor.name))

    async def replace_host(self, host: Router, *_: object) -> None:
        """What the guide says to do when a host has been seized."""
        host.kill()
        host.replace_disk()
        host.old = [host.snapshot()]
        async with self.busy:
            await self.room.seize(host)
            host.start()
            await self.publish()
            await self.room.sign("invite")
            self.room.invitation = self.room.stick / "invitation"

    async def publish(self) -> None:
        await self.room.publish(PUBLISH_TRIES, who="administrator", limit=LIMIT_S)

    async def _change(self, *change: object) -> None:
        since = now()
        await self.room.sign(*change)
        note("roster", since=since, listed=self.visitor_listed)
        await self.publish()
