"""The plans: which faults come when."""

import asyncio
from asyncio import sleep
from collections.abc import Awaitable

from audit.apps import MIB, Router
from audit.evidence import dump_and_search, keep_asking
from audit.faults import (
    any_fault,
    ask_for_backups,
    cut,
    garbage,
    jump_a_clock,
    kill_half_then_restart,
    restart,
    starve,
    wipe_and_rejoin,
)
from audit.witness import learn_identities, paths_over_all, paths_through, watch
from audit.world import World
from common.history import now, span
from common.routers import write_cards
from common.settings import args
from common.tasks import spawn

WIDE_KBIT, SLOW_KBIT = 50_000, 2_000


async def start_and_copy_disks(world: World) -> None:
    await world.start(WIDE_KBIT, MIB)
    await sleep(4)
    for router in world.having("host", "floodfill", "relay"):
        await router.copy_disk()


async def inject_random_faults(world: World, seconds: float) -> None:
    until, running = now() + seconds, []
    while (left := until - now()) > 0:
        running.append(spawn(any_fault(world, longest=left)))
        await sleep(world.random.expovariate(len(world.routers) / 60))
    await asyncio.gather(*running)


async def storm(world: World) -> None:
    """Every kind of fault, overlapping, at random instants."""
    await start_and_copy_disks(world)
    await inject_random_faults(world, args.minutes * 60)


async def restarts(world: World) -> None:
    """Restarts in a healthy network, from each kind of disk, and then with half of it dead."""
    await start_and_copy_disks(world)
    with span("healthy"):
        for turn in range(12):
            hosts = world.having("host")
            await restart(world, hosts[turn % len(hosts)], 0, world.random.choice(["kept", "old", "empty"]))
            await sleep(world.random.uniform(1, 4))
    for _ in range(3):
        await kill_half_then_restart(world)
        await sleep(world.random.uniform(20, 30))


async def wiped(world: World) -> None:
    """The whole bootstrap list dies for good. Each host then loses its disk, the last with half of all routers dead."""
    listed = world.having("floodfill")[:2]
    await world.start(WIDE_KBIT, 8192, odd_apps=False, listed=listed)
    await sleep(35)  # A backup is left within 30 s.
    await asyncio.gather(*(ask_for_backups(world, router) for router in world.routers))
    await asyncio.gather(*(router.stop() for router in listed))

    # The control comes back with only its own old card, so it can verify no list. If it joins, it trusted a stranger.
    control, *relays = world.random.sample(world.having("relay"), len(world.having("relay")))
    control.bootstrap = args.out / "bootstrap-of-control"
    await write_cards(control.bootstrap, [control])
    await restart(world, control, 0, "empty")
    with span("stranded", control):
        *hosts, last = world.having("host")
        for host in hosts:
            await restart(world, host, world.random.choice([0, 5, 20, 40]), "empty")
        with span("half"):
            dead = relays[: len(world.routers) // 2 - len(listed) - 1]
            await asyncio.gather(*(router.stop() for router in dead))
            await sleep(1)
            await restart(world, last, 0, "empty")
        # This comes last, because a relay that has rejoined offers its lists to others, which would help the hosts.
        await wipe_and_rejoin(world, dead[0])


async def overload(world: World) -> None:
    """Every uplink is slow, and a crowd asks for more tunnels and bandwidth than there are."""
    await learn_identities(world)
    await world.start(SLOW_KBIT, 2048, odd_apps=False)
    await sleep(33)
    spawn(watch(paths_over_all(world), 47))
    await sleep(2)
    with span("overload"):
        await world.traffic.surge(45, per_host=10, size=32_768)
    await sleep(50)


async def overload_restarts(world: World) -> None:
    """Hosts restart during the same surge, so that probes wait for admission and tunnels are hard to get."""
    await world.start(SLOW_KBIT, 2048, odd_apps=False)
    await sleep(35)

    async def restart_later(host: Router, seconds: float, disk: str) -> None:
        await sleep(seconds)
        await restart(world, host, 0, disk)

    restarting = map(restart_later, world.having("host"), [15, 25, 35], ["kept", "empty", "kept"])
    await asyncio.gather(world.traffic.surge(80, per_host=10, size=32_768), *restarting)


async def crowd(world: World) -> None:
    """A crowd opens streams to one address on a slow line, while one earlier stream to it goes on."""
    host = world.having("host")[-1]
    host.up_kbit = SLOW_KBIT // 2
    await world.start(WIDE_KBIT, 2048, odd_apps=False)
    await sleep(20)
    target = next(app for app in world.apps if app.router is host and app.mailbox)
    sender = world.probers(host)[-1]
    steady = spawn(world.traffic.keep_talking(sender, target, 60))
    await sleep(5)
    with span("crowded", host):
        await world.traffic.crowd(target, 40, per_second=250)
    await sleep(30)
    await asyncio.gather(steady, *(world.traffic.keep_talking(app, target, 1) for app in world.probers(host)))


async def starved(world: World) -> None:
    """Two relays get little of a core, while new destinations keep asking for tunnels."""
    await learn_identities(world)
    await world.start(WIDE_KBIT, 8192, odd_apps=False)
    await sleep(33)
    victims = world.random.sample(world.having("relay"), 2)
    spawn(watch(paths_through(world, victims), 62))
    await sleep(2)
    with span("starving"):
        starving = asyncio.gather(*(starve(world, *victim, 60) for victim in zip(victims, [12, 19])))
        for _ in range(4):
            await world.traffic.surge(15, per_host=2, size=8192)
        await starving
    await sleep(50)


async def starved_early(world: World) -> None:
    """The same in a network that has only just formed, too soon to know its usual rate and waits."""
    await world.start(WIDE_KBIT, 8192, odd_apps=False)
    await sleep(10)
    victims = zip(world.random.sample(world.having("relay"), 2), [12, 19])
    starving = asyncio.gather(*(starve(world, router, niceness, 60) for router, niceness in victims))
    for _ in range(4):
        await world.traffic.surge(15, per_host=2, size=8192)
    await starving


async def calm(world: World) -> None:
    """No faults, for longer than a tunnel lives. In a storm no lease lasts long enough to expire."""
    await world.start(WIDE_KBIT, MIB)
    await sleep(630)


async def short(world: World) -> None:
    """One of each of the main faults, all within a quarter of a minute."""
    await start_and_copy_disks(world)
    hosts, relays = (world.random.sample(world.having(role), 3) for role in ("host", "relay"))

    async def soon(fault: Awaitable[None]) -> None:
        await sleep(world.random.uniform(0, 6))
        await fault

    spawn(soon(hosts[0].freeze(63)))
    jump_a_clock(world)
    world.traffic.send_largest()
    await asyncio.gather(
        soon(restart(world, hosts[1], 0, world.random.choice(["kept", "old", "empty"]))),
        soon(restart(world, relays[0], 4, "empty")),
        soon(restart(world, world.random.choice(world.having("floodfill")), 4, "old")),
        soon(cut([hosts[2]], 6, heard=False)),
        soon(garbage(world, relays[1])),
        sleep(10),
    )


PLANS = {
    plan.__name__: plan
    for plan in (storm, restarts, wiped, overload, overload_restarts, crowd, starved, starved_early, calm, short)
}


async def play_audit() -> None:
    world = World(args.routers)
    spawn(keep_asking(world))
    await PLANS[args.plan](world)
    await asyncio.gather(world.wind_down(), dump_and_search(world, every_heap=args.plan == "storm"))
    world.finish()
