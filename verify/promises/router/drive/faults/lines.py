"""Partitions, loss and narrow lines."""

from asyncio import sleep

from drive.faults.restarts import kill_ends
from drive.faults.victims import ask_often, claim, erase, ips, pick
from drive.network import firewall, put_behind_nat
from drive.state import args, evil, routers, run, sh, span


async def rebind():
    with span("cut", *(some := pick(run.ends, 2))):
        for router in some:
            put_behind_nat(router)
    await sleep(15)


async def cut(left, right, both_ways, hurt):
    with span("cut", *hurt), firewall(
        *(f"ip saddr {ips(a)} ip daddr {ips(b)}" for a, b in [(left, right), (right, left)][: 1 + both_ways])
    ):
        await sleep(evil.choice([8, 30, 65]))
    await ask_often()


async def partition(both_ways=True):
    mixed = evil.sample(routers, len(routers))
    await cut(mixed[: len(routers) // 2], mixed[len(routers) // 2 :], both_ways, [])


async def one_way():
    await partition(both_ways=False)


async def cut_end():
    await cut(*[end := [evil.choice(run.ends)], routers][:: evil.choice([1, -1])], evil.random() < 0.5, end)


async def cut_floodfills():
    await cut(some := [r for r in routers if r.floodfill], [r for r in routers if not r.floodfill], True, some)


async def long_cut():
    """A router with destinations, and a relay, are cut off for all of --seconds."""
    with span("cut", *(some := pick(run.ends) + pick(run.relays))), firewall(
        f"ip saddr {ips(some)}", f"ip daddr {ips(some)}"
    ):
        await sleep(args.seconds)


async def long_partition():
    left, right = routers[::2], routers[1::2]
    with span("cut"), firewall(
        f"ip saddr {ips(left)} ip daddr {ips(right)}", f"ip saddr {ips(right)} ip daddr {ips(left)}"
    ):
        await sleep(args.seconds)


async def start_alone():
    """Routers start while their line is down, so that sending fails with an error."""
    with claim(pick(run.ends) + pick(run.relays[2:])) as some, span("cut", *some), firewall(f"ip daddr {ips(some)}"):
        for r in some:
            sh("ip", "rule", "add", "pref", 0, "from", r.ip, "iif", "lo", "unreachable")
        await sleep(evil.choice([0, 10]))
        for r in some:
            r.kill()
            evil.random() < 0.5 and erase(r)
            r.start()
        await sleep(evil.choice([20, 70]))
        for r in some:
            sh("ip", "rule", "del", "pref", 0, "from", r.ip)
    await sleep(20)


async def narrow():
    """Lines narrow without warning, to 400 kbit/s."""
    with span("loss"), firewall(
        *(f"ip saddr {ips([r])} limit rate over 50 kbytes/second" for r in pick(routers, len(routers) // 3))
    ):
        await sleep(50)


async def loss():
    with span("loss"), firewall(f"numgen random mod 100 < {evil.choice([10, 25, 40])}"):
        await sleep(30)


async def mtu():
    sh("ip", "link", "set", "lo", "gso_max_segs", 1)  # Or the firewall would take a batch of packets for one long one.
    with firewall("meta length > 1280"):
        await kill_ends()
        await sleep(60)  # A black hole: no ICMP.
