"""Starts programs. None outlives the harness."""

import asyncio
import functools
import os
import subprocess
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path

from common.settings import HARNESS, args

Process = subprocess.Popen[bytes]
Environment = Mapping[str, object]


def tied(*words: object) -> list[str]:
    """A command that is killed when the thread that started it ends."""
    return ["setpriv", "--pdeathsig=KILL", *map(str, words)]


def environment(changes: Environment) -> dict[str, str]:
    """None removes a variable."""
    return {name: str(value) for name, value in dict[str, object](os.environ, **changes).items() if value is not None}


def sh(*words: object, stdin: str = "") -> str:
    return subprocess.run(list(map(str, words)), input=stdin, stdout=subprocess.PIPE, text=True, check=True).stdout


def launch(log: Path, *words: object, env: Environment = {}, session: bool = False) -> Process:
    with open(log, "a") as out:
        return subprocess.Popen(
            tied(*words),
            stdin=subprocess.DEVNULL,
            stdout=out,
            stderr=out,
            env=environment(env),
            start_new_session=session,
        )


@functools.cache
def own_keyring() -> list[str]:
    """The words that run a command with this plan's own kernel keyring, or none if user namespaces are not allowed.

    A command leaves there who has seen its address, for the next one. A network namespace does not separate keyrings,
    and all plans use the same addresses, so one plan's guards would count against another whose far ends they are.
    """
    holder = subprocess.Popen(
        ["unshare", "--map-root-user", *tied("sh", "-c", "echo; exec sleep infinity")],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    has_started = holder.stdout and holder.stdout.readline()
    return ["nsenter", "--user", "--preserve-credentials", "--target", str(holder.pid)] if has_started else []


async def hollowmere(*words: object, wrap: Sequence[str] = ()) -> str:
    """The output of a command that sets something up. It is not judged, and must succeed."""
    child = await asyncio.create_subprocess_exec(
        *wrap, *tied(args.hollowmere, *words), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    out, err = await child.communicate()
    if child.returncode:
        raise RuntimeError(f"{words[0]} {words[1]}: {(out + err).decode().strip()[-200:]}")
    return out.decode()


def compile_library(name: str) -> Path:
    """One of the C files beside this one, for LD_PRELOAD."""
    library: Path = args.out / f"{name}.so"
    if not library.exists():
        sh("cc", "-O2", "-shared", "-fPIC", "-w", "-o", library, HARNESS / f"common/{name}.c", "-ldl")
    return library


@functools.cache
def build_hostile(what: str) -> str:
    """The options that make a JVM run one of the programs of hostile/build."""
    return sh(HARNESS / "hostile/build", what, args.out / f"built-{what}").strip()


def busy_loop(core: int, seconds: float) -> Process:
    loop = f"import time\nend = time.time() + {seconds}\nwhile time.time() < end: pass"
    return subprocess.Popen(tied("taskset", "-c", core, sys.executable, "-c", loop))
