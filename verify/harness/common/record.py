"""A finished history, arranged for the rules. They see nothing else."""

import collections
import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

from common.history import Entry

Index = collections.defaultdict[Any, list[Entry]]


def index(entries: Iterable[Entry], key: Callable[[Entry], object]) -> Index:
    groups: Index = collections.defaultdict(list)
    for entry in entries:
        groups[key(entry)].append(entry)
    return groups


def percentile(values: Sequence[float], share: float) -> float:
    return sorted(values)[max(0, math.ceil(len(values) * share) - 1)] if values else math.nan


class Record:
    def __init__(self, lines: Iterable[Mapping[str, Any]]) -> None:
        self.entries = [Entry(line, at=at) for at, line in enumerate(lines)]
        self.of = index(self.entries, lambda e: e.kind)
        self.spans = index(self.of["span"], lambda e: (e.what, e.router))
        self.broken: dict[str, list[str]] = {}  # The evidence so far, by rule.
        self.began: float = (self.of["loaded"] or self.entries)[0].t

    def during(self, whats: str, router: int | None, since: float, till: float) -> list[Entry]:
        """The spans of these kinds, of that router or of the whole network, that touch an interval."""
        spans = (s for what in whats.split() for r in {router, None} for s in self.spans.get((what, r), ()))
        return [s for s in spans if s["since"] <= till and s["t"] >= since]

    def throughout(self, whats: str, router: int | None, since: float, till: float) -> bool:
        return any(s.since <= since and s.t >= till for s in self.during(whats, router, since, till))

    def lost(self, whats: str, router: int | None, since: float, till: float) -> float:
        return float(sum(min(s.t, till) - max(s.since, since) for s in self.during(whats, router, since, till)))

    def describe(self, evidence: object) -> str:
        if not isinstance(evidence, Entry):
            return str(evidence)
        e, router = evidence, evidence.router is not None and f"router {evidence.router}"
        words = e.room, e.who, e.op or e.event or e.kind, e.msg, e.to, router, e.error or e.reason
        return f"[{' '.join(str(word) for word in words if word)} at {e.t - self.began:.1f}s, line {e.at + 1}]"

    def figures(self) -> dict[str, object]:
        """For the verdict's first line."""
        return {}

    def is_void(self, broken: set[str]) -> bool:
        """Whether these rules broke only because the machine was suspended."""
        return False
