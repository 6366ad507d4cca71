"""peer.py bare|loop|handler DATA COUNT BYTES [TO]: a sender or a receiver. Prints its seconds, and its CPU's."""

import asyncio
import json
import os
import socket
import sys
import time
from binascii import a2b_base64, b2a_base64
from collections import deque
from collections.abc import Iterator
from typing import Any

import hollowmere

how, folder, count, size = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
to = sys.argv[5] if len(sys.argv) > 5 else None
in_flight = max(2, min(2000, 1_000_000 // (size + 256)))
padding = bytes(size - 4)


def content(number: int) -> bytes:
    return number.to_bytes(4) + padding


class Stopwatch:
    def __init__(self, address: str) -> None:
        if not to:
            print(address, flush=True)
        self.began, self.cpu = time.monotonic(), time.process_time()

    def report(self) -> None:
        print(time.monotonic() - self.began, time.process_time() - self.cpu, flush=True)


def batches(connection: socket.socket) -> Iterator[list[Any]]:
    rest = b""
    while chunk := connection.recv(1 << 18):
        lines, _, rest = (rest + chunk).rpartition(b"\n")
        yield json.loads(b"[" + lines.replace(b"\n", b",") + b"]")


def bare() -> None:
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(folder + "/api.sock")
    connection.sendall(json.dumps({"id": 0, "op": "open", "publish": not to}).encode() + b"\n")
    lines = batches(connection)
    watch = Stopwatch(next(lines)[0]["address"])
    sent = done = 0
    while done < count:
        while to and sent < min(count, done + in_flight):
            numbers = range(sent, sent := min(count, done + in_flight))
            head = b'{"id":0,"op":"send","stream":"s","to":"%s","data":"' % to.encode()
            connection.sendall(b"".join(head + b2a_base64(content(n), newline=False) + b'"}\n' for n in numbers))
        stream = None
        for line in next(lines):
            assert line.get("ok", True) and line.get("event") != "failed", line
            if line.get("event") == "message":
                assert a2b_base64(line["data"]) == content(done)
                stream = line["stream"]
            done += line.get("event") in ("message", "delivered")
        if stream:
            connection.sendall(json.dumps({"id": 0, "op": "ack", "stream": stream, "seq": done - 1}).encode() + b"\n")
    watch.report()
    time.sleep(60)


async def with_library() -> None:
    me = await hollowmere.open(folder, None if to else f"rates-{os.getpid()}")
    watch = Stopwatch(me.address)
    numbers = iter(range(count))

    def check(message: hollowmere.Message) -> None:
        assert message.data == content(number := next(numbers))
        if number == count - 1:
            watch.report()

    if to:
        receipts: deque[asyncio.Future[hollowmere.Receipt]] = deque()
        for number in numbers:
            receipts.append(me.send(to, content(number)))
            if len(receipts) == in_flight:
                await receipts.popleft()
        await asyncio.gather(*receipts)
        watch.report()
    elif how == "handler":
        await me.on_request(check)
    else:
        async for message in me:
            check(message)
            message.ack()


if how == "bare":
    bare()
else:
    asyncio.run(with_library())
