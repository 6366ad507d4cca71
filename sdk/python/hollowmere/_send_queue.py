import asyncio
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from hollowmere._letter import Letter
from hollowmere._series import Series
from hollowmere._tally import Tally


@dataclass(slots=True, eq=False)
class Lane:
    """Letters that must arrive in order. They take one stream after another, and never two at once."""

    name: tuple[str, str]
    peer: str
    label: str  # Of its present stream.
    answers: str | None = None  # The stored stream that it answers.
    is_response: bool = False
    series: Series | None = None  # Only for sends.
    returned: list[Letter] = field(default_factory=list)  # Refused by a stored stream that had ended before them.
    waiting: deque[Letter] = field(default_factory=deque)
    unanswered: int = 0  # Letters that are written, and neither accepted nor refused.
    unsettled: int = 0  # Letters that are written, and have no outcome.
    is_open: bool = False  # Its stream has accepted a letter.
    has_ended: bool = False  # Its stream takes no more.
    is_closing: bool = False
    is_queued: bool = False

    @property
    def is_untried(self) -> bool:
        """It has the label of the stored stream that it answers, which may have ended."""
        return self.label == self.answers and not self.is_open


class SendQueue:
    """Shares the router's window for unanswered sends among peers, by Choudhury and Hahne's dynamic thresholds.

    The router reads nothing behind a send that exceeds the window, not even the acks that a peer waits for.
    """

    def __init__(self, write_next: Callable[[Lane], None]) -> None:
        self._write_next = write_next
        self._window = 0  # Nothing is written while it is 0.
        self._unanswered = Tally()
        self._turns: dict[str, deque[Lane]] = {}
        self._is_scheduled = False

    def set_window(self, size: int) -> None:
        self._window = size
        self._schedule()

    def offer(self, lane: Lane) -> None:
        """The lane has letters waiting."""
        if lane.is_queued:
            self._schedule()
        while not lane.is_queued and is_ready(lane):
            if self._has_room_for(lane):
                self._write_next(lane)
            else:
                lane.is_queued = True
                self._turns.setdefault(lane.peer, deque()).append(lane)

    def on_written(self, lane: Lane, letter: Letter) -> None:
        lane.unanswered += 1
        self._unanswered.add(lane.peer, letter.size)

    def on_answered(self, lane: Lane, letter: Letter) -> None:
        lane.unanswered -= 1
        self._unanswered.add(lane.peer, -letter.size)
        self._schedule()

    def clear(self) -> None:
        self._turns.clear()

    def _has_room_for(self, lane: Lane) -> bool:
        if not self._unanswered.total:
            return self._window > 0
        # A stream that is stuck must leave room for the same peer's others, which the peer may be waiting for.
        share = (self._window - self._unanswered.total) // (8 if lane.unanswered else 2)
        return self._unanswered.of(lane.peer) + lane.waiting[0].size <= share

    def _schedule(self) -> None:
        if self._turns and not self._is_scheduled:
            self._is_scheduled = True
            asyncio.get_running_loop().call_soon(self._write_in_turn)

    def _write_in_turn(self) -> None:
        self._is_scheduled = False
        for peer, lanes in list(self._turns.items()):
            if self._write_for(lanes) or not lanes:
                del self._turns[peer]
                if lanes:
                    self._turns[peer] = lanes

    def _write_for(self, lanes: deque[Lane]) -> bool:
        has_written, passed = False, 0
        while passed < len(lanes):
            lane = lanes[0]
            if not is_ready(lane):
                lanes.popleft().is_queued = False
                continue
            if self._has_room_for(lane):
                self._write_next(lane)
                has_written, passed = True, 0
            elif lane.unanswered:
                passed += 1
            else:
                break
            lanes.rotate(-1)
        return has_written


def is_ready(lane: Lane) -> bool:
    return bool(lane.waiting) and not lane.has_ended
