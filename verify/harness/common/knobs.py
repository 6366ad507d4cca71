"""Faults inside a process, by shim.c: wrong clocks, and writes that freeze, stall, fail or kill."""

import mmap

from common.history import ids
from common.processes import compile_library
from common.settings import args

WALL, MONOTONIC, FREEZE, KILL, SLOW, ERRORS = range(6)  # The first two are offsets in nanoseconds.


class Knobs:
    """Numbers that are shared with every process which has `environment`, and act on it at once."""

    def __init__(self) -> None:
        path = args.out / f"knobs-{next(ids)}"
        path.write_bytes(bytes(64))
        with open(path, "r+b") as file:
            self._values = memoryview(mmap.mmap(file.fileno(), 64)).cast("q")
        self.environment: dict[str, object] = {"LD_PRELOAD": compile_library("shim"), "RECORD_KNOBS": path}

    def __getitem__(self, knob: int) -> int:
        return self._values[knob]

    def __setitem__(self, knob: int, value: int) -> None:
        self._values[knob] = value
