"""Three hosts, and the calls of a client to them."""

from __future__ import annotations

import collections
from collections.abc import Generator
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar

import rules
from records import ERASED, FLOOR, V0, Facts, Id, Record, Store, merge

if TYPE_CHECKING:
    from world import World


T = TypeVar("T")
Task = Generator[Any, Any, T]
Place = int | str  # A router, or "sender".


class Unavailable(Exception):
    pass


class Client:
    """A task of one router or sender. Its methods are generators, which the world runs."""

    is_writer = False

    store: Store
    holders: dict[Id, set[int | None]]
    cached: Facts | None

    def __init__(self, world: World, place: Place) -> None:
        self.w, self.place, self.alive = world, place, True
        self.store, self.holders, self.cached = {}, collections.defaultdict(set), None

    @property
    def facts(self) -> Facts:
        if self.cached is None or self.cached.today != self.w.day:
            self.cached = Facts(self.store, self.w.day)
        return self.cached

    def learn(self, records: Store, host: int | None = None) -> None:
        for rid, record in records.items():
            self.holders[rid].add(host)
            if rid not in self.store or self.store[rid][0] < record[0]:
                merge(self.store, rid, record)
                self.cached = None

    def call(
        self,
        put: Store | None = None,
        kinds: tuple[str, ...] = (),
        need: int = 2,
        must_take: bool = True,
        only: Host | None = None,
    ) -> Task[list[Answer]]:
        """One round trip: a write, and then a listing, at each host. Returns the answers that match."""
        answers: list[Answer] | None = yield Call(self, put or {}, kinds, need, must_take, only)
        if answers is None:
            raise Unavailable
        for answer in answers:
            self.learn(answer.listed, answer.host)
            if answer.took:
                self.learn(put or {}, answer.host)
        return answers

    def list_at_all(self, kinds: tuple[str, ...]) -> Task[bool]:
        """Returns whether all three hosts have answered. Two must."""
        try:
            yield from self.call(kinds=kinds, need=3)
            return True
        except Unavailable:
            yield from self.call(kinds=kinds)
            return False

    def by_time(self, kind: str, body: Any) -> Store:
        return {(kind, self.w.day, self.w.tick()): (V0, body)}

    def read_facts(self, need: int = 2) -> Task[None]:
        """Two pages, so a listing is no snapshot."""
        yield from self.call(kinds=("pick", "skip", "label"), need=need)
        yield from self.call(kinds=("ack", "done"), need=need)


class Pause(NamedTuple):
    client: Client


class Answer(NamedTuple):
    host: int
    view: tuple[int, ...]
    took: bool
    listed: Store


class Call:
    answers: list[Answer]
    task: Task[Any] | None

    def __init__(
        self, client: Client, put: Store, kinds: tuple[str, ...], need: int, must_take: bool, only: Host | None
    ) -> None:
        self.client, self.put, self.kinds, self.need, self.must_take, self.only = (
            client,
            put,
            kinds,
            need,
            must_take,
            only,
        )
        self.answers, self.left, self.task = [], 0, None

    def quorum(self) -> list[Answer] | None:
        good = [it for it in self.answers if it.took or not self.must_take]
        matching = [it for it in good if it.view == good[-1].view]
        return matching if len(matching) >= self.need else None


class Host:
    store: Store
    backup: Store
    faces: dict[Client, Store]

    def __init__(self, number: int) -> None:
        self.number, self.store, self.backup = number, {}, {}
        self.up = self.serving = True
        self.room, self.runs, self.lies, self.faces = "plenty", 0, False, {}

    def has_room_for(self, rid: Id, record: Record) -> bool:
        is_free = record[0] == ERASED or rid == FLOOR or rid in self.store
        is_mail = rid[0] == "letter" or rules.mutation == "NO_RESERVE"
        return self.room == "plenty" or (self.room == "full" and (is_free or not is_mail))

    def serve(self, world: World, call: Call) -> Answer:
        store, took = self.store, True
        if (
            self.lies
        ):  # It signs for anything, and keeps a separate past for each caller, drawn from all that it ever saw.
            if call.client not in self.faces:
                share = 0 if world.is_ending else world.rng.choice([0, 0, 0.5, 0.8, 1])
                self.faces[call.client] = {rid: it for rid, it in world.leaked if world.rng.random() < share}
            store = self.faces[call.client]
            world.leaked += call.put.items()
        for rid, record in call.put.items():
            is_late = rid[0] == "letter" and call.client.is_writer and rid[1] < world.day - 1
            is_late |= rid[0] == "moved" and record[1] < world.day - 1 and rules.mutation != "MOVE_ENDS_LATE"
            if self.lies or (self.has_room_for(rid, record) and not is_late):
                world.keep(self, store, rid, record)
            else:
                took = False
        listed = {rid: it for rid, it in store.items() if rid[0] in (*call.kinds, "ballot", "floor", "moved")}
        return Answer(self.number, tuple(it.runs for it in world.hosts), took, listed)
