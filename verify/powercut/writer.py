"""Sends keyed messages, and sends each again under its key until it is confirmed."""

import asyncio
import collections
import itertools
import random
import time
import uuid

import messages
from application import Application

BATCH = 8
SETTLE_WITHIN_SECONDS = 180
# So many confirmed messages are sent once more, much later, to see that their keys were kept as well.
REPEATED_SHARE = 0.05


async def write(routers, mailboxes, seconds, streams):
    senders = [Sender() for _ in routers]
    await asyncio.gather(*map(Sender.open, senders, routers))
    until = time.monotonic() + seconds
    await asyncio.gather(*(one.send_all(to, until) for one in senders for to in mailboxes for _ in range(streams)))


class Sender:
    def __init__(self):
        self._application = None
        self._outcomes = collections.defaultdict(asyncio.get_running_loop().create_future)

    async def open(self, router):
        self._application = await Application.open(router, self._on_event, publish=False)

    async def send_all(self, to, until):
        keys = map(f"{uuid.uuid4().hex}-{{}}".format, itertools.count())
        stream, due, repeats = uuid.uuid4().hex, [], []
        while time.monotonic() < until + SETTLE_WITHIN_SECONDS:
            if time.monotonic() < until:
                due += [(next(keys), 0) for _ in range(BATCH - len(due))]
            else:
                due, repeats = due + repeats, []
            if not due:
                return
            batch, due = due[:BATCH], due[BATCH:]
            confirmed = await asyncio.gather(*(self._send(stream, to, *message) for message in batch))
            for (key, attempt), has_receipt in zip(batch, confirmed):
                if not has_receipt:
                    due.append((key, attempt + 1))
                elif random.random() < REPEATED_SHARE:
                    repeats.append((key, attempt + 1))
            if not all(confirmed):  # A failure ends its stream.
                stream = uuid.uuid4().hex
                await asyncio.sleep(1)

    async def _send(self, stream, to, key, attempt):
        reply = await self._application.ask("send", stream=stream, to=to, key=key, data=messages.body(key, attempt))
        if not reply["ok"]:
            return False
        event = await self._outcomes[stream, reply["seq"]]
        del self._outcomes[stream, reply["seq"]]
        if event["event"] == "delivered":
            messages.note("confirmed", to, key, attempt)
        elif event["outcome"] == "unknown":
            messages.note("unknown", to, key, attempt)
        return event["event"] == "delivered"

    def _on_event(self, event):
        if event["event"] == "hung_up":
            raise SystemExit("A sender's router hung up. Only the mailboxes' routers and the hosts may be faulted.")
        if event["event"] in ("delivered", "failed"):
            self._outcomes[event["stream"], event["seq"]].set_result(event)
