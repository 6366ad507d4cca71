"""Makes the mailboxes, and empties them when the faults are over."""

import asyncio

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


async def read_all(routers, token_file):
    await asyncio.gather(*(_read(router, _fields(token_file)) for router in routers))


async def _read(router, fields):
    events = asyncio.Queue()
    mailbox = await Application.open(router, events.put_nowait, **fields)
    while True:
        try:
            event = await asyncio.wait_for(events.get(), EMPTY_AFTER_SECONDS)
        except asyncio.TimeoutError:
            return mailbox.close()
        if event["event"] == "message":
            key, attempt = messages.identify(event["data"])
            intact = event["data"] == messages.body(key, attempt)
            messages.note("stored", mailbox.address, key, attempt, intact=intact, at=f"{event['stream']} {event['seq']}")
            mailbox.ask("ack", stream=event["stream"], seq=event["seq"])
