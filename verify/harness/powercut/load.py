"""Keyed messages, each sent again under its key until it is confirmed, and the mailboxes' readers."""

import asyncio
import base64
import contextlib
import hashlib
import statistics
import uuid
from asyncio import sleep
from collections.abc import Callable, Iterable
from pathlib import Path

from common.connection import Connection, open_patiently
from common.history import NEVER, Entry, ids, note, now
from common.settings import rng
from common.tasks import spawn, until

BATCH, SETTLE_WITHIN_S, EMPTY_AFTER_S, REPORT_EVERY_S = 8, 180, 5, 5
REPEATED_SHARE = 0.05  # Of confirmed messages, sent once more much later, to see that their keys were kept as well.


def body(key: str, attempt: int) -> bytes:
    """Each try at a key differs, so that a later one cannot hide the loss of one that was confirmed."""
    noise = hashlib.shake_128(f"{key} {attempt}".encode())
    return f"{key} {attempt} ".encode() + noise.digest(8 * noise.digest(1)[0])


async def open_sender(folder: Path) -> Connection:
    return await open_patiently(folder, Connection.acknowledge, publish=False)


async def open_mailbox(folder: Path, token: str, on_event: Callable[[Connection, Entry], object]) -> Connection:
    place: dict[str, object] = {"hosts": token} if token else {"one_copy": True}
    return await open_patiently(folder, on_event, name="powercut", mailbox=True, **place)


async def write(folders: Iterable[Path], addresses: list[str], seconds: float, streams: int) -> None:
    senders = await asyncio.gather(*map(open_sender, folders))
    await asyncio.gather(*(_keep_writing(conn, to, now() + seconds) for conn in senders for to in addresses * streams))


async def _keep_writing(conn: Connection, to: str, end: float) -> None:
    async def send(key: str, attempt: int) -> bool:
        last = await conn.transmit(stream, body(key, attempt), to=to, key=key)
        if not last:
            raise RuntimeError("a sender's router hung up, but only the mailboxes' routers and hosts may be faulted")
        if last.event == "delivered" or last.outcome == "unknown":
            note("unknown" if last.outcome else "confirmed", mailbox=to, key=key, attempt=attempt)
        return bool(last.event == "delivered")

    stream, due, repeats = next(ids), list[tuple[str, int]](), list[tuple[str, int]]()
    while now() < end + SETTLE_WITHIN_S:
        if now() < end:
            due += [(uuid.uuid4().hex, 0) for _ in range(BATCH - len(due))]
        else:
            due, repeats = due + repeats, []
        if not due:
            return
        batch, due = due[:BATCH], due[BATCH:]
        confirmed = await asyncio.gather(*(send(*message) for message in batch))
        for (key, attempt), has_receipt in zip(batch, confirmed):
            if not has_receipt:
                due.append((key, attempt + 1))
            elif rng.random() < REPEATED_SHARE:
                repeats.append((key, attempt + 1))
        if not all(confirmed):  # A failure ends its stream.
            stream = next(ids)
            await sleep(1)


async def read(folder: Path, token: str, empty_after: float = EMPTY_AFTER_S) -> None:
    """Until nothing has come for so long, or the router hangs up."""
    heard = asyncio.Event()

    def on_event(conn: Connection, event: Entry) -> None:
        heard.set()
        if event.event == "message":
            key, attempt, _ = (data := base64.b64decode(event.data)).split(b" ", 2)
            which = Entry(mailbox=conn.me, key=key.decode(), attempt=int(attempt))
            note("stored", **which, intact=data == body(which.key, which.attempt), place=f"{event.stream} {event.seq}")
            conn.ask("ack", lambda said: said.ok and note("acknowledged", **which), stream=event.stream, seq=event.seq)

    conn = await open_mailbox(folder, token, on_event)
    try:
        while await until(lambda: heard.is_set() or not conn.open, empty_after) and conn.open:
            heard.clear()
    finally:
        conn.abort()


async def keep_reading(folder: Path, token: str, seconds: float) -> None:
    """Through any restarts."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            while True:
                await read(folder, token, NEVER)


async def measure_rate(folders: Iterable[Path], addresses: list[str], seconds: float, window: int) -> None:
    """How fast messages of 200 bytes are confirmed. Each stream answers each receipt with another message."""
    waits: list[float] = []

    async def keep_sending(conn: Connection, stream: int, to: str) -> None:
        while True:
            since = now()
            if (last := await conn.transmit(stream, bytes(200), to=to)).event != "delivered":
                raise SystemExit(f"A stream has ended: {last}")
            waits.append(now() - since)

    for conn in await asyncio.gather(*map(open_sender, folders)):
        for stream, to in list(enumerate(addresses)) * window:
            spawn(keep_sending(conn, stream, to))
    for _ in range(int(seconds) // REPORT_EVERY_S):
        waits.clear()
        since = now()
        await sleep(REPORT_EVERY_S)
        median = round(1000 * statistics.median(waits)) if waits else None
        note("rate", receipts_a_second=round(len(waits) / (now() - since)), median_ms=median)
