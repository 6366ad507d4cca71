"""NAT, and the delay between routers."""

import random

from common.network import Arrivals, nft
from common.settings import args, evil
from router.state import Router


def put_behind_nat(router: Router) -> None:
    """A new public address and port, which admit only endpoints that the router has sent to in the last 30 s."""
    router.outside = ip, port = f"44.{router.n + 1}.{evil.randrange(1, 250)}.9", evil.randrange(20_000, 60_000)
    nft(
        f"""table ip nat{router.n}; delete table ip nat{router.n}; table ip nat{router.n} {{
        set sent {{ type ipv4_addr . inet_service; flags dynamic, timeout; timeout 30s; }}
        chain c {{ type filter hook prerouting priority -200;
            ip daddr {router.ip} drop
            ip daddr {ip} udp dport {port} ip saddr . udp sport @sent \
                ip daddr set {router.ip} udp dport set {router.port}; }}
        chain d {{ type filter hook prerouting priority -250;
            ip saddr {router.ip} meta l4proto udp update @sent {{ ip daddr . udp dport }} \
                ip saddr set {ip} udp sport set {port}; }}; }}"""
    )


def distance(packet: bytes) -> Arrivals:
    """Each pair of routers has its own delay."""
    if random.random() > args.lost / 100:
        yield args.delay * (0.4 + (packet[13] * packet[17] % 7) / 6 + random.random() / 5) / 1000, packet
    if random.random() < args.echo / 100:
        again = bytearray(packet[:26] + bytes(2) + packet[28:])  # With no UDP checksum.
        again[random.randrange(28, len(packet))] ^= random.choice([0, 1])
        yield random.choice([0, 0.3, 5, 70]) * random.random(), bytes(again)
