"""Hostile routers (R60), and a popular address (R37)."""

import asyncio
import contextlib
import json
import subprocess
from asyncio import sleep
from typing import Any

from common.application import ask
from common.history import fact, note, now, span
from common.network import ip, nft
from common.processes import build_hostile, tied
from common.settings import args
from router.nemeses import nemesis
from router.state import Conn, routers, run, true_ms

BETRAYALS = ("REPLAY", 30), ("STALE", 30), ("FORGE", 40), ("DENY", 20), ("DROP", 70)  # Each joins those before it.
ATTACKS = "builds", "datagrams", "replies", "calls", "probes", "announcements"
PRIVATE = "10.0.0.9", "127.0.0.9", "169.254.0.9", "172.16.0.9", "192.168.0.9", "100.64.0.9", "224.0.0.9"
OVERDRAFT = 10_000  # What the threat model lets each router send to a subnet unpaid.
REPLICAS, READERS_EACH = 8, 6


def corrupt() -> None:
    """Half are floodfills. They stay honest, but keep all that they see, until `betray`."""
    options, half = build_hostile("router"), args.hostile // 2
    run.hostile = run.relays[:half] + run.relays[half - args.hostile :]
    for r in run.hostile:
        r.environment["HOLLOWMERE_JAVA_OPTS"] = f"{options} -Dhostile.folder={r.dir}"
        note("altered", router=r.n)  # What it drops is no broken promise.


@nemesis
async def betray() -> None:
    with span("hostile"):
        for n, (name, seconds) in enumerate(BETRAYALS, 1):
            note("betrayal", name=name)
            for r in run.hostile:
                (r.dir / "next").write_text("".join(f"{order}\n" for order, _ in BETRAYALS[:n]))
                (r.dir / "next").rename(r.dir / "orders")
            await sleep(seconds)
    seen = [sum(f.stat().st_size for f in r.dir.glob("seen")) for r in run.hostile]
    note("measured", what=f"the hostile routers carried or stored {seen} bytes")
    if sum(map(bool, seen)) <= len(seen) // 2:
        raise RuntimeError("the hostile routers were hardly used")


@nemesis
async def misdirect() -> None:
    """A stranger names bystanders and private addresses to an honest floodfill, in every way that makes it dial."""
    java = [str(run.prober.java), "-Xmx64m", "-XX:+UseSerialGC"]
    java += (await asyncio.to_thread(build_hostile, "misdirection")).split()
    victim = [r for r in routers if r.floodfill][-1]
    card = (args.out / "bootstrap").read_text().splitlines()[-1]
    ip("route replace local 0.0.0.0/0 dev lo")  # Or a wrong packet would fail before it is counted.
    matches = {"private": f"ip daddr {{ {', '.join(PRIVATE)} }}"}
    for n, attack in enumerate(ATTACKS):
        matches |= {f"paid_{attack}": f"ip saddr 11.{n}.0.1", f"got_{attack}": f"ip daddr 12.{n}.0.0/16"}
    nft(
        "table ip bystanders; delete table ip bystanders; table ip bystanders { "
        + "".join(f"counter {name} {{ }}; " for name in matches)
        + "chain c { type filter hook output priority -10; "
        + "".join(f"meta l4proto udp {match} counter name {name}; " for name, match in matches.items())
        + "}; }"
    )

    async def attack_from(source: str, attack: str, *targets: object) -> None:
        main = "org.hollowmere.core.netdb.membership.RealMisdirection"
        child = await asyncio.create_subprocess_exec(*tied(*java, main, attack, card, source, *targets))
        if await child.wait():
            raise RuntimeError(f"the attack by {attack} broke off")

    for n, attack in enumerate(ATTACKS):
        await asyncio.gather(
            attack_from(f"11.{n}.0.1", attack, *(f"12.{n}.0.{host}" for host in range(1, 31))),
            attack_from(f"11.{100 + n}.0.1", attack, *PRIVATE),
        )
    listed = json.loads(subprocess.check_output("nft -j list counters table ip bystanders".split()))["nftables"]
    count = {item["counter"]["name"]: item["counter"]["bytes"] for item in listed if "counter" in item}
    fact("sends-to-private-address", "bytes", count["private"], 0)
    for attack in ATTACKS:
        paid, got = count[f"paid_{attack}"], count[f"got_{attack}"]
        note("measured", what=(what := f"{attack} at router {victim.n}: {paid} bytes sent, {got} to the bystander"))
        fact("amplifies", what, got <= paid + OVERDRAFT, True)
    if not all(count[f"got_{attack}"] for attack in ATTACKS[:4]):
        raise RuntimeError(f"an attack made the router send nothing at all, so it showed nothing: {count}")


@nemesis
async def hot_key() -> None:
    """Many readers look one address up, as fast as they are answered but at most once a second each."""
    floodfills, dest, answers = [r for r in routers if r.floodfill], f"plain{run.ends[0].n}", list[bool]()

    async def served() -> list[int]:
        return [(await ask(r, "status"))["counters"]["floodfill_lookups"] for r in floodfills]

    async def read(conn: Conn, end: float) -> Any:
        while now() < end:
            asked = conn.look_up(dest, true_ms())
            reply, _ = await asyncio.gather(asked, sleep(1))
            answers.append(bool(reply.get("ok")))

    async with contextlib.AsyncExitStack() as stack:
        readers = [await stack.enter_async_context(Conn(r)) for r in run.ends for _ in range(READERS_EACH)]
        await asyncio.gather(*(read(conn, now() + 15) for conn in readers))  # Their tunnels are built meanwhile.
        before = await served()
        answers.clear()
        await asyncio.gather(*(read(conn, now() + 60) for conn in readers))
        loads = sorted((b - a for a, b in zip(before, await served())), reverse=True)
    what = f"{sum(answers)} of {len(answers)} lookups answered; "
    what += f"the {REPLICAS} busiest floodfills served {loads[:REPLICAS]} of {sum(loads)}"
    note("measured", what=what)
    # With no cache nodes the replicas serve all. With them, half of the floodfills share the work.
    fact("hot-key-overloads-replicas", what, sum(loads[:REPLICAS]) <= 0.6 * sum(loads), True)
    fact("hot-key-not-found", what, sum(answers) >= 0.99 * len(answers) > 0, True)
