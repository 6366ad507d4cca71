"""Disks that fill up, or lose what was not synced. They go when the plan's mount namespace does."""

import contextlib
import fcntl
import os
import struct
from pathlib import Path

from common.history import ids
from common.processes import sh
from common.settings import args

# What xfstests' `godown` does: the file system stops at once, and writes neither its journal nor its cache.
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, struct.pack("I", 2)
SCRATCH = "sent", "read", "old"  # These folders of a run are removed when it ends.


def fresh(scratch: str) -> Path:
    return Path(args.out, scratch, str(next(ids)))


def mount(folder: Path, size: str) -> Path:
    folder.mkdir(parents=True, exist_ok=True)
    sh("mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "disk", folder)
    return folder


def fill(disk: Path, leave: int = 0) -> None:
    with contextlib.suppress(OSError), open(disk / "filler", "ab", 0) as filler:
        space = os.statvfs(disk)
        size = max(1, space.f_bavail * space.f_frsize - leave)
        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)


def free(disk: Path) -> None:
    (disk / "filler").unlink(missing_ok=True)


def mount_image(folder: Path, size: str) -> Path:
    """It needs root."""
    sh("truncate", "--size", size, folder.with_suffix(".img"))
    sh("mkfs.ext4", "-q", folder.with_suffix(".img"))
    _attach(folder)
    return folder


def drop_unsynced(folder: Path) -> None:
    if not folder.is_mount() or not folder.with_suffix(".img").exists():
        raise RuntimeError(f"{folder} is no image, so this would stop the machine's own file system")
    descriptor = os.open(folder, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH)
    os.close(descriptor)


def remount_image(folder: Path) -> None:
    """Once nothing has its files open."""
    sh("umount", folder)
    _attach(folder)


def _attach(folder: Path) -> None:
    sh("mount", "-o", "loop", folder.with_suffix(".img"), folder)
    folder.chmod(0o700)
