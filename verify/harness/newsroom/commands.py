"""Runs the commands that people use. Each enters the history, with all that it said."""

import asyncio
import contextlib
import functools
import json
import re
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from common.history import Entry, digest, history, now
from common.knobs import WALL, Knobs
from common.processes import Environment, environment, tied
from common.settings import args
from common.tasks import until
from newsroom.files import named
from newsroom.sentences import ERASED_HERE, ERASED_ON_HOSTS, ONE_COPY, PROVISIONAL, TWO_COPIES

HUNG_S, PASSPHRASE = 300, "only for this record"
CHATTER = (
    r"Other users of this.*|If sending is interrupted.*|This network is too small.*|Connecting to the.*"
    r"|This is The Courier.*|Your phrase is the only.*\n\n.*|File: .*|Any other that you sent.*"
    r"|(Encrypting your files|Sending|Fetching files): .*|Doing a calc.*"
)
Rows = list[dict[str, Any]]


class Run:
    clock: int | None = None  # Seconds by which every clock of this network is ahead.
    gate = asyncio.Semaphore(1000)  # Commands are busiest as they start, so a plan may let only a few start at once.


run = Run()


def log(*words: object) -> None:
    """For someone who watches a long run."""
    with open(args.out / "commands.log", "a") as file:
        print(*words, file=file)


def clock_ns(days: int) -> int | None:
    """The offset of a wall clock that is `days` ahead of this network's, or None for the true one."""
    return None if not days and run.clock is None else ((run.clock or 0) + days * 86400) * 10**9


@functools.cache
def _with_clock(offset_ns: int | None) -> Environment:
    if offset_ns is None:
        return {}
    (knobs := Knobs())[WALL] = offset_ns
    return knobs.environment


def joining(cards: str = "everyone") -> tuple[object, ...]:
    """As in the guide, routers get the floodfills' cards, and sources and desks get every relay's."""
    return "--testnet", "--bootstrap", args.out / cards


def letter(text: str) -> dict[str, Any]:
    return {"msg": text.split(" ")[0], "sum": digest(text.encode())}


class Said(Entry):
    """One command's entry in the history."""

    def __getattr__(self, name: str) -> Any:
        return self[name]

    def says(self, *sentences: str) -> bool:
        return any(s in " ".join((self.out + self.err).split()) for s in sentences)

    def row(self, msg: str) -> Any:
        return next((r for r in self.rows if r.get("msg") == msg), None)

    def __str__(self) -> str:
        rows = [
            {k: v for k, v in r.items() if k in ("msg", "files_missing", "after_gap", "messages", "confirmed") and v}
            for r in self.rows[:6]
            if self.kind != "send"
        ]
        words = re.sub(CHATTER, "", self.out + self.err)
        return f"[{self.kind}: exit {self.code}] {rows or ''} {' '.join(words.split())}"[:700]


def receipts(words: str) -> Rows:
    found = re.findall(
        r"Sent(\. Two|\. This message had already arrived, [^.]*\. Two|\. It is on two disks,|, but only one)"
        r" .*? waits there until (\w+ \d+, \d+)(?:, and only these people can open it: (.*?))?\.",
        words,
    )
    return [
        {
            "copies": 1 + ("Two" in copies),
            "state": "confirmed" if "Two" in copies else "two_disks" if "two disks" in copies else "one_disk",
            "until": time.strftime("%F", time.strptime(day, "%B %d, %Y")),
            "readers": sorted(re.findall(r"[A-Z]\w+", readers)),
            "provisional": PROVISIONAL in words,
        }
        for copies, day, readers in found
    ]


def tracing(fault: str, *more: str) -> list[str]:
    """Makes a system call fail or kill, as in "fsync:signal=KILL:when=3" or "pwrite64:error=ENOSPC:when=20+"."""
    return [
        "strace",
        "-f",
        "-qq",
        "-o",
        "/dev/null",
        "-e",
        "trace=" + fault.split(":")[0],
        "-e",
        "inject=" + fault,
        *more,
    ]


def _rows(kind: str, out: str, err: str, as_json: bool) -> Rows:
    words, rows = " ".join((out + err).split()), Rows()
    if as_json:
        rows = [json.loads(text) for text in out.split("\n")[:-1] if text.startswith("{")]
    elif kind == "send":
        rows = receipts(words)
    elif kind == "replies":
        found = re.findall(r"(?m)^(\S+), \w+ \d+, \d+\n((?:  .*\n)+)", out)
        rows = [{"from": who, "text": re.sub(r"(?m)^  ", "", text)[:-1]} for who, text in found]
    elif kind == "reply":
        rows = [{"copies": n} for n, told in ((1, ONE_COPY), (2, TWO_COPIES)) if any(each in words for each in told)]
    elif kind == "delete" and ERASED_HERE in words:
        rows = [{"confirmed": ERASED_ON_HOSTS in words}]
    for row in rows:
        if "text" in row:
            row.update(letter(body := row.pop("text")), head=body[:40])
        if kind == "read":
            row["files"] = named(row["files"])
    return rows


async def cli(
    kind: str,
    *words: object,
    kill: float | Callable[[], object] | None = None,  # The seconds, or the condition, after which it gets SIGKILL.
    fault: str | None = None,  # See `tracing`.
    days: int = 0,
    text: str | bytes = "",
    env: Environment = {},
    cwd: Path | None = None,
    stdout: Any = subprocess.PIPE,
    wrap: Sequence[object] = (),
    limit: float = HUNG_S,
    verbatim: bool = False,  # Otherwise only the end of its output is kept, and none that is in its rows.
    **fields: Any,
) -> Said:
    if fault:
        wrap = tracing(fault, "--seccomp-bpf" if "error" in fault else "-q")
    await run.gate.acquire()
    since, variables = now(), environment({**_with_clock(clock_ns(days)), **env})
    command, pipe = [*map(str, wrap), *tied(args.hollowmere, *words)], subprocess.PIPE
    child = await asyncio.create_subprocess_exec(
        *command, env=variables, cwd=cwd, stdin=pipe, stdout=stdout, stderr=pipe
    )
    talk = asyncio.ensure_future(child.communicate(text if isinstance(text, bytes) else text.encode()))
    asyncio.ensure_future(asyncio.wait([talk], timeout=3)).add_done_callback(lambda _: run.gate.release())
    try:
        if callable(kill):
            due = kill
            await until(lambda: talk.done() or due(), limit, 0.002)
        else:
            await asyncio.wait([talk], timeout=kill or limit)
    finally:
        if late := not talk.done():
            with contextlib.suppress(ProcessLookupError):
                child.kill()
    hung = late and now() - since >= limit
    out, err = ((said or b"").decode(errors="replace") for said in await talk)
    rows = _rows(kind, out, err, "--json" in words)
    if kind == "replies":
        fields["saved"] = [sum for _, sum in named(fields.pop("to").glob("*-file-*"))] if "to" in fields else []
    if not verbatim:
        out, err = "" if rows and ("--json" in words or kind == "replies") else out[-3000:], err[-3000:]
    killed = late or (fault and child.returncode == -9)
    ended = "ok" if child.returncode == 0 else "hung" if hung else "killed" if killed else "failed"
    fields.update(ended=ended, code=child.returncode, rows=rows, out=out, err=err, days=days, fault=fault)
    history.append(said := Said(fields, kind=kind, t=now(), since=since))
    about = (said.get(name) for name in ("room", "who", "msg", "fault"))
    log(f"{since - history[0].t:5.0f}s +{now() - since:3.0f}", *filter(None, about), said)
    return said


def succeeded(done: Said) -> Said:
    if done.code:
        raise RuntimeError(f"a command that the plan needs has failed: {done}")
    return done


async def must(*words: object, **more: Any) -> str:
    return str(succeeded(await cli("setup", *words, **more)).out.strip())


def confirmed(said: Entry) -> Any:
    return not said.code and said.rows[-1]["copies"] >= 2


def on_two_disks(said: Said) -> Any:
    return not said.code and said.rows[-1]["state"] == "two_disks"


def whole(shown: Said, written: Said) -> bool:
    """Whether a listing or a visit shows this letter, with all of its files."""
    row = shown.row(written.msg)
    if not row or row["sum"] != written.sum:
        return False
    sums = sorted(sum for _, sum in written.files)
    return set(sums) <= set(shown.saved) if "saved" in shown else sorted(sum for _, sum in row["files"]) == sums
