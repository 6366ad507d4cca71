"""One destination on a router's application socket."""

import asyncio
import contextlib
import itertools
import json

OPEN_TRIES = 600


class Application:
    @staticmethod
    async def open(router, on_event, **destination):
        """Waits for the router to start, and for the destination to be ready."""
        for _ in range(OPEN_TRIES):
            try:
                application = Application(*await asyncio.open_unix_connection(router / "api.sock"), on_event)
            except OSError:
                await asyncio.sleep(0.5)
                continue
            reply = await application.ask("open", **destination)
            if reply["ok"]:
                return application
            if reply["error"] not in ("not_ready", "timeout", "mailbox_unavailable", "no_capacity", "storage", "hung_up"):
                raise SystemExit(f"{router}: {reply['error']}: {reply['hint']}")
            application.close()
            await asyncio.sleep(0.5)
        raise SystemExit(f"{router}: it does not open")

    def __init__(self, incoming, outgoing, on_event):
        self.address = None
        self._outgoing, self._ids, self._replies = outgoing, itertools.count(), {}
        self._listening = asyncio.create_task(self._listen(incoming, on_event))

    def ask(self, op, **fields):
        number = next(self._ids)
        self._replies[number] = asyncio.get_running_loop().create_future()
        self._outgoing.write(json.dumps({"id": number, "op": op, **fields}).encode() + b"\n")
        return self._replies[number]

    def close(self):
        self._listening.cancel()
        self._outgoing.close()

    async def _listen(self, incoming, on_event):
        with contextlib.suppress(ConnectionError):
            while (line := await incoming.readline()).endswith(b"\n"):
                item = json.loads(line)
                if "event" in item:
                    on_event(item)
                else:
                    self.address = self.address or item.get("address")
                    self._replies.pop(item["id"]).set_result(item)
        for reply in self._replies.values():
            reply.set_result({"ok": False, "error": "hung_up"})
        if self.address:
            on_event({"event": "hung_up"})
