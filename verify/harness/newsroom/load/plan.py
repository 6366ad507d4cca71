"""People use a newsroom while hosts fail and the roster changes.

Cy is away until the end, and so sees only what the hosts kept. Dee is removed, and added with a new desk, in turn.
Ben's disk fills now and then.
"""

import asyncio
from asyncio import sleep

from common.disks import mount, mount_image
from common.history import note, now
from common.routers import disable_syncs
from common.settings import args, evil
from newsroom.load.faults import change_rosters, fill_desk, plant, torment, wipe
from newsroom.load.people import CommandLines, state
from newsroom.record import DESKS, VISITOR
from newsroom.room import Room
from newsroom.routers import start_relays


async def play_load(hosts: int, kind_of_people: type[CommandLines]) -> None:
    evil.seed(f"nemesis {args.seed} {hosts}")
    blackouts = "blackout" in args.nemesis
    state.room = room = Room("load", mount_image if blackouts else mount)
    overlap = 1 if blackouts else args.overlap or hosts - 1
    await start_relays(14, 6)
    room.homes["Ben"] = mount(room.dir / "Ben", "400m")
    await room.open(hosts, (*DESKS, VISITOR), options=("--newsroom-quota-mib", 200), disk="250m")
    new_desks = [f"{VISITOR}{n}" for n in range(args.seconds // 40)]
    await asyncio.gather(*(room.new_desk(who, VISITOR) for who in new_desks))
    for host in room.hosts:
        host.old = [host.snapshot()]

    async def conduct(end: float) -> None:
        async def back_up() -> None:
            await sleep(args.seconds / 3)
            for host in (host for host in room.hosts if not host.busy):
                host.old.append(host.snapshot())

        await sleep(25)
        await asyncio.gather(
            back_up(),
            change_rosters(end, new_desks),
            fill_desk(end),
            *(torment(args.nemesis.split(","), end) for _ in range(overlap)),
        )
        state.loading = False

    if args.plant == "no-sync":
        disable_syncs(room.hosts)
    await (people := kind_of_people()).start()
    faults = asyncio.ensure_future(conduct(now() + 25 + args.seconds))
    await asyncio.gather(faults, people.load(faults))
    await room.publish()
    if args.plant in ("", "no-sync"):
        await wipe(evil.choice(room.hosts))  # So that two receipts must really have been two copies.
    else:
        plant()
    note("recovered", all=await room.settled())
    await people.look_for_the_last_time()
    room.close_and_search_everything()
    note("load", hosts=hosts, nemesis=args.nemesis, overlap=overlap, seed=args.seed, plant=args.plant)
