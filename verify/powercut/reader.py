"""Makes the mailboxes, reads them during the faults, and empties them when those are over."""

import asyncio
import contextlib
from pathlib import Path
from typing import Any

import messages
from application import Application

EMPTY_AFTER_SECONDS = 5


def _fields(token_file):
    return dict(name="powercut", mailbox=True, **({"hosts": token_file.read_text()} if token_file else {"one_copy": True}))


async def open_all(routers, token_file):
    fields = _fields(token_file)
    for mailbox in await asyncio.gather(*(Application.open(router, lambda _: None, **fields) for router in routers)):
        print(mailbox.address)
        mailbox.close()


async def read_all(routers, token_file, seconds):
    fields = _fields(token_file)
    with contextlib.suppress(asyncio.TimeoutError):
        read = _read if seconds is None else _keep_reading
        await asyncio.wait_for(asyncio.gather(*(read(router, fields) for router in routers)), seconds)


async def _keep_reading(router: Path, fields: dict[str, Any]) -> None:
    while True:
        await _read(router, fields, None)


async def _read(router, fields, empty_after=EMPTY_AFTER_SECONDS):
    events = asyncio.Queue()
    with contextlib.closing(await Application.open(router, events.put_nowait, **fields)) as mailbox:
        while True:
            try:
                event = await asyncio.wait_for(events.get(), empty_after)
            except asyncio.TimeoutError:
                return
            if event["event"] == "hung_up":
                return
            if event["event"] == "message":
                _acknowledge(mailbox, event)


def _acknowledge(mailbox: Application, event: dict[str, Any]) -> None:
    key, attempt = messages.identify(event["data"])
    intact = event["data"] == messages.body(key, attempt)
    messages.note("stored", mailbox.address, key, attempt, intact=intact, at=f"{event['stream']} {event['seq']}")

    def on_reply(reply: asyncio.Future[dict[str, Any]]) -> None:
        if reply.result()["ok"]:
            messages.note("acknowledged", mailbox.address, key, attempt)

    mailbox.ask("ack", stream=event["stream"], seq=event["seq"]).add_done_callback(on_reply)
