"""One plan from start to end: the network, the load, the faults and the calm after them."""

import asyncio
import itertools
import re
import time
from asyncio import sleep

from common.application import address, applications, ask, end_load
from common.disks import mount
from common.history import history, note, now, span
from common.knobs import WALL
from common.network import add_distance, own_subnet, silence_icmp
from common.routers import write_cards
from common.settings import args, evil, rng
from common.tasks import spawn, until
from router.faults.bridges import put_behind_bridges
from router.faults.hostile import corrupt
from router.hosts import all_read, found_hosts, plan_hosts
from router.messages import receiver, sender
from router.nemeses import torment
from router.network import distance, put_behind_nat
from router.record import OUTCOME_S, RECOVER_S, SETTLE_S
from router.state import NAMES, SAM_PORT, SITE_PORT, SOCKS_PORT, SUBNET, Router, reached, routers, run
from router.visits import sam_session, site, visitor
from router.watching import inspect_router, watch


async def _start_routers() -> None:
    routers.extend(Router() for _ in range(args.routers))
    run.relays, run.prober, run.ends = routers[: -args.ends - 1], routers[-args.ends - 1], routers[-args.ends :]
    run.dests = [f"{name}{r.n}" for r in run.ends for name in ("plain", "box")]
    if "full-disk" in args.nemesis:
        mount(run.ends[0].dir, "48m")
    await write_cards(args.out / "bootstrap", [r for r in routers if r.floodfill])
    for r in run.ends if args.cards else ():
        r.bootstrap = args.out / f"bootstrap{r.n}"
        await write_cards(r.bootstrap, some := evil.sample(run.relays, args.cards))
        note("cards", router=r.n, of=[relay.n for relay in some])
    for r in run.ends[:3]:
        r.options += ["--socks", SOCKS_PORT + r.n, "--sam", SAM_PORT + 2 * r.n]
        r.options += ["--serve", f"site=127.0.0.1:{SITE_PORT}"]
    for r in run.ends if args.nat else ():
        put_behind_nat(r)
    for r in run.ends[: args.clients]:
        r.options.append("--client")
    unlisted = run.ends[args.clients :][: args.unlisted]
    for r in routers:
        if r not in unlisted:
            r.options += ["--relay", "--public-location"]
        elif r in run.ends[:3]:  # With a site and two SAM sessions they have five addresses.
            r.options += ["--max-addresses", "0"]
    if args.bridged:
        put_behind_bridges(unlisted[: args.bridged])
    if args.hostile:
        corrupt()
    await plan_hosts()
    for r in run.relays if args.cards else ():
        if r not in run.hosts:
            r.options.remove("--public-location")
    if args.midnight:
        run.epoch = int((86_400 - time.time() % 86_400 - args.midnight) * 1e9)
    for r in routers:
        r.knobs[WALL] = run.epoch
    for r in routers:
        r.start()
        spawn(watch(r))
    await found_hosts()


async def _start_load() -> None:
    await asyncio.start_server(site, "127.0.0.1", SITE_PORT)
    for r, name in itertools.product(run.ends, ("plain", "box")):
        spawn(receiver(r, name, f"{name}{r.n}"))
    if not await until(lambda: len(address) == len(run.dests), RECOVER_S):
        raise RuntimeError("the network never came up")
    for r in run.ends[:3]:
        address[f"site{r.n}"] = (await ask(r, "serve", name="site", target=f"127.0.0.1:{SITE_PORT}"))["address"]
    for r in (run.prober, *run.ends):
        spawn(sender(r, r is run.prober))
    for r in run.ends[:3]:
        for _ in range(args.visitors):
            spawn(visitor(r))
        spawn(sam_session(r, "STREAM"))
        spawn(sam_session(r, "DATAGRAM"))
    note("loaded", routers=args.routers, prober=run.prober.n, nemesis=args.nemesis)
    note("hosts", routers=[r.n for r in run.hosts])


async def _inject_faults() -> None:
    warm = spawn(sleep(args.warm))
    await until(lambda: all(f"src{r.n}" in address for r in run.ends), 60)

    async def back_up_keys(r: Router) -> None:
        for name in (name for name in NAMES if f"{name}{r.n}" in address):
            await r.cli("keys", "export", "--plain", name, file := args.out / f"{name}{r.n}.key")
            await r.cli("keys", "import", name, file, data=args.out / f"keys{r.n}")

    if re.search("wipe|half(?!-)|surge-|alone|bootstrap|isolated|twin|manners", args.nemesis):
        await asyncio.gather(*map(back_up_keys, run.ends))
    await warm
    await asyncio.gather(*(torment(names.split(","), now() + args.seconds) for names in args.nemesis.split("+")))


async def _recover() -> None:
    note("healed")
    healed = now()
    await until(lambda: all(reached(r, healed) for r in run.ends), RECOVER_S)
    await sleep(max(0, healed + SETTLE_S - now()))
    with span("calm"):
        await sleep(15)
    run.loading = run.probing = False
    await until(lambda: not any(conn.outcomes for conn in applications) and not run.visits, 2 * OUTCOME_S + 10)
    await until(lambda: not run.away, RECOVER_S)
    await sleep(3)  # Every mailbox's reader comes back, and reads to the end.
    await until(lambda: not any(e.get("op") == "ack" for e in history[-1000:] if e["t"] > now() - 2) and all_read(), 60)
    end_load(run.away)
    for r in routers:
        if not r.down:
            await inspect_router(r)


async def play() -> None:
    rng.seed(args.seed)
    evil.seed(f"{args.nemesis} {args.seed}")
    own_subnet(SUBNET)
    silence_icmp()
    if args.delay:
        add_distance(SUBNET, distance)
    async with asyncio.timeout(2 * args.seconds + 900):
        await _start_routers()
        await _start_load()
        await _inject_faults()
        await _recover()
