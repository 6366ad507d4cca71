"""An inbound tunnel of the smallest class, owned by the audit itself. From docs/protocol/tunnels.md."""

import asyncio
import itertools
import os
import struct
import time
from collections.abc import Sequence

from audit.apps import Router
from audit.link import Link
from audit.sodium import agree, key_pair, mac, mask, seal, unseal, x25519_form

BUILD, ANSWER, DECLINE, CELL, CREDIT, NOTICE, CLOSE, DATAGRAM = 1, 2, 3, 4, 5, 6, 8, 9
ANSWERS = ["accepted", "refused", "declined", "unreachable"]
BROKEN = 3
STEP, WINDOW = 108, 128


def _note(following: Router | None) -> bytes:
    contact = b"\1" + following.identity + struct.pack(">5BH", 0, 127, 0, 0, 1, following.port) if following else b""
    return (struct.pack(">?BI", True, 0, int(time.time() // 60)) + contact).ljust(60, b"\0")


class Tunnel:
    def __init__(self, path: Sequence[Router]) -> None:
        self.path, self.link = path, Link(path[0], self._on_frame)
        self.answer = asyncio.get_running_loop().create_future()
        self.lease, self.datagrams, self.broken = b"", list[bytes](), asyncio.Event()
        self._id, self._cells, self._hop_keys = os.urandom(8), itertools.count(1), list[bytes]()
        self._secrets, publics = zip(*(key_pair() for _ in path))
        self._build_keys = keys = [
            mac(agree(secret, x25519_form(hop.identity)), b"hollowmere 1 build" + public)
            for hop, secret, public in zip(path, self._secrets, publics)
        ]
        first, second = (mask(key, 1 << 32, bytes(STEP)) for key in keys[:2])
        inner = mask(keys[2], 0, second + mask(keys[1], 0, first))
        for key, public, following in reversed(list(zip(keys, publics, [*path[1:], None]))):
            onion = seal(key, 0, inner + _note(following)) + public
            inner = onion[STEP:]
        self.link.send(BUILD, self._id, onion)

    def close(self) -> None:
        self.link.send(CLOSE, self._id)

    def _on_frame(self, kind: int, name: bytes, body: bytes) -> None:
        if name != self._id:
            return
        if kind in (ANSWER, DECLINE):
            self.answer.set_result(self._read_answer(body) if kind == ANSWER else "declined")
        elif kind == NOTICE and self._unmask(body)[0] == BROKEN:
            self.broken.set()
        elif kind == CELL:
            count, payload = next(self._cells), self._unmask(body)
            self.link.send(CREDIT, self._id, struct.pack(">II", count, count + WINDOW))
            while size := int.from_bytes(payload[:2]):
                self.datagrams.append(payload[2 : 2 + size])
                payload = payload[2 + size :]

    def _read_answer(self, answer: bytes) -> str:
        for secret, build_key in zip(self._secrets, self._build_keys):
            key = mac(build_key, b"answer key" + answer[:16])
            body, answer = unseal(key, 1, answer[16:105]), mask(key, 2, answer[105:])
            if 0 < body[0] < len(ANSWERS):  # Higher codes accept, with a warning.
                return ANSWERS[int(body[0])]
            self._hop_keys.append(mac(build_key, b"hop key" + agree(secret, body[1:33])))
        self.lease = body[33:41]
        return "accepted"

    def _unmask(self, data: bytes) -> bytes:
        """The payload, or a zero if no hop sealed it: to the callers that is neither a datagram nor a break."""
        for key in self._hop_keys:
            number = int.from_bytes(data[-4:])
            data = bytes(4) + mask(key, (2 << 32) + number, data[:-4])
            if payload := unseal(key, (3 << 32) + number, data[12:]):
                return bytes(payload)
        return b"\0"
