"""The history: all that clients sent and got back, and every fault. Each entry has a `kind` and a time `t`."""

import contextlib
import hashlib
import itertools
import json
import math
import time
import traceback
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Protocol

NEVER = math.inf


class Entry(dict[str, Any]):
    """A field that is missing reads as None."""

    def __getattr__(self, name: str) -> Any:
        return self.get(name)


class Numbered(Protocol):
    n: int


history: list[Entry] = []
followers: list[Callable[[Entry], object]] = []  # Each is given every entry as it is noted.
ids = itertools.count()
_MONOTONIC_ZERO = time.time() - time.monotonic()


def now() -> float:
    """The Unix time, less any time for which this machine has been suspended during the run."""
    return _MONOTONIC_ZERO + time.monotonic()


def note(kind: str, /, **fields: Any) -> Entry:
    history.append(entry := Entry(fields, kind=kind, t=now()))
    for follower in followers:
        follower(entry)
    return entry


def fact(rule: str, what: str, got: object, *allowed: object) -> None:
    """An answer, and those that the documents allow. The rule must be declared with `Registrar.facts`."""
    note("fact", rule=rule, what=what, got=got, allowed=allowed)


def claim(promise: str, story: str, truth: object, what: str, *evidence: object) -> None:
    """Whether something that a fixed story was promised came true."""
    told = " ".join(map(str, evidence))[:900]
    note("claim", room=story, promise=promise, kept=bool(truth), what=what, evidence=told)


def note_error(where: object, error: BaseException) -> None:
    """The harness itself could not go on, so the run is incomplete."""
    trace = " ".join("".join(traceback.format_exception(error, limit=-2, chain=False)).split())
    note("checker_error", what=f"{where}: {trace[-700:]}")


@contextlib.contextmanager
def span(what: str, *routers: Numbered, **fields: object) -> Iterator[None]:
    """A fault or a phase, of these routers or else of the whole network. It is noted when it ends."""
    since = now()
    try:
        yield
    finally:
        for router in routers or [None]:
            note("span", what=what, router=router.n if router else None, since=since, **fields)


def digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]


def save_history(folder: Path) -> None:
    (folder / "history.jsonl").write_text("".join(json.dumps(entry, default=str) + "\n" for entry in history))


def load_history(folder: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in (folder / "history.jsonl").read_text().splitlines()]
