"""The record: everything that clients sent and got back, and every fault, one JSON object a line."""

import asyncio
import contextlib
import json
import time

LONG_SUSPEND_S = 30  # A shorter one must fail nothing.


class Record:
    def __init__(self, path):
        self._file = open(path, "w", buffering=1)
        self._began = time.monotonic()
        self.last_end = {}

    def now(self):
        return round(time.monotonic() - self._began, 4)

    def add(self, kind, **fields):
        self._file.write(json.dumps({"t": self.now(), "kind": kind, **fields}) + "\n")

    def skip(self, what):
        self.add("skipped", what=what)

    @contextlib.contextmanager
    def span(self, what, router=None):
        self.add("begin", what=what, router=router)
        try:
            yield
        finally:
            self.add("end", what=what, router=router)
            self.last_end[what] = self.now()

    async def watch_own_lag(self):
        """Notes when this process was too busy to read its sockets, so that no router is blamed for that.

        Also notes a suspend of the whole machine, which only the wall clock shows."""
        while True:
            before, wall = self.now(), time.time()
            await asyncio.sleep(0.05)
            if time.time() - wall - (self.now() - before) >= LONG_SUSPEND_S:
                self.add("suspend")
            if self.now() - before > 0.25:
                self.add("lag", since=before)
