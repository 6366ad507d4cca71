"""A suite: a workload with its plans, its options, its kind of record, and the forgeries that test its rules."""

import copy
import dataclasses
import enum
import importlib
import sys
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Mapping, Sequence
from typing import Any

from common.record import Record
from common.settings import HARNESS

Line = dict[str, Any]
Forgery = Mapping[str, Line | None] | list[Line]  # Changes to a sample's lines, or only lines to add.


@dataclasses.dataclass
class Sample:
    """A small history, written by hand, in which every promise holds. Its lines have names."""

    lines: dict[str, Line]
    forgeries: Sequence[tuple[str, Forgery]]  # Each with the rule that must catch it.
    harmless: Sequence[Forgery] = ()  # What a plan's own draws can cause, and no rule may object to.

    def forged(self, forgery: Forgery) -> list[Line]:
        """Changes a line's fields, removes it (None), or adds one, which may be `like` another."""
        lines = copy.deepcopy(self.lines)
        changes = {str(n): line for n, line in enumerate(forgery)} if isinstance(forgery, list) else forgery
        for name, fields in copy.deepcopy(changes).items():
            if fields is None:
                del lines[name]
            else:
                lines[name] = lines.get(fields.get("like", name), {}) | fields
        return sorted(lines.values(), key=lambda line: float(line["t"]))


def line(kind: str, t: float, /, **fields: Any) -> Line:
    return {"kind": kind, "t": t, **fields}


class Unisolated(enum.Enum):
    """What a suite does on a machine that allows it no namespace."""

    FAILS, IS_SKIPPED, RUNS = range(3)


@dataclasses.dataclass
class Suite:
    name: str
    summary: str
    play: Callable[[], Awaitable[None]]  # Plays `args.plan`, inside its namespace.
    plans: Mapping[str, str]  # Each with the options that it stands for. The longest come first.
    named_plans: Mapping[str, str] = dataclasses.field(default_factory=dict)  # They run only when named.
    options: Sequence[tuple[str, object, str]] = ()  # The name, the default and the help.
    choose: Callable[[], list[str]] = list  # Checks the options (ValueError), and gives any plans that they imply.
    record: Callable[[list[Line]], Record] = Record
    promises: Sequence[str] = ()  # Those to report on, beside the rules' own.
    samples: Sequence[Sample] = ()
    other_tests: Sequence[Callable[["Suite"], Iterator[str]]] = ()  # Each yields what is wrong with the harness.
    jobs: int = 1  # Plans at a time.
    stagger_s: float = 0  # Between the starts of the first of them.
    pinned: Mapping[str, int] = dataclasses.field(default_factory=dict)  # Plans that need the last cores to themselves.
    probe: str = "mount -t tmpfs probe /tmp"  # What must work in its namespace.
    unisolated: Unisolated = Unisolated.FAILS
    own_processes: bool = False  # A PID namespace too, for programs that detach themselves.
    python: str = sys.executable


def known(names: Iterable[str], choices: Collection[str]) -> None:
    if unknown := [name for name in names if name and name not in choices]:
        raise ValueError(f"{unknown[0]} is none of: {' '.join(choices)}")


def load_all(package: str) -> None:
    """Imports every module of a folder, so that its rules, faults or stories register themselves."""
    for file in sorted(HARNESS.joinpath(*package.split(".")).glob("[a-z]*.py")):
        importlib.import_module(f"{package}.{file.stem}")
