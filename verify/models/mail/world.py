"""A random story of senders, readers and faults."""

from __future__ import annotations

import collections
import random
from typing import Any

from hosts import Call, Client, Host, Pause, Place, Task, Unavailable
from judge import Broken, Judge, Showing
from records import ERASED, FLOOR, RESEND_DAYS, Id, Key, Record, Store, merge
from routers import File, Reader, Writer, sweep
from rules import stats


class World:
    packets: list[tuple[Call, Host]]
    paused: list[tuple[Client, Task[Any]]]
    cuts: set[tuple[Place, int]]
    leaked: list[tuple[Id, Record]]
    written: list[tuple[Id, Record]]
    readers: dict[Place, Reader]
    closed_at: dict[Reader, int]
    failed_at: dict[Id, Reader | None]
    writers: list[Writer]
    clients: list[Client]
    keys: list[tuple[str, int]]

    def __init__(self, seed: int, verbose: bool) -> None:
        rng = self.rng = random.Random(seed)
        self.verbose, self.day, self.clock, self.is_ending = verbose, 100, 0, False
        self.hosts, self.judge = [Host(it) for it in range(3)], Judge(self)
        # Half of the stories dwell on one danger, since a mixture seldom lines up all that it takes.
        self.theme = rng.choice(["mixed", "mixed", "mixed", "liar", "weeks", "labels", "labels"])
        self.has_liar = rng.random() < (0.6 if self.theme == "labels" else 0.3) or self.theme == "liar"
        self.hosts[2].lies = self.has_liar
        self.reuses_labels = rng.random() < 0.5
        self.has_answers, self.takes_weeks, self.fills = (rng.random() < it for it in (0.4, 0.4, 0.3))
        self.routers = range(rng.choice([1, 2, 3]))
        self.gossip, self.faults, self.keyed = (
            rng.choice([0, 0.2, 1]),
            rng.choice([0.3, 1, 3]),
            rng.choice([0.3, 0.7, 1]),
        )
        self.weights = dict(send=3, connect=1.5, credit=3, ack=2, sweep=0.8, fault=self.faults, copy=self.gossip)
        self.weights["days"], self.drops, self.goes_on = 0.5 * self.takes_weeks, 0.6, 0.6
        if self.theme == "liar":
            self.keyed = 0.7
            self.weights.update(connect=3, ack=1, fault=0, copy=0, days=0, sweep=1.5)
        elif self.theme == "weeks":
            self.drops, self.goes_on, self.keyed = 0.8, 0.75, 0.7
            self.weights.update(days=1.5, ack=0.7)
        elif self.theme == "labels":
            self.has_answers, self.reuses_labels = True, True
            self.goes_on = 0.3
            self.weights.update(connect=3)
        self.file = File(self) if self.theme in ("mixed", "weeks") and rng.random() < 0.4 else None
        self.weights["file"] = 1 if self.file else 0
        self.ever_held: set[Id] = set()
        self.without_quorum: collections.Counter[Client] = collections.Counter()
        self.weights["ack beyond"] = 0.3 * (rng.random() < 0.3)
        self.packets, self.paused, self.cuts, self.leaked, self.written = [], [], set(), [], []
        self.readers, self.closed_at, self.failed_at, self.writers, self.clients, self.keys = {}, {}, {}, [], [], []

    def tick(self) -> int:
        self.clock += 1
        return self.clock

    def log(self, *what: object) -> None:
        if self.verbose:
            print(f"day {self.day}:", *what)

    def keep(self, host: Host, store: Store, rid: Id, record: Record) -> None:
        held = [it[1] for key, it in store.items() if key[0] == "letter" and it[1]] if rid == FLOOR else []
        merge(store, rid, record)
        self.ever_held.add(rid)
        if record[0] == ERASED and rid[0] == "letter":
            self.judge.on_erased(self.judge.letters[rid])
        for letter in held:
            if letter.id not in store and not host.lies:
                self.judge.on_erased(letter)

    def start(self, client: Client, task: Task[Any]) -> None:
        self.clients.append(client)
        self.resume(client, task, None)

    def resume(self, client: Client, task: Task[Any], value: Any) -> None:
        if not client.alive:
            return
        try:
            wish = task.send(value)
        except (StopIteration, Unavailable):
            if isinstance(client, Reader) and not client.opened:
                self.leave(client.place)
            return
        if isinstance(wish, Pause):
            return self.paused.append((client, task))
        wish.task, hosts = task, [wish.only] if wish.only else self.hosts
        wish.left = len(hosts)
        self.written += wish.put.items()
        self.packets += [(wish, host) for host in hosts]

    def deliver(self) -> None:
        """Requests arrive in any order, even after their sender has gone."""
        if self.is_ending:  # The liar and the host with least room are the quickest.
            packet = min(self.packets, key=lambda it: (not it[1].lies, it[1].room == "plenty"))
            self.packets.remove(packet)
        else:
            packet = self.packets.pop(self.rng.randrange(len(self.packets)))
        call, host = packet
        call.left -= 1
        is_lost = not self.is_ending and not call.client.alive and self.rng.random() < 0.5
        if host.up and (call.client.place, host.number) not in self.cuts and not is_lost:
            answer = host.serve(self, call)
            if call.put:
                self.log(
                    "   ",
                    getattr(call.client, "number", call.client.place),
                    "put at",
                    host.number,
                    answer.took,
                    call.put,
                )
            if host.serving:
                call.answers.append(answer)
        quorum = call.quorum() if call.answers else None
        if call.task and (quorum or not call.left):
            task, call.task = call.task, None
            self.without_quorum[call.client] += quorum is None
            self.resume(call.client, task, quorum)

    def wake(self) -> None:
        self.resume(*self.paused.pop(self.rng.randrange(len(self.paused))), None)

    def offered(self, host: Host) -> list[tuple[Id, Record]]:
        return (
            [it for it in self.leaked if self.rng.random() < 0.3 and not self.is_ending]
            if host.lies
            else list(host.store.items())
        )

    def copy(self, source: Host, target: Host, share: float = 1.0) -> None:
        if source.up and target.up and not target.lies:
            for rid, record in self.offered(source):
                if self.rng.random() < share and target.has_room_for(rid, record):
                    self.keep(target, target.store, rid, record)

    def catch_up(self, host: Host) -> None:
        if not host.serving and host.room == "plenty" and all(it.up for it in self.hosts):
            for donor in self.hosts:
                self.copy(donor, host)
            host.serving = True

    def leave(self, place: Place) -> None:
        if reader := self.readers.pop(place, None):
            reader.alive, self.closed_at[reader] = False, self.tick()
            self.log(reader.number, "leaves")

    def connect(self, place: Place) -> Reader:
        self.leave(place)
        reader = self.readers[place] = Reader(self, place)
        self.log(reader.number, "connects at", place)
        self.start(reader, reader.run())
        return reader

    def fault(self) -> None:
        rng, host = self.rng, self.rng.choice(self.hosts)
        what = rng.choice(["cut", "cut", "cut", "down", "disk", "room", "kill", "heal", "heal"])
        if what == "cut":
            place = rng.choice([*self.routers, "sender"])
            self.cuts = {it for it in self.cuts if it[0] != place} | {
                (place, it) for it in rng.sample(range(3), rng.choice([1, 1, 1, 2]))
            }
        elif what == "down":
            host.up, host.backup = False, rng.choice([host.backup, dict(host.store)])
        elif what == "disk" and not self.has_liar and all(it.serving for it in self.hosts):
            host.store, host.serving, host.runs = dict(rng.choice([host.backup, {}])), False, host.runs + 1
            stats["disks lost"] += 1
        elif what == "room" and self.fills:
            for it in self.hosts:
                it.room = rng.choice(
                    ["plenty", "full", "full", "unwritable"] if rng.random() < 0.3 else ["plenty", "full", "full"]
                )
        elif what == "kill":
            place = rng.choice(self.routers)
            self.leave(place)
            for client in self.clients:
                client.alive &= client.place != place
        elif what == "heal":
            self.cuts = {it for it in sorted(self.cuts, key=str) if rng.random() < 0.3}
            for it in self.hosts:
                it.up, it.room = True, rng.choice([it.room, "plenty"])
                self.catch_up(it)
        self.log("fault", what, sorted(self.cuts, key=str), [(it.up, it.serving, it.room) for it in self.hosts])

    def draw_key(self) -> Key:
        self.keys = [it for it in self.keys if self.day - it[1] <= RESEND_DAYS]
        if self.rng.random() > self.keyed:
            return None
        if not self.keys or self.rng.random() < 0.45:
            self.keys.append((f"k{self.tick()}", self.day))
            return self.keys[-1][0]
        return self.rng.choice(self.keys[-3:])[0]

    def send(self) -> None:
        rng, place = self.rng, self.rng.choice(self.routers)
        self.writers = [it for it in self.writers if it.alive and not it.has_failed][-3:]
        ready, reader = [it for it in self.writers if it.may_send()], self.readers.get(place)
        if ready and rng.random() < self.goes_on:
            writer = rng.choice(ready)
        elif self.has_answers and reader and reader.opened and rng.random() < 0.6:
            label = str(len(reader.asked) if self.reuses_labels else self.tick())
            if label in reader.labels:
                return  # stream_closed
            writer = Writer(self, place, False, label, reader)
            reader.asked[label] = writer.stream
        else:
            writer = Writer(self, "sender", True) if rng.random() < self.drops else Writer(self, place, False)
        self.writers += [writer] * (writer not in self.writers)
        self.start(writer, writer.send(tuple(self.draw_key() for _ in range(rng.choice([1, 1, 1, 2, 3])))))

    def acknowledge(self, on: Reader, source: Reader, showing: Showing, by_id: bool = False) -> None:
        label = "in-" + showing[3] if by_id and not showing[0].startswith("key-") else showing[0]
        if source is not on and not label.startswith(("in-", "key-")):
            is_old = self.day - min(it.id[1] for it in self.judge.letters.values() if it.stream == showing[3]) > 7
            if label in on.asked or is_old:
                return  # The page forbids these.
        self.start(on, on.ack(label, showing[1], self.judge.on_ack(source, showing, on, label)))

    def acknowledge_beyond(self, on: Reader, writer: Writer, by: int) -> None:
        seq = (writer.letters[-1].last if writer.letters else -1) + by
        self.start(on, on.ack("in-" + writer.stream, seq, self.judge.on_ack_beyond(on, writer.stream, seq)))

    def act(self) -> None:
        rng, place = self.rng, self.rng.choice(self.routers)
        reader = self.readers.get(place)
        (what,) = rng.choices(list(self.weights), list(self.weights.values()))
        if self.has_liar and self.theme != "mixed" and what in ("connect", "send") and rng.random() < 0.7:
            # It hears the liar, and only one honest host.
            caller: Place = place if what == "connect" else "sender"
            self.cuts = {it for it in self.cuts if it[0] != caller} | {(caller, rng.randrange(2))}
        if what == "send":
            self.send()
        elif what == "connect" and (not reader or rng.random() < 0.6):
            self.connect(place).credit = rng.choice([0, 2, 99, 99])
        elif what == "credit" and reader:
            reader.credit += 1
        elif what == "ack" and reader and reader.opened:
            sources = [it for it, shown in self.judge.showings.items() if shown][-3:]
            if sources:
                source = reader if self.judge.showings[reader] and rng.random() < 0.4 else rng.choice(sources)
                self.acknowledge(reader, source, rng.choice(self.judge.showings[source]), self.clock % 4 == 0)
        elif what == "ack beyond" and reader and reader.opened and self.writers:
            self.acknowledge_beyond(reader, rng.choice(self.writers), rng.choice([1, 2, 99]))
        elif what == "sweep":
            client = Client(self, place)
            self.start(client, sweep(client))
        elif what == "file" and self.file and rng.random() < 0.3:
            self.file.read_and_acknowledge()
        elif what == "file" and self.file and self.file.letters and not self.file.is_busy():
            self.file.mover = Writer(self, 0, False)
            self.start(self.file.mover, self.file.move(self.file.mover))
        elif what == "fault":
            self.fault()
        elif what == "copy":
            source_host, target = rng.sample(self.hosts, 2)
            self.copy(source_host, target, rng.choice([0.5, 1]))
        elif what == "days":
            self.day += rng.choice([1, 3, 6, 6, 13, 26])

    def settle(self, reader: Reader | None = None) -> None:
        for _ in range(3000):
            while self.packets:
                self.deliver()
            if reader is None or not reader.alive:
                return
            reader.is_idle, self.paused = False, [it for it in self.paused if it[0] is reader]
            self.wake()
            while self.packets:
                self.deliver()
            if reader.is_idle:
                return
        raise Broken("the reader is stuck: ")

    def read_all(self) -> Reader:
        reader = self.connect(0)
        reader.credit = 10**6
        self.settle(reader)
        return reader

    def tell(self) -> None:
        rng, pace = self.rng, self.rng.choice([3, 10, 30])
        for _ in range(rng.choice([25, 50, 80])):
            self.act()
            for _ in range(rng.randrange(2 * pace)):
                if self.packets and rng.random() < 0.9:
                    self.deliver()
                elif self.paused:
                    self.wake()
        # A last reader acknowledges nothing until it has had all. Hosts may stay full, and unless one lies, one may be
        # down.
        self.log("the end")
        while rng.random() < 0.5 and (movers := [it for it in self.paused if isinstance(it[0], Writer)]):
            self.paused.remove(movers[0])
            self.resume(*movers[0], None)
        for place in self.routers:
            self.leave(place)
        self.settle()
        self.is_ending, self.cuts = True, set()
        for host in self.hosts:
            host.up, host.faces, host.room = True, {}, "full" if host.room != "plenty" and host.serving else "plenty"
        for host in self.hosts:
            self.catch_up(host)
        if not self.has_liar and rng.random() < 0.5:
            rng.choice(self.hosts).up = False
        reader = self.read_all()
        self.judge.has_seen_all(reader)
        for host in self.hosts:
            host.up = True
        reader = self.read_all()
        for showing in {it[0]: it for it in self.judge.showings[reader]}.values():
            self.acknowledge(reader, reader, showing)
        self.settle()
        for host in self.hosts:
            for other in self.hosts:
                self.copy(host, other)
        self.judge.check(not self.judge.showings[self.read_all()], "not emptied", "")
        client = Client(self, 0)
        self.start(client, sweep(client))
        self.settle()
        for host in self.hosts:
            for rid, (_, letter) in host.store.items():
                is_left = rid in self.judge.stored and letter and not self.judge.has_expired(letter)
                if is_left:  # A letter of repeats that follows a gap stays for its successor's sake, until it expires.
                    follows_gap = self.judge.has_expired(self.judge.letter_of[letter.stream, 0])
                    self.judge.check(follows_gap and all(letter.keys), "room is not freed", rid)
