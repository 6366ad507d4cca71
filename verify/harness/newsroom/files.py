"""Files to attach, and the search for their marker."""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path

from common.disks import fresh
from common.history import digest, note
from common.settings import args

CANARY = "canary-" + os.urandom(6).hex()


def file_of(size: int, name: str = "") -> Path:
    (folder := fresh("sent")).mkdir()
    with open(file := folder / (name or f"{folder.name}-{CANARY}"), "wb") as out:
        for at in range(0, size, 1 << 20):
            out.write((CANARY.encode() + os.urandom(min(size, 1 << 20)))[: min(size - at, 1 << 20)])
    return file


def named(files: Iterable[Path | str]) -> list[list[str]]:
    return [[f.name, digest(f.read_bytes())] for f in map(Path, files)]


def search(folder: Path, secrets: Iterable[str] = (), control: bool = False) -> None:
    """Looks for any text, file or phrase in the clear."""
    needles = [s.encode(e) for s in (CANARY, *secrets) for e in ("utf-8", "utf-16-le")]
    for file in folder.rglob("*"):
        with contextlib.suppress(OSError):
            if (
                file.name != "filler"
                and file.is_file()
                and any(map((file.name.encode() + file.read_bytes()).__contains__, needles))
            ):
                note("plaintext", file=str(file.relative_to(args.out)), control=control)
                return
