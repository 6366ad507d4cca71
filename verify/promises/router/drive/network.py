"""Firewalls, NAT and delay, inside this run's network namespace."""

import contextlib
import fcntl
import heapq
import itertools
import os
import pathlib
import random
import select
import struct
import subprocess
import time

from drive.state import args, evil, ids, sh


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text + "\n", text=True, check=True)


@contextlib.contextmanager
def firewall(*rules):
    table = f"t{next(ids)}"
    nft(
        f"table ip {table} {{ chain c {{ type filter hook prerouting priority -300; "
        + "".join(f"meta l4proto udp {r} drop; " for r in rules)
        + "}; }"
    )
    try:
        yield
    finally:
        nft(f"delete table ip {table}")


def put_behind_nat(router):
    """A new public address and port, which admit only endpoints that the router has sent to in the last 30 s."""
    router.outside = ip, port = f"44.{router.n + 1}.{evil.randrange(1, 250)}.9", evil.randrange(20_000, 60_000)
    nft(
        f"""table ip nat{router.n}; delete table ip nat{router.n}; table ip nat{router.n} {{
        set sent {{ type ipv4_addr . inet_service; flags dynamic, timeout; timeout 30s; }}
        chain c {{ type filter hook prerouting priority -200;
            ip daddr {router.ip} drop
            ip daddr {ip} udp dport {port} ip saddr . udp sport @sent ip daddr set {router.ip} udp dport set {router.port}; }}
        chain d {{ type filter hook prerouting priority -250;
            ip saddr {router.ip} meta l4proto udp update @sent {{ ip daddr . udp dport }} ip saddr set {ip} udp sport set {port}; }}; }}"""
    )


def add_distance():
    """Routes all packets through a TUN device. A child process holds each for its pair's delay, and loses 1 in 200."""
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, 0x400454CA, struct.pack("16sH22x", b"far", 0x1001))
    for scope in "all", "far":
        for name, value in ("accept_local", "1"), ("rp_filter", "0"):
            pathlib.Path(f"/proc/sys/net/ipv4/conf/{scope}/{name}").write_text(value)
    for words in (
        "link set far txqueuelen 10000 up",
        "route add 44.0.0.0/8 dev far table 100",
        "rule add pref 1 iif far lookup local",
        "rule add pref 2 lookup 100",
    ):
        sh("ip", *words.split())
    parent, held, order = os.getpid(), [], itertools.count()
    if os.fork():
        return
    while os.getppid() == parent:
        select.select([device], [], [], max(0.001, held[0][0] - time.monotonic()) if held else 0.5)
        with contextlib.suppress(BlockingIOError):
            for _ in range(200):
                packet = os.read(device, 2048)
                delay = args.delay * (0.4 + (packet[13] * packet[17] % 7) / 6 + random.random() / 5) / 1000
                if packet[0] >> 4 == 4 and random.random() > 0.005:
                    heapq.heappush(held, (time.monotonic() + delay, next(order), packet))
                if packet[0] >> 4 == 4 and random.random() < args.echo / 100:
                    again, at = bytearray(packet[:26] + bytes(2) + packet[28:]), random.randrange(
                        28, len(packet)
                    )  # With no UDP checksum.
                    again[at] ^= random.choice([0, 1])
                    heapq.heappush(
                        held, (time.monotonic() + random.choice([0, 0.3, 5, 70]) * random.random(), next(order), again)
                    )
        while held and held[0][0] <= time.monotonic():
            os.write(device, heapq.heappop(held)[2])
    os._exit(0)
