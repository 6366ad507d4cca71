"""The dialler's side of a link, from docs/protocol/links.md.

It sends too little to need a window, or numbers past 16 bits."""

import asyncio
import itertools
import struct
import time
from asyncio import sleep
from collections.abc import Callable

from audit.apps import Router
from audit.sodium import agree, key_pair, mac, seal, sha, unseal, x25519_form

INITIATION, RESPONSE, FROM_RESPONDER, FROM_DIALLER = 0x11, 0x12, 0x14, 0x16
ODD_EPOCH, DEFERRABLE = 1, 8
CLOCK, ACK, HELD = 1, 2, 16
RESEND_S = 0.5


def _two_keys(chain: bytes, material: bytes) -> tuple[bytes, bytes]:
    """Noise's HKDF."""
    secret = mac(chain, material)
    first = mac(secret, b"\1")
    return first, mac(secret, first + b"\2")


def _clock() -> int:
    return int(time.monotonic() * 1000)


class Link(asyncio.DatagramProtocol):
    def __init__(self, router: Router, on_frame: Callable[[int, bytes, bytes], None]) -> None:
        self._router, self._on_frame = router, on_frame
        self._send_key = self._receive_key = b""
        self._packet_numbers, self._frame_numbers = itertools.count(), itertools.count()
        self._unacknowledged, self._packets_seen, self._frames_seen = dict[int, bytes](), set[int](), set[int]()
        self._epoch, self._newest, self._clock_offset, self._first_missing = 0, -1, 0, 0

        static = x25519_form(router.identity)
        self._secret, public = key_pair()
        name = b"Noise_NK_25519_ChaChaPoly_SHA256"
        transcript = sha(sha(sha(name + b"hollowmere link 1") + static) + public)
        self._chain, key = _two_keys(name, agree(self._secret, static))
        payload = seal(key, 0, bytes(8), transcript)
        self._id, self._transcript = public[:8], sha(transcript + payload)
        start = bytes([INITIATION]) + public + payload
        proof = seal(sha(b"hollowmere link mac" + router.identity), int.from_bytes(self._id), b"", start)
        self._initiation = start + proof + bytes(16)

    async def run(self) -> None:
        """Dials, and holds the link until it is cancelled."""
        place = "127.0.0.1", self._router.port
        self._transport, _ = await asyncio.get_running_loop().create_datagram_endpoint(lambda: self, remote_addr=place)
        try:
            while True:
                if self._send_key:
                    self._send_unacknowledged()
                else:
                    self._transport.sendto(self._initiation)
                await sleep(RESEND_S)
        finally:
            self._transport.close()

    def send(self, kind: int, name: bytes, body: bytes = b"") -> None:
        number, frame = next(self._frame_numbers), bytes([kind]) + name + body
        self._unacknowledged[number] = struct.pack(">HH", number, len(frame)) + frame
        if self._send_key:
            self._send_packet(self._unacknowledged[number])

    def _send_unacknowledged(self) -> None:
        for frame in list(self._unacknowledged.values())[:4] or [b""]:
            self._send_packet(frame)

    def _send_packet(self, frame: bytes = b"") -> None:
        number, ack = next(self._packet_numbers), b""
        if self._newest >= 0:
            bitmap = sum(1 << back for back in range(64) if self._newest - back in self._packets_seen)
            echo = (_clock() + self._clock_offset) & 0xFFFF
            ack = struct.pack(">HHHHB", self._newest, echo, -self._clock_offset & 0xFFFF, self._first_missing, 8)
            ack += bitmap.to_bytes(8, "little")
        head = struct.pack(">B8sH", FROM_DIALLER, self._id, number)
        body = struct.pack(">BH", CLOCK | HELD | (ACK if ack else 0), _clock() & 0xFFFF) + ack + frame
        self._transport.sendto(head + seal(self._send_key, number, body, head))

    def datagram_received(self, packet: bytes, sender: object) -> None:
        if packet[0] == RESPONSE:
            if not self._send_key:
                self._finish_handshake(packet[9:41], packet[41:58])
            packet = packet[58:]
        if self._receive_key and packet[0] & ~(ODD_EPOCH | DEFERRABLE) == FROM_RESPONDER:
            epoch, number = packet[0] & 1, int.from_bytes(packet[9:11])
            key = self._receive_key if epoch == self._epoch else mac(self._receive_key, b"hollowmere link rekey")
            if body := unseal(key, number, packet[11:], packet[:11]):
                self._epoch, self._receive_key = epoch, key
                self._read(number, body)

    def _finish_handshake(self, public: bytes, payload: bytes) -> None:
        chain, key = _two_keys(self._chain, agree(self._secret, public))
        if unseal(key, 0, payload, sha(self._transcript + public)):
            self._send_key, self._receive_key = _two_keys(chain, b"")
            self._send_unacknowledged()

    def _read(self, packet_number: int, body: bytes) -> None:
        flags, frames = body[0], body[1:]
        self._packets_seen.add(packet_number)
        if flags & CLOCK:
            clock, frames = int.from_bytes(frames[:2]), frames[2:]
            if packet_number > self._newest:
                self._newest, self._clock_offset = packet_number, clock - _clock()
        if flags & ACK:
            first_missing, bitmap_size = struct.unpack_from(">6xHB", frames)
            self._unacknowledged = {at: frame for at, frame in self._unacknowledged.items() if at >= first_missing}
            frames = frames[9 + bitmap_size :]
        while frames:
            number, size = struct.unpack_from(">HH", frames)
            frame, frames = frames[4 : 4 + size], frames[4 + size :]
            if number not in self._frames_seen:
                self._frames_seen.add(number)
                self._on_frame(frame[0], frame[1:9], frame[9:])
        while self._first_missing in self._frames_seen:
            self._first_missing += 1
        if flags & CLOCK:
            self._send_packet()
