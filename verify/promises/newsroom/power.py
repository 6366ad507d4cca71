"""Disks that lose what was not synced. They need root."""

import fcntl
import os
import struct
from pathlib import Path

from world import mounts, sh

# What xfstests' `godown` does: the file system stops at once, and writes neither its journal nor its cache.
EXT4_IOC_SHUTDOWN = 0x8004587D
NO_LOG_FLUSH = struct.pack("I", 2)


def make(folder: Path, size: str) -> None:
    sh("truncate", "--size", size, folder.with_suffix(".img"))
    sh("mkfs.ext4", "-q", folder.with_suffix(".img"))
    attach(folder)
    mounts.append(folder)


def attach(folder: Path) -> None:
    sh("mount", "-o", "loop", folder.with_suffix(".img"), folder)
    folder.chmod(0o700)


def cut(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH)
    os.close(descriptor)


def restore(folder: Path) -> None:
    """Once nothing has its files open."""
    sh("umount", folder)
    attach(folder)
