"""One destination on a router's application socket."""

import asyncio
import itertools
import json


class Application:
    @staticmethod
    async def open(router, on_event, **destination):
        """Waits for the router to start, and for the destination to be ready."""
        while True:
            try:
                application = Application(*await asyncio.open_unix_connection(router / "api.sock"), on_event)
            except OSError:
                await asyncio.sleep(0.5)
                continue
            reply = await application.ask("open", **destination)
            if reply["ok"]:
                application.address = reply["address"]
                return application
            if reply["error"] not in ("not_ready", "timeout", "mailbox_unavailable"):
                raise SystemExit(f"{router}: {reply['error']}: {reply['hint']}")
            application.close()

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
        async for line in incoming:
            item = json.loads(line)
            if "event" in item:
                on_event(item)
            else:
                self._replies.pop(item["id"]).set_result(item)
        raise SystemExit("The router hung up. Only the mailboxes' routers may be faulted, and not while they are read.")
