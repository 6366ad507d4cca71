"""A program whose every call runs in the background, for the tests of handlers and requests. puppet.mjs is the same.

Its arguments are the router's folder, its name or "-", and "live", "file", "existing" or a token.
Each line of input is a command.
"""

import asyncio
import contextlib
import sys
import time
from collections.abc import Awaitable, Callable
from typing import Any

import hollowmere


def title(message: hollowmere.Message) -> str:
    return message.text.strip() + " again" * message.again


class Puppet:
    def __init__(self, me: hollowmere.Destination) -> None:
        self.me = me
        self.released = asyncio.Event()
        self.stepped = asyncio.Event()
        self.kept: list[hollowmere.Message] = []
        self.latest: dict[str, asyncio.Task[None]] = {}
        self.tasks: set[asyncio.Task[None]] = set()

    def start(self, command: str, words: list[str]) -> None:
        arguments = [self.latest[words[0]], *words[1:]] if command == "cancel" else words
        self.latest[command] = task = asyncio.create_task(getattr(self, command)(*arguments))
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    async def send(self, to: str, text: str, size: str = "0") -> None:
        await self.report(text, self.me.send(to, text.ljust(int(size))))

    async def keyed(self, to: str, text: str) -> None:
        await self.report(text, self.me.send(to, text, key=text))

    async def request(self, to: str, text: str, seconds: str, key: str | None = None) -> None:
        try:
            self.answer = await self.me.request(to, text, key=key, timeout=float(seconds))
            print("got", title(self.answer))
            print(text, "answered")
        except hollowmere.HollowmereError as error:
            print(text, "failed", error.code)
        except asyncio.CancelledError:
            print(text, "cancelled")

    async def follow(self, text: str) -> None:
        """Replies to the last answer."""
        await self.report(text, self.answer.reply(text))

    async def pester(self, to: str) -> None:
        while True:
            with contextlib.suppress(hollowmere.HollowmereError):
                await self.me.request(to, "question", timeout=0)

    async def read(self, count: str = "1000000") -> None:
        for _ in range(int(count)):
            message = await anext(self.me)
            print("got", title(message))
            await self.finish()  # Its ack may cover those.
            message.ack().add_done_callback(lambda counted: counted.exception())

    async def keep(self) -> None:
        """Takes a message, and acknowledges it only at `finish`."""
        self.kept.append(await anext(self.me))
        print("kept", title(self.kept[-1]))

    async def finish(self) -> None:
        while self.kept:
            message = self.kept.pop(0)
            print("finished", message.text)
            message.ack().add_done_callback(lambda counted: counted.exception())

    async def switch(self) -> None:
        """From handlers to `read`, with no pause."""
        self.latest["serve"].cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await self.latest["serve"]
        await self.read()

    async def serve(self) -> None:
        await self.me.on_request(self.handle)

    def handle(self, message: hollowmere.Message) -> str | bytes | None | Awaitable[str]:
        """The first word of a message says what to do."""
        print("handling", title(message))
        match message.text.split("-")[0]:
            case "wait":
                return self.wait(message)
            case "consult":
                return self.consult(message)
            case "nap" | "hold":
                return self.pause(message)
            case "raise" if not message.again:
                raise ValueError("asked to")
            case "abort" if not message.again:
                return self.abort()
            case "note":
                return None
            case "big":
                return bytes(1_000_000)
        return message.text.upper()

    async def wait(self, message: hollowmere.Message) -> str:
        await self.released.wait()
        return message.text.upper()

    async def consult(self, message: hollowmere.Message) -> str:
        """Asks the sender before it answers."""
        return (await self.me.request(message.sender, "details", timeout=None)).text

    async def pause(self, message: hollowmere.Message) -> str:
        await (asyncio.sleep(1) if message.text.startswith("nap") else self.stepped.wait())
        print("finished", message.text)
        return message.text.upper()

    async def step(self) -> None:
        self.stepped.set()
        self.stepped.clear()

    async def abort(self) -> str:
        raise asyncio.CancelledError

    async def release(self) -> None:
        self.released.set()

    async def cancel(self, task: asyncio.Task[None], seconds: str = "0") -> None:
        """The command names the kind of call, of which the latest is cancelled."""
        asyncio.get_running_loop().call_later(float(seconds), task.cancel)
        await asyncio.wait([task])
        print("cancelled")

    async def freeze(self, seconds: str) -> None:
        print("frozen")
        time.sleep(float(seconds))

    async def hurry(self) -> None:
        """From now on the library's pauses take a thousandth of their time."""
        loop: Any = asyncio.get_running_loop()
        call_later: Callable[..., asyncio.TimerHandle] = loop.call_later
        loop.call_later = lambda delay, *rest, **more: call_later(delay / 1000, *rest, **more)

    async def settle(self) -> None:
        """Asks for the status until it is ready. Each reply is read behind all that the router wrote before it."""
        with contextlib.suppress(hollowmere.HollowmereError):
            while not (await self.me.call("status"))["ready"]:
                pass

    async def address(self) -> None:
        print(self.me.address)

    async def report(self, text: str, receipt: Awaitable[hollowmere.Receipt]) -> None:
        try:
            print(text, (await receipt).kind)
        except hollowmere.Failed as failed:
            print(text, "failed", failed.outcome, failed.code)
        except asyncio.CancelledError:
            print(text, "cancelled")


async def main(data: str, name: str, keeping: str) -> None:
    hosts = keeping if keeping not in ("live", "file", "existing") else None
    kept = None if name == "-" else name
    mailbox = keeping == "existing"
    async with await hollowmere.open(data, kept, mailbox=mailbox, hosts=hosts, one_copy=keeping == "file") as me:
        print(me.address)
        puppet = Puppet(me)
        while line := await asyncio.to_thread(sys.stdin.readline):
            for command, *words in map(str.split, line.split(";")):
                puppet.start(command, words)


asyncio.run(main(*sys.argv[1:]))
