import asyncio
from binascii import b2a_base64
from collections import OrderedDict, defaultdict
from functools import partial

from hollowmere._connection import DISCONNECTED, Connection, Line, encode, fields_of
from hollowmere._errors import Failed
from hollowmere._labels import is_ours, new_label
from hollowmere._letter import Letter
from hollowmere._send_queue import Lane, SendQueue
from hollowmere._series import Series

RECONNECT_SECONDS = 60
# Of our streams that only wait for a late answer, and of those that carry answers. A connection may have only so many.
MAX_LINGERING = 1024
# Of the peers whose last messages have an unknown fate.
MAX_IN_DOUBT = 65_536
# Refusals that leave a stream as it was.
MISTAKES = {"bad_request", "bad_address", "too_large"}
CUT_OFF: Line = {"event": "failed", "outcome": "unknown", "reason": "disconnected"}


class Outbox:
    """Takes each letter to its one outcome, in the order of its lane. While the router is away, new ones wait.

    It never sends again what may have arrived: only the program can judge whether a mailbox still knows the key.
    """

    def __init__(self) -> None:
        self._connection: Connection | None = None
        self._closed = False
        self._queue = SendQueue(self._write_next)
        self._lanes: dict[tuple[str, str], Lane] = {}
        self._by_label: dict[str, Lane] = {}  # Those whose stream has not ended.
        self._lingering: dict[str, OrderedDict[Lane, None]] = defaultdict(OrderedDict)  # By kind.
        self._accepted: dict[tuple[str, int], tuple[Lane, Letter]] = {}
        self._in_doubt: OrderedDict[str, Series] = OrderedDict()  # By peer, until a later message has its receipt.
        self._patience: asyncio.TimerHandle | None = None

    def send(self, letter: Letter) -> None:
        peer = peer_of(letter.fields["to"])
        if not (lane := self._lanes.get(("send", peer))):
            lane = self._new_lane(("send", peer), peer, new_label())
            lane.series = self._in_doubt.get(peer) or Series()
            lane.series.begin_stream()
        self._add(lane, letter)

    def ask(self, label: str, letter: Letter) -> None:
        """On a stream of its own, which `close` or `linger` must follow."""
        self._add(self._new_lane(("ask", label), peer_of(letter.fields["to"]), label), letter)

    def reply(self, stream: str, peer: str, letter: Letter, is_stored: bool, is_response: bool, anew: bool) -> None:
        """Once a stored stream has ended, or with `anew`, its answers take another. So does a live one of our own."""
        lane = self._lanes.get(("reply", stream)) or self._by_label.get(stream)
        if not is_stored and is_ours(stream) and (lane is None or lane.is_closing):
            letter.fields["to"] = peer
            return self.send(letter)
        if lane is None:
            lane = self._new_lane(("reply", stream), peer, new_label(is_response) if anew else stream)
            lane.answers = stream if is_stored else None
            lane.is_response = is_response
        if lane.answers:
            lane.is_closing = False
        self._add(lane, letter)

    def close(self, label: str) -> None:
        if lane := self._by_label.get(label):
            lane.is_closing = True
            self._proceed(lane)

    def linger(self, label: str) -> None:
        if lane := self._by_label.get(label):
            self._linger(lane)
            self._proceed(lane)

    def on_connected(self, connection: Connection, window: int) -> None:
        self._connection = connection
        self._stop_timer()
        self._queue.set_window(window)

    def on_disconnected(self, for_good: bool) -> None:
        self._connection = None
        self._closed = for_good
        self._queue.set_window(0)
        for lane, letter in self._accepted.values():
            self._settle(lane, letter, CUT_OFF)
        self._accepted.clear()
        self._give_up()  # They must not pass an earlier message whose fate is unknown.

    def on_outcome(self, event: Line) -> None:
        if accepted := self._accepted.pop((event["stream"], event["seq"]), None):
            lane, letter = accepted
            if lane.answers and event["event"] == "delivered" and ("until" in event or lane.label != lane.answers):
                self._linger(lane)  # We opened its stream. One that the asker opened is the asker's to close.
            self._settle(lane, letter, event)
            lane.unsettled -= 1
            if event["event"] == "failed":
                self._end_stream(lane, event["reason"])
            self._proceed(lane)

    def on_closed(self, event: Line) -> None:
        if lane := self._by_label.get(event["stream"]):
            self._end_stream(lane, event["reason"])
            self._proceed(lane)

    def _new_lane(self, name: tuple[str, str], peer: str, label: str) -> Lane:
        self._lanes[name] = self._by_label[label] = lane = Lane(name, peer, label)
        return lane

    def _add(self, lane: Lane, letter: Letter) -> None:
        lane.waiting.append(letter)
        self._proceed(lane)
        if self._closed:
            self._give_up()
        elif not self._connection and not self._patience:
            self._patience = asyncio.get_running_loop().call_later(RECONNECT_SECONDS, self._give_up)

    def _linger(self, lane: Lane) -> None:
        lanes = self._lingering[lane.name[0]]
        lanes[lane] = None
        lanes.move_to_end(lane)
        if len(lanes) > MAX_LINGERING:
            oldest, _ = lanes.popitem(last=False)
            oldest.is_closing = True
            self._proceed(oldest)

    def _proceed(self, lane: Lane) -> None:
        if lane.returned and not lane.unsettled:
            lane.waiting.extendleft(reversed(lane.returned))
            lane.returned.clear()
        while lane.waiting and lane.waiting[0].receipt.done():
            lane.waiting.popleft()
        if not lane.waiting:
            self._forget_if_done(lane)
            return
        if lane.has_ended and not lane.unsettled:  # Any sooner, the next stream could overtake the last.
            if lane.series:
                lane.series.begin_stream()
            if lane.answers or lane.series:
                lane.label = new_label(lane.is_response)
                self._lingering[lane.name[0]].pop(lane, None)
            lane.has_ended = lane.is_open = False
            self._by_label[lane.label] = lane
        self._queue.offer(lane)

    def _forget_if_done(self, lane: Lane) -> None:
        has_stream = lane.is_open and not lane.has_ended
        if lane.unsettled or (has_stream and not lane.is_closing) or self._lanes.get(lane.name) is not lane:
            return
        del self._lanes[lane.name]
        self._lingering[lane.name[0]].pop(lane, None)
        if not lane.has_ended:
            self._by_label.pop(lane.label, None)
        if has_stream and self._connection:
            self._connection.write({"op": "close", "stream": lane.label})

    def _write_next(self, lane: Lane) -> None:
        letter = lane.waiting.popleft()
        if letter.receipt.done() or not self._connection or self._connection.ended.is_set():
            letter.fail(not_connected())
            if not lane.waiting:
                self._forget_if_done(lane)
            return
        fields = f'"op":"send","stream":{encode(lane.label)}'
        if not lane.is_open and (opening := opening_of(lane, letter)):
            fields += "," + fields_of(opening)
        if "key" in letter.fields:
            fields += f',"key":{encode(letter.fields["key"])}'
        if lane.series:
            lane.series.written += 1
        data = b2a_base64(letter.content, newline=False).decode()
        lane.unsettled += 1
        self._queue.on_written(lane, letter)
        self._connection.write_fields(f'{fields},"data":"{data}"', partial(self._on_reply, lane, letter))

    def _on_reply(self, lane: Lane, letter: Letter, reply: Line) -> None:
        self._queue.on_answered(lane, letter)
        if reply["ok"]:
            lane.is_open = True
            letter.content = b""
            self._accepted[lane.label, reply["seq"]] = (lane, letter)
            return
        lane.unsettled -= 1
        if reply["error"] == "stream_closed" and lane.is_untried and (lane.returned or not lane.has_ended):
            lane.returned.append(letter)
            lane.has_ended = True
            self._by_label.pop(lane.label, None)
        elif reply is DISCONNECTED:
            self._settle(lane, letter, CUT_OFF)
        else:
            letter.fail(Failed(reply["error"], "not_delivered", reply["hint"]))
        if reply["error"] not in MISTAKES:
            self._end_stream(lane, reply["error"])
        self._proceed(lane)

    def _settle(self, lane: Lane, letter: Letter, outcome: Line) -> None:
        letter.settle(outcome)
        if lane.series and outcome["event"] == "delivered":
            lane.series.on_delivered(outcome["seq"])
            self._in_doubt.pop(lane.peer, None)
        elif lane.series and outcome["outcome"] == "unknown":
            self._in_doubt[lane.peer] = lane.series
            if len(self._in_doubt) > MAX_IN_DOUBT:
                self._in_doubt.popitem(last=False)

    def _end_stream(self, lane: Lane, reason: str) -> None:
        """What waited for it fails with it. What comes from now on waits for the lane's next stream."""
        if not lane.has_ended:
            lane.has_ended = True
            self._by_label.pop(lane.label, None)
            while lane.waiting:
                lane.waiting.popleft().fail(Failed(reason, "not_delivered", "Its stream ended before its turn."))

    def _give_up(self) -> None:
        self._stop_timer()
        for lane in self._lanes.values():
            while lane.waiting:
                lane.waiting.popleft().fail(not_connected())
        self._lanes.clear()
        self._by_label.clear()
        self._lingering.clear()
        self._queue.clear()

    def _stop_timer(self) -> None:
        if self._patience:
            self._patience.cancel()
            self._patience = None


def opening_of(lane: Lane, letter: Letter) -> Line:
    """The fields that a send needs until its stream is open."""
    opening: Line = {"to": letter.fields["to"]} if "to" in letter.fields else {}
    if lane.answers and lane.answers != lane.label:
        opening["answers"] = lane.answers
    if lane.series:
        opening["series"] = (lane.series.id, lane.series.first, lane.series.failed)
    return opening


def peer_of(to: str) -> str:
    """White space and capitals do not make another address."""
    return "".join(to.split()).lower()


def is_drop(peer: str) -> bool:
    return peer.startswith("hollowmere:drop:")


def not_connected() -> Failed:
    return Failed("disconnected", "not_delivered", "The router is not connected.")
