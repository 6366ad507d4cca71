"""The registry of rules. A rule's id is its promise and a name, such as "R3 duplicate"."""

import collections
import dataclasses
import enum
from collections.abc import Callable, Iterator
from typing import Any, TypeVar

from common.record import Record

Cases = Iterator[tuple[object, ...]]  # For each thing examined: whether the rule was kept, and then any evidence.
Check = TypeVar("Check", bound=Callable[[Any], Cases])


class Weight(enum.Enum):
    """What a broken case means."""

    PROMISE = ""
    STATED_LIMIT = " (a stated limit)"  # It is printed, and leaves the exit status alone.
    PER_MILLE = " (1 in 1,000 may)"  # Over all rounds of a plan together.
    PRECONDITION = " (so the run shows too little)"


@dataclasses.dataclass
class Rules:
    weights: dict[str, Weight] = dataclasses.field(default_factory=dict)
    checks: list[Callable[[Any], Cases]] = dataclasses.field(default_factory=list)  # Each case begins with its id.
    facts: list[str] = dataclasses.field(default_factory=list)


RULES: collections.defaultdict[str, Rules] = collections.defaultdict(Rules)  # By suite.


class Registrar:
    """Adds rules to some suites. With `given`, they judge only histories that have an entry of that kind."""

    def __init__(self, *suites: str, given: str = "") -> None:
        self._suites, self._given = [RULES[suite] for suite in suites], given

    def __call__(self, *ids: str, weight: Weight = Weight.PROMISE, last: bool = False) -> Callable[[Check], Check]:
        """A function with several ids begins each case with one of them. A `last` one may read `Record.broken`."""

        def register(check: Check) -> Check:
            def cases(record: Record) -> Cases:
                if not self._given or record.of[self._given]:
                    yield from check(record) if ids[1:] else ((*ids, *case) for case in check(record))

            self.declare(*ids, weight=weight)
            for suite in self._suites:
                suite.checks.insert(len(suite.checks) if last else 0, cases)
            return check

        return register

    def declare(self, *ids: str, weight: Weight = Weight.PROMISE) -> None:
        """A rule keeps the weight that it gets first."""
        for suite in self._suites:
            suite.weights = dict.fromkeys(ids, weight) | suite.weights

    def facts(self, *ids: str) -> None:
        """Rules whose cases a plan notes with `fact`, under the name without the promise."""
        self.declare(*ids)
        for suite in self._suites:
            suite.facts += ids
