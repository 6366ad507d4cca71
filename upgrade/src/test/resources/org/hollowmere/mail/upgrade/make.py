#!/usr/bin/env python3
"""make.py CHECKOUT OUT: has that checkout's routers fill a mailbox, kills its router, and keeps the files in OUT.

The folders beside this script were made by the commits that they are named for. Old*Test read them.
"""

import base64
import itertools
import json
import os
import pathlib
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
from typing import Any

Line = dict[str, Any]


class Application:
    def __init__(self, data: pathlib.Path, **fields: object) -> None:
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(str(data / "api.sock"))
        self.lines = map(json.loads, self.socket.makefile())
        self.ids = itertools.count()
        self.events: list[Line] = []
        self.address = self.call("open", **fields)["address"]

    def call(self, op: str, **fields: object) -> Line:
        self.socket.sendall(json.dumps({"id": next(self.ids), "op": op, **fields}).encode() + b"\n")
        while "event" in (line := next(self.lines)):
            self.events.append(line)
        assert line["ok"], line
        return line

    def event(self, kind: str) -> Line:
        while not (found := [each for each in self.events if each["event"] == kind]):
            self.events.append(next(self.lines))
        self.events.remove(found[0])
        return found[0]

    def send(self, stream: object, text: str, **fields: object) -> None:
        self.call("send", stream=stream, data=base64.b64encode(text.encode()).decode(), **fields)


def fill(network: pathlib.Path, must_choose: bool) -> None:
    box = Application(network / "11", name="box", mailbox=True, **({"one_copy": True} if must_choose else {}))
    payer = Application(network / "10", name="payer")
    for text, key in ("read", "a"), ("first", "b"), ("repeated", "a"), ("long " * 20_000, "c"), ("", None):
        payer.send("s", text, to=box.address, **({"key": key} if key else {}))
        payer.event("delivered")
    read = box.event("message")
    box.call("ack", stream=read["stream"], seq=read["seq"])
    for label in "question", 7:
        box.send(label, "?", to=payer.address)
        asked = payer.event("message")
        payer.call("ack", stream=asked["stream"], seq=asked["seq"])
        payer.send(asked["stream"], f"answer to {label}")
        payer.event("delivered")


def main(checkout: pathlib.Path, out: pathlib.Path) -> None:
    with tempfile.TemporaryDirectory() as folder:
        network = pathlib.Path(folder)
        subprocess.run([checkout / "hollowmere", "testnet", "up", "--routers", "12", "--dir", network], check=True)
        try:
            fill(network, "one_copy" in (checkout / "docs/application-socket.md").read_text())
            os.kill(int((network / "11/pid").read_text()), signal.SIGKILL)
            for part in "mail", "destinations":
                shutil.copytree(network / "11" / part, out / part)
            shutil.copy(network / "10/destinations/payer.key", out / "destinations")
        finally:
            subprocess.run([checkout / "hollowmere", "testnet", "down", "--dir", network], check=True)


main(pathlib.Path(sys.argv[1]), pathlib.Path(sys.argv[2]))
