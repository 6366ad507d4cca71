"""One plan from start to end: the network, the load, the faults and the calm after them."""

import asyncio
import itertools
import json
import pathlib
import re
import subprocess
from asyncio import sleep

from drive.bridges import put_behind_bridges
from drive.faults.hostile import corrupt
from drive.hosts import all_read, found_hosts, plan_hosts
from drive.messages import receiver, sender
from drive.nemeses import torment
from drive.network import add_distance, nft, put_behind_nat
from drive.routers import Router
from drive.state import (
    NAMES,
    SAM_PORT,
    SITE_PORT,
    SOCKS_PORT,
    WALL,
    address,
    args,
    evil,
    history,
    note,
    now,
    reached,
    rng,
    routers,
    run,
    sh,
    span,
    spawn,
    until,
)
from drive.visits import sam_session, site, visitor
from drive.watching import inspect, watch, watch_self
from judge.rules import OUTCOME_S, RECOVER_S, SETTLE_S


async def write_cards(file: pathlib.Path, some: list[Router]) -> None:
    cards = [await r.cli("card", "--listen", f"{r.ip}:{r.port}") for r in some]
    file.write_text("".join(said.splitlines()[-1] + "\n" for said in cards))


async def experiment():
    routers.extend(map(Router, range(args.routers)))
    run.relays, run.prober, run.ends = routers[: -args.ends - 1], routers[-args.ends - 1], routers[-args.ends :]
    run.dests = [f"{name}{r.n}" for r in run.ends for name in ("plain", "box")]
    if "full-disk" in args.nemesis:
        sh("mount", "-t", "tmpfs", "-o", "size=48m,mode=700", "disk", run.ends[0].dir)
    await write_cards(args.out / "bootstrap", [r for r in routers if r.floodfill])
    for r in run.ends if args.cards else ():
        r.bootstrap = args.out / f"bootstrap{r.n}"
        await write_cards(r.bootstrap, known := evil.sample(run.relays, args.cards))
        note("cards", router=r.n, of=[relay.n for relay in known])
    for r in run.ends[:3]:
        r.options += [
            "--socks",
            str(SOCKS_PORT + r.n),
            "--sam",
            str(SAM_PORT + 2 * r.n),
            "--serve",
            f"site=127.0.0.1:{SITE_PORT}",
        ]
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
        run.epoch = int((86_400 - now() % 86_400 - args.midnight) * 1e9)
    for r in routers:
        r.knobs[WALL] = run.epoch
    for r in routers:
        r.start()
        spawn(watch(r))
    spawn(watch_self())
    await found_hosts()
    await asyncio.start_server(site, "127.0.0.1", SITE_PORT)
    for r, name in itertools.product(run.ends, ("plain", "box")):
        spawn(receiver(r, name, f"{name}{r.n}"))
    if not await until(lambda: len(address) == len(run.dests), RECOVER_S):
        raise RuntimeError("the network never came up")
    for r in run.ends[:3]:
        address[f"site{r.n}"] = (await r.ask("serve", name="site", target=f"127.0.0.1:{SITE_PORT}"))["address"]
    for r in (run.prober, *run.ends):
        spawn(sender(r, r is run.prober))
    for r in run.ends[:3]:
        [spawn(visitor(r)) for _ in range(args.visitors)]
        spawn(sam_session(r, "STREAM"))
        spawn(sam_session(r, "DATAGRAM"))
    note("loaded", routers=args.routers, prober=run.prober.n, nemesis=args.nemesis, seed=args.seed, plan=args.plan)
    note("hosts", routers=[r.n for r in run.hosts])
    warm = spawn(sleep(args.warm))
    await until(lambda: all(f"src{r.n}" in address for r in run.ends), 60)

    async def back_up_keys(r):
        for name in (name for name in NAMES if f"{name}{r.n}" in address):
            await r.cli("keys", "export", name, file := args.out / f"{name}{r.n}.key")
            await r.cli("keys", "import", name, file, data=args.out / f"keys{r.n}")

    if re.search("wipe|half(?!-)|surge-|alone|bootstrap|isolated|twin|manners", args.nemesis):
        await asyncio.gather(*map(back_up_keys, run.ends))
    await warm
    await asyncio.gather(*(torment(names.split(","), now() + args.seconds) for names in args.nemesis.split("+")))
    note("healed")
    healed = now()
    await until(lambda: all(reached(r, healed) for r in run.ends), RECOVER_S)
    await sleep(max(0, healed + SETTLE_S - now()))
    with span("calm"):
        await sleep(15)
    run.loading = run.probing = False
    await until(lambda: not run.messages and not run.visits, 2 * OUTCOME_S + 10)
    await until(lambda: not run.away, RECOVER_S)
    await sleep(3)  # Every mailbox's reader comes back, and reads to the end.
    await until(lambda: not any(e.get("op") == "ack" for e in history[-1000:] if e["t"] > now() - 2) and all_read(), 60)
    note("end", away=sorted(run.away))
    for conn in list(run.conns):
        conn.abort()
    for task in list(run.tasks):
        task.cancel()
    for r in routers:
        note("span", what="down", router=r.n, since=r.down) if r.down else await inspect(r)


def play():
    """Runs one plan, inside its namespace."""
    rng.seed(args.seed)
    evil.seed(f"{args.nemesis} {args.seed}")
    args.out.mkdir(parents=True)
    subprocess.run(
        [
            "cc",
            "-O2",
            "-shared",
            "-fPIC",
            "-w",
            "-o",
            args.out / "shim.so",
            pathlib.Path(__file__).with_name("shim.c"),
            "-ldl",
        ],
        check=True,
    )
    sh("ip", "link", "set", "lo", "up")
    sh("ip", "addr", "add", "44.0.0.1/8", "dev", "lo")  # No route leads out of here.
    sh("ip", "rule", "add", "pref", 3, "lookup", "local")
    sh("ip", "rule", "del", "pref", 0)  # So that other rules can come first.
    nft("table ip quiet { chain c { type filter hook output priority 0; meta l4proto icmp drop; }; }")
    if args.delay:
        add_distance()
    try:
        asyncio.run(asyncio.wait_for(experiment(), 2 * args.seconds + 900))
    except Exception as error:
        note("checker_error", what=repr(error))
    finally:
        for router in routers:
            router.kill()
    (args.out / "history.jsonl").write_text("".join(json.dumps(e) + "\n" for e in history))
