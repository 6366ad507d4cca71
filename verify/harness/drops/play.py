"""One plan: people converse through drops while the hosts fail, and at the end each reads all on a new machine."""

import asyncio
import itertools
import time
from asyncio import sleep
from collections.abc import Sequence

from common.application import end_load
from common.history import note
from common.routers import every_router
from common.settings import args, evil
from common.tasks import spawn
from drops.chat import Chatter, introduce
from drops.expiry import let_a_month_pass
from drops.hosts import Group
from drops.people import Person, watch_sleeper
from router.backbone import start_relays

LAST_FAULT_S = 420  # Before --stop-at, so that a run which is cut short can still be judged.
NAMES = "ada ben cem dia eli fay gus hal ivy jon kim lou".split()


async def play() -> None:
    async def take_turns(some: Sequence[Person | Chatter]) -> None:
        for one in itertools.takewhile(lambda _: not healed.is_set(), itertools.cycle(some)):
            await one.visit()
            await sleep(evil.choice([0, 5, 20]) * (len(some) == 1))

    await start_relays()
    await (group := Group()).found()
    names, token, healed = iter(NAMES), group.token_file.read_text(), asyncio.Event()
    people = [Person(next(names), token) for _ in range(args.people)]
    sleepers = [Person(next(names), token, sleeps=True) for _ in range(args.sleepers)]
    chatters = [Chatter(next(names), group.token_file, sleeps=n == 2) for n in range(args.chatters)]
    stranger = Person("stranger", None)
    for router in [s.router for s in sleepers] + [c.router for c in chatters if c.sleeps]:
        spawn(watch_sleeper(router))
    await introduce(chatters)
    note("loaded", routers=len(every_router), sleep_seconds=args.sleep_seconds, chatters=[c.name for c in chatters])
    load = [spawn(take_turns(some)) for some in ([people] if args.apart else [[one] for one in people])]
    load += [spawn(take_turns([chatter])) for chatter in chatters]
    load += [spawn(always.session(healed.wait)) for always in (stranger, *sleepers)]
    await sleep(30)
    for fault in args.faults.split(","):
        if args.stop_at and time.time() > args.stop_at - LAST_FAULT_S:
            note("checker_error", what=f"there was no time for {fault}")
        else:
            await group.suffer(fault)
    note("healed")
    healed.set()
    await asyncio.gather(*load)
    await asyncio.gather(*(person.move() for person in people + sleepers))
    await asyncio.gather(*(person.session(None) for person in people + sleepers))
    for quiet in 0, 30:  # All send what they still have, and then all fetch it.
        await asyncio.gather(*(chatter.script(quiet=quiet) for chatter in chatters))
    await asyncio.gather(*(chatter.record_history() for chatter in chatters))
    end_load(())
    group.search(chatters[0].router if chatters else stranger.router)
    if args.expiry:
        await let_a_month_pass(group)
