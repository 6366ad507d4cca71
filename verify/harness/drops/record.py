"""A history of drops, with the calls of sleeping routers."""

import collections
import itertools
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from common.history import Entry
from common.record import index
from common.rules import Registrar
from router.record import RouterRecord

rule = Registrar("drops")


class DropsRecord(RouterRecord):
    def __init__(self, lines: Iterable[Mapping[str, Any]]) -> None:
        """An answer has no `to`, so every send says in `drop` for whom it is."""
        super().__init__({**e, "to": e["drop"]} if e.get("op") == "send" else e for e in lines)

    def _follow_sends(self) -> None:
        for s in self.calls["send"]:
            s["by"] = self.sessions[s.conn].address
        super()._follow_sends()

    def acked(self, send: Entry) -> Iterator[Entry]:
        """The acks of this message, and of any other with its key."""
        return (ack for copy in self.stored.get(self.key(send), ()) for ack in self.acks(copy.msg))

    def backlogs(self) -> Iterator[tuple[Entry, int, float]]:
        """Each owner's last reading, how many messages it was shown, and the seconds until the last of them."""
        shown = index(self.heard["message"], lambda got: got.conn)
        for e in self.of["read_all"]:
            yield e, len(shown[e.conn]), max((got.t - e.since for got in shown[e.conn]), default=0)

    def naps(self) -> Iterator[tuple[Entry, list[Entry], Entry | None]]:
        """For each sleep: the first sample of the call before it, its own samples, and the first of the next call."""
        for samples in index(self.of["packets"], lambda e: e.router).values():
            runs = [list(run) for _, run in itertools.groupby(samples, lambda e: _state(e))]
            for before, nap, after in zip(runs, runs[1:], runs[2:] + [[]]):
                if _state(nap[0]) == "asleep":
                    yield before[0], nap, after[0] if after and _state(after[0]) == "awake" else None

    def figures(self) -> dict[str, object]:
        usual = {k: v for k, v in super().figures().items() if k in "accepted confirmed failed refused p50 p99 slowest"}
        return usual | {
            "shown": len(self.heard["message"]),
            "backlogs": [f"{count} in {took:.0f}s" for _, count, took in self.backlogs()],
            "machines": dict(collections.Counter(e.which for e in self.of["machine"])),
            "sleeps": sum(1 for _ in self.naps()),
            "typed": len(self.of["typed"]),
            "chats": dict(collections.Counter(e.ending for e in self.of["exited"])),
        }


def _state(sample: Entry) -> str:
    return "off" if None in sample.states else "awake" if "awake" in sample.states else "asleep"
