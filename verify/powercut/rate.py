"""Measures how fast mailboxes confirm messages of 200 bytes, with no faults."""

import asyncio
import base64
import collections
import json
import statistics
import time
from pathlib import Path
from typing import Any

from application import Application

DATA = base64.b64encode(bytes(200)).decode()
REPORT_EVERY_SECONDS = 5


async def measure(routers: list[Path], addresses: list[str], seconds: int, window: int) -> None:
    waits: list[float] = []
    senders = [Sender(addresses, waits) for _ in routers]
    await asyncio.gather(*(sender.start(router, window) for sender, router in zip(senders, routers)))
    for _ in range(seconds // REPORT_EVERY_SECONDS):
        waits.clear()
        began = time.monotonic()
        await asyncio.sleep(REPORT_EVERY_SECONDS)
        per_second = round(len(waits) / (time.monotonic() - began))
        median = round(1000 * statistics.median(waits)) if waits else None
        print(json.dumps({"receipts_a_second": per_second, "median_ms": median}), flush=True)


class Sender:
    """Has a stream to each address, and answers each receipt with another message."""

    _application: Application

    def __init__(self, addresses: list[str], waits: list[float]) -> None:
        self._addresses, self._waits = addresses, waits
        self._sent_at: list[collections.deque[float]] = [collections.deque() for _ in addresses]

    async def start(self, router: Path, window: int) -> None:
        self._application = await Application.open(router, self._on_event, publish=False)
        for stream in list(range(len(self._addresses))) * window:
            self._send(stream)

    def _send(self, stream: int) -> None:
        self._sent_at[stream].append(time.monotonic())
        self._application.ask("send", stream=stream, to=self._addresses[stream], data=DATA)

    def _on_event(self, event: dict[str, Any]) -> None:
        if event["event"] == "delivered":
            self._waits.append(time.monotonic() - self._sent_at[event["stream"]].popleft())
            self._send(event["stream"])
        elif event["event"] in ("failed", "closed", "hung_up"):
            raise SystemExit(f"A stream has ended: {event}")
