"""Partitions, loss and narrow lines."""

from asyncio import sleep

from common.history import span
from common.network import firewall
from common.processes import sh
from common.routers import reserve
from common.settings import args, evil
from router.faults.restarts import kill_ends
from router.faults.victims import ask_often, erase, ips, pick
from router.nemeses import nemesis
from router.network import put_behind_nat
from router.state import Router, routers, run


@nemesis
async def rebind() -> None:
    with span("cut", *(some := pick(run.ends, 2))):
        for router in some:
            put_behind_nat(router)
    await sleep(15)


async def cut(left: list[Router], right: list[Router], both_ways: bool, hurt: list[Router]) -> None:
    with (
        span("cut", *hurt),
        firewall(*(f"ip saddr {ips(a)} ip daddr {ips(b)}" for a, b in [(left, right), (right, left)][: 1 + both_ways])),
    ):
        await sleep(evil.choice([8, 30, 65]))
    await ask_often()


@nemesis
async def partition(both_ways: bool = True) -> None:
    mixed = evil.sample(routers, len(routers))
    await cut(mixed[: len(routers) // 2], mixed[len(routers) // 2 :], both_ways, [])


@nemesis
async def one_way() -> None:
    await partition(both_ways=False)


@nemesis
async def cut_end() -> None:
    left, right = [end := [evil.choice(run.ends)], routers][:: evil.choice([1, -1])]
    await cut(left, right, evil.random() < 0.5, end)


@nemesis
async def cut_floodfills() -> None:
    await cut(some := [r for r in routers if r.floodfill], [r for r in routers if not r.floodfill], True, some)


@nemesis
async def long_cut() -> None:
    """A router with destinations, and a relay, are cut off for all of --seconds."""
    with (
        span("cut", *(some := pick(run.ends) + pick(run.relays))),
        firewall(f"ip saddr {ips(some)}", f"ip daddr {ips(some)}"),
    ):
        await sleep(args.seconds)


@nemesis
async def long_partition() -> None:
    left, right = routers[::2], routers[1::2]
    with (
        span("cut"),
        firewall(f"ip saddr {ips(left)} ip daddr {ips(right)}", f"ip saddr {ips(right)} ip daddr {ips(left)}"),
    ):
        await sleep(args.seconds)


@nemesis
async def start_alone() -> None:
    """Routers start while their line is down, so that sending fails with an error."""
    with reserve(pick(run.ends) + pick(run.relays[2:])) as some, span("cut", *some), firewall(f"ip daddr {ips(some)}"):
        for r in some:
            sh("ip", "rule", "add", "pref", 0, "from", r.ip, "iif", "lo", "unreachable")
        await sleep(evil.choice([0, 10]))
        for r in some:
            r.kill()
            if evil.random() < 0.5:
                erase(r)
            r.start()
        await sleep(evil.choice([20, 70]))
        for r in some:
            sh("ip", "rule", "del", "pref", 0, "from", r.ip)
    await sleep(20)


@nemesis
async def narrow() -> None:
    """Lines narrow without warning, to 400 kbit/s."""
    with (
        span("loss"),
        firewall(*(f"ip saddr {ips([r])} limit rate over 50 kbytes/second" for r in pick(routers, len(routers) // 3))),
    ):
        await sleep(50)


@nemesis
async def loss() -> None:
    with span("loss"), firewall(f"numgen random mod 100 < {evil.choice([10, 25, 40])}"):
        await sleep(30)


@nemesis
async def mtu() -> None:
    sh("ip", "link", "set", "lo", "gso_max_segs", 1)  # Or the firewall would take a batch of packets for one long one.
    with firewall("meta length > 1280"):
        await kill_ends()
        await sleep(60)  # A black hole: no ICMP.
