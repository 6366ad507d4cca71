"""Firewalls and delay, inside the plan's own network namespace, which has no route out."""

import contextlib
import fcntl
import functools
import heapq
import os
import select
import signal
import socket
import struct
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from common.history import ids
from common.processes import sh

OUTER_NETWORK = "HOLLOWMERE_HARNESS_OUTER_NETWORK"  # The variable in which the launcher names its own namespace.
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
Arrivals = Iterator[tuple[float, bytes]]


def network_namespace() -> str:
    return os.readlink("/proc/self/ns/net")


def isolated() -> bool:
    return os.environ.get(OUTER_NETWORK, network_namespace()) != network_namespace()


def ip(*commands: str) -> None:
    assert isolated()
    sh("ip", "-batch", "-", stdin="\n".join(commands))


def nft(text: str) -> None:
    assert isolated()
    sh("nft", "-f", "-", stdin=text + "\n")


def silence_icmp() -> None:
    """So that a dead router is silent, and does not say "port unreachable"."""
    nft("table ip quiet { chain c { type filter hook output priority 0; meta l4proto icmp drop; }; }")


@contextlib.contextmanager
def firewall(*matches: str) -> Iterator[None]:
    """Drops UDP that fits any of these. It is dropped on arrival, so the sender sees no error."""
    table, drops = f"table ip t{next(ids)}", "".join(f"meta l4proto udp {match} drop; " for match in matches)
    nft(f"{table} {{ chain c {{ type filter hook prerouting priority -300; {drops} }}; }}")
    try:
        yield
    finally:
        nft(f"delete {table}")


def between_ports(ports: Iterable[int], sent: bool = True, heard: bool = True, percent: int = 100) -> list[str]:
    """Matches the packets between these ports and all others."""
    group = "{" + ", ".join(map(str, ports)) + "}"
    chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
    ways = [("sport", "dport")] * sent + [("dport", "sport")] * heard
    return [f"udp {near} {group} udp {far} != {group} {chance}" for near, far in ways]


@functools.cache
def _own_block() -> tuple[int, socket.socket]:
    """The lowest hundred ports that no other run has, and a socket that keeps others out while this one lasts."""
    lock = socket.socket(socket.AF_UNIX)
    for first in range(10_000, 30_000, 100):
        with contextlib.suppress(OSError):
            lock.bind(f"\0hollowmere-audit-{first}")
            return first, lock
    raise OSError("no free ports")


def free_ports() -> Iterator[int]:
    """Ports on loopback below the ephemeral range, so that none is taken while its router is down."""
    for port in range(_own_block()[0], 32_000):
        with socket.socket(type=socket.SOCK_DGRAM) as udp, socket.socket() as tcp:
            try:
                udp.bind(("127.0.0.1", port))
                tcp.bind(("127.0.0.1", port))
            except OSError:
                continue
        yield port


def open_tun(name: str) -> int:
    assert isolated()
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), TUN_WITHOUT_HEADER))
    return device


def own_subnet(subnet: int) -> None:
    """Makes a whole /8 local, and lets routing rules 0 to 2 come before local delivery."""
    ip(f"address add {subnet}.0.0.1/8 dev lo", "rule add pref 3 lookup local", "rule del pref 0")


def add_distance(subnet: int, fate: Callable[[bytes], Arrivals]) -> None:
    """Routes an `own_subnet` through a TUN device. A child process holds each packet, in seconds, as `fate` says."""
    device = open_tun("far")
    for scope in "all", "far":
        for name, value in ("accept_local", "1"), ("rp_filter", "0"):
            Path(f"/proc/sys/net/ipv4/conf/{scope}/{name}").write_text(value)
    ip("link set far txqueuelen 10000 up", f"route add {subnet}.0.0.0/8 dev far table 100")
    ip("rule add pref 1 iif far lookup local", "rule add pref 2 lookup 100")
    parent = os.getpid()
    if not os.fork():
        try:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            _carry(device, fate, parent)
        finally:
            os._exit(0)


def _carry(device: int, fate: Callable[[bytes], Arrivals], parent: int) -> None:
    held: list[tuple[float, int, bytes]] = []
    while os.getppid() == parent:
        select.select([device], [], [], max(0.001, held[0][0] - time.monotonic()) if held else 0.5)
        with contextlib.suppress(BlockingIOError):
            for _ in range(200):
                if (packet := os.read(device, 2048))[0] >> 4 == 4:
                    for delay, copy in fate(packet):
                        heapq.heappush(held, (time.monotonic() + delay, next(ids), copy))
        while held and held[0][0] <= time.monotonic():
            os.write(device, heapq.heappop(held)[2])
