import asyncio
import math
import time
from collections import OrderedDict
from dataclasses import dataclass
from functools import partial

from hollowmere._connection import DISCONNECTED, Connection, Line, resolve
from hollowmere._errors import LOG, Failed, HollowmereError
from hollowmere._letter import Letter, Receipt
from hollowmere._message import Message
from hollowmere._outbox import Outbox

# By then the sender of a dropped message has given up on its stream.
STREAM_ENDS_SECONDS = 120
ACK_AGAIN_SECONDS = 5
PASSING_ACK_ERRORS = {"no_capacity", "mailbox_unavailable", "storage"}


@dataclass(slots=True)
class Held:
    """The messages of one stream that the program has taken, and has not acknowledged."""

    first: int
    last: int = -1
    until: float = math.inf
    finished: int = -1  # The last behind them that the library would acknowledge.


class Session:
    """Acknowledges and answers the messages of one connection.

    No ack passes a message that was dropped, and none of the library's own passes one that the program holds.
    """

    def __init__(self, connection: Connection, outbox: Outbox, is_mailbox: bool) -> None:
        self.connection = connection
        self.is_mailbox = is_mailbox
        self._outbox = outbox
        self._dropped: OrderedDict[str, tuple[int, float]] = OrderedDict()  # From which seq, and until when.
        self._held: OrderedDict[str, Held] = OrderedDict()
        self._unacked: dict[str, int] = {}
        self._live_acks: dict[str, tuple[int, list[asyncio.Future[Line]]]] = {}  # The program's, of this turn.
        self._refused_acks: dict[str, int] = {}

    def admits(self, message: Message) -> bool:
        if message.deadline <= time.time():
            self.drop(message.stream_id, message.seq)
        return not self._is_dropped(message.stream_id, message.seq) and not self.connection.ended.is_set()

    def drop(self, stream_id: str, seq: int) -> None:
        """The rest of the stream goes with that message, since an ack covers all earlier ones."""
        now = time.monotonic()
        while self._dropped and next(iter(self._dropped.values()))[1] < now:
            self._dropped.popitem(last=False)
        if not self._is_dropped(stream_id, seq):
            self._dropped[stream_id] = (seq, math.inf if self.is_mailbox else now + STREAM_ENDS_SECONDS)

    def hold(self, message: Message) -> None:
        now = time.monotonic()
        while self._held and next(iter(self._held.values())).until < now:
            stream_id, expired = self._held.popitem(last=False)
            self.drop(stream_id, expired.first)
        held = self._held.setdefault(message.stream_id, Held(message.seq))
        self._held.move_to_end(message.stream_id)
        held.last = message.seq
        if not self.is_mailbox:
            held.until = now + STREAM_ENDS_SECONDS

    def ack(self, message: Message) -> asyncio.Future[Line]:
        """A live stream's acks of one turn of the loop are joined. A mailbox frees room sooner if each has its own."""
        stream_id = message.stream_id
        counted: asyncio.Future[Line] = self.connection.loop.create_future()
        if self._is_dropped(stream_id, message.seq):
            counted.set_exception(HollowmereError("timeout", "A message of that stream came too late."))
            return counted
        self._release(message)
        if self.is_mailbox:
            self.connection.write({"op": "ack", "stream": stream_id, "seq": message.seq}, partial(resolve, [counted]))
            return counted
        if not self._live_acks:
            self.connection.loop.call_soon(self._flush_acks)
        seq, joined = self._live_acks.get(stream_id) or (-1, [])
        joined.append(counted)
        self._live_acks[stream_id] = (max(seq, message.seq), joined)
        return counted

    def ack_soon(self, stream_id: str, seq: int) -> None:
        """For a message that nobody waits on. One ack then covers all of its stream from this turn of the loop."""
        if self._is_dropped(stream_id, seq):
            return
        if (held := self._held.get(stream_id)) and seq >= held.first:
            held.finished = max(held.finished, seq)
            return
        if not self._unacked:
            self.connection.loop.call_soon(self.write_acks)
        self._unacked[stream_id] = max(seq, self._unacked.get(stream_id, seq))

    def write_acks(self) -> None:
        live, self._live_acks = self._live_acks, {}
        for stream_id, (seq, joined) in live.items():
            self.connection.write({"op": "ack", "stream": stream_id, "seq": seq}, partial(resolve, joined))
        unacked, self._unacked = self._unacked, {}
        for stream_id, seq in unacked.items():
            self.connection.write({"op": "ack", "stream": stream_id, "seq": seq}, partial(self._on_ack, stream_id, seq))

    def reply(
        self, stream: str, peer: str, data: bytes | str, is_response: bool, anew: bool
    ) -> asyncio.Future[Receipt]:
        letter = Letter(data, {})
        if self.connection.ended.is_set():
            letter.fail(Failed("disconnected", "not_delivered", "Its stream ended with the connection."))
        else:
            self._outbox.reply(stream, peer, letter, self.is_mailbox, is_response, anew)
        return letter.receipt

    def _flush_acks(self) -> None:
        self.write_acks()
        self.connection.flush()

    def _release(self, acknowledged: Message) -> None:
        held = self._held.get(acknowledged.stream_id)
        if held and acknowledged.seq < held.last:
            held.first = max(held.first, acknowledged.seq + 1)
        elif held:
            del self._held[acknowledged.stream_id]
            if held.finished > acknowledged.seq:
                self.ack_soon(acknowledged.stream_id, held.finished)

    def _on_ack(self, stream_id: str, seq: int, reply: Line) -> None:
        if reply["ok"] or reply is DISCONNECTED:
            return
        if reply["error"] not in PASSING_ACK_ERRORS:
            LOG.warning("An ack failed: %s", reply["hint"])
            return
        if not self._refused_acks:
            LOG.warning("An ack failed, and is tried again: %s", reply["hint"])
            self.connection.loop.call_later(ACK_AGAIN_SECONDS, self._ack_again)
        self._refused_acks[stream_id] = max(seq, self._refused_acks.get(stream_id, seq))

    def _ack_again(self) -> None:
        for stream_id, seq in self._refused_acks.items():
            self.ack_soon(stream_id, seq)
        self._refused_acks.clear()

    def _is_dropped(self, stream_id: str, seq: int) -> bool:
        return stream_id in self._dropped and seq >= self._dropped[stream_id][0]
