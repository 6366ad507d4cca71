"""A connection whose requests, events and end enter the history, as `call`, `event` and `eof`."""

import base64
from collections.abc import Iterable, Mapping
from typing import Any, TypeVar

from common.connection import Answer, Connection, Listener
from common.history import Entry, digest, ids, note, now
from common.routers import RouterProcess, every_router
from common.tasks import tasks

Self = TypeVar("Self", bound="Application")
address: dict[str, str] = {}  # By the name that a destination has in the history, such as box7 on router 7.
numbered: dict[bytes, str] = {}  # A message's name, by its first eight bytes. Any other has it as its first line.
applications: set["Application"] = set()


class Application(Connection):
    def __init__(self, router: RouterProcess, dest: str = "", on_event: Listener | None = None) -> None:
        super().__init__(router.dir, on_event)
        self.id, self.router, self.dest = next(ids), router, dest
        self._who = {"conn": self.id, "router": router.n}

    async def __aenter__(self: Self) -> Self:
        if await self.connect():
            applications.add(self)
        return self

    async def __aexit__(self, *_: object) -> None:
        self.abort()

    def _recorder(self, op: str, record: Mapping[str, object]) -> Listener:
        asked = now()
        return lambda reply: note("call", **Entry(reply, ok=reply.ok, op=op, asked=asked, **self._who, **record))

    def call(self, op: str, record: Mapping[str, object] | None = None, /, **fields: object) -> Answer:
        """Only a call with a `record` enters the history, with those fields and the reply's."""
        return self.ask(op, None if record is None else self._recorder(op, record), **fields)

    async def begin(self, behaviour: str | None = None, /, **fields: object) -> Any:
        """Opens its destination, and gives the address or None."""
        record = Entry(fields, to=self.dest, behaviour=behaviour, hosts="hosts" in fields)
        recorder = self._recorder("open", record)

        def opened(reply: Entry) -> None:
            self.me = reply.address  # At once, since the next line may be a message to answer.
            recorder(reply)

        return (await self.ask("open", opened, **fields)).address

    def post(self, stream: object, dest: str | None, data: bytes, key: str | None, **record: object) -> Answer:
        """A message without a `dest` is an answer. The record needs `msg`, which ends in /SEQ, `size` and `use`."""
        record |= {"stream": stream, "to": dest, "by": self.me, "key": key, "sum": digest(data)}
        return self.transmit(stream, data, self._recorder("send", record), to=dest and address[dest], key=key)

    def ack(self, event: Entry) -> Answer:
        return self.call("ack", {"msg": event.msg}, stream=event.stream, seq=event.seq)

    def acknowledge(self, event: Entry) -> None:
        if event.event == "message":
            self.ack(event)

    def look_up(self, dest: str, true_ms: float) -> Answer:
        return self.call("lookup", {"to": dest, "ms": true_ms}, address=address[dest])

    def heard(self, event: Entry) -> None:
        if event.event == "message":
            data = base64.b64decode(event.pop("data"))
            msg = numbered.get(data[:8]) or data[:40].split(b"\n")[0].decode(errors="replace")
            event.update(msg=msg, sum=digest(data), buffered=self.line_was_queued(), ms=self.router.wall_ms())
        note("event", **event, **self._who, dest=self.dest)
        super().heard(event)

    def ended(self, by: str) -> None:
        applications.discard(self)
        note("eof", **self._who, dest=self.dest, by=by)


async def ask(router: RouterProcess, op: str, record: Mapping[str, object] | None = None, /, **fields: object) -> Entry:
    """One request, on a connection of its own."""
    async with Application(router) as conn:
        return await conn.call(op, record, **fields)


def end_load(away: Iterable[str]) -> None:
    """Notes what is still open. `away` are the destinations whose readers could not read to the end."""
    note("end", away=sorted(away))
    for conn in list(applications):
        conn.abort()
    for task in list(tasks):
        task.cancel()
    for router in every_router:
        if router.down:
            note("span", what="down", router=router.n, since=router.down)
