"""A newsroom is set up, used under faults, left to recover, and then read by everyone."""

import asyncio
import math
import shutil
import time
from asyncio import sleep

from common.history import note, now
from common.routers import testnet
from common.settings import args, evil
from newsroom.record import host_warns
from newsroom.room import Room
from newsroom.rounds.faults import play_faults
from newsroom.rounds.people import Administrator, Journalist, Person, Source
from newsroom.rounds.scripted import Script
from newsroom.routers import RECOVER_S, Router

SOURCES = 5
# Ada and Ben work throughout, Cy is removed and comes back with a new desk, and Dee fetches nothing until the end.
STAFF, GUEST = ("Ada", "Ben", "Dee"), "Cy"


async def play_rounds(host_count: int, scripted: bool) -> None:
    note("load", hosts=host_count, staff=STAFF, visitor=GUEST)
    note("rounds")
    began = time.time()
    evil.seed(f"{args.seed} faults")
    Router.poll_s, Router.own_session, room = 1, False, Room("rounds")
    desks = [Journalist(room, name, deletes=name in STAFF) for name in (GUEST, *STAFF)]
    sources = [Source(room, number) for number in range(SOURCES)]
    administrator = Administrator(room, desks[0])
    async with testnet() as folder:
        shutil.copy(folder / "bootstrap", args.out / "everyone")
        await room.found(host_count, (GUEST, *STAFF), options=(), disk="600m")
        for host in room.hosts:  # The oldest disk that a host can come back with has no prekeys yet.
            host.kill()
            host.old = [host.snapshot()]
            host.start()
        await room.settled()
        # Those restarts were a real break, and sources are told its minute, rounded up.
        minutes = range(math.ceil(began / 60), math.ceil(time.time() / 60) + 1)
        note("set_up", minutes=[time.strftime(" %-I:%M %p", time.localtime(60 * minute)) for minute in minutes])
        await room.greet((GUEST, *STAFF))
        await sleep(60 * minutes[-1] + 3 - time.time())  # So that no later alarm can name one of those minutes.
        if scripted:
            await Script(desks, sources, administrator).run()
        else:
            await _use([*desks[:-1], *sources], administrator)
        await _recover(room, administrator)
        await _read_everything(desks, sources)
        await _ask_status(room.hosts)
        room.close_and_search_everything()


async def _use(people: list[Person], administrator: Administrator) -> None:
    async def disturb() -> None:
        await sleep(15)
        await play_faults(administrator.room.hosts, administrator, args.seconds)
        for person in people:
            person.stopping = True

    await asyncio.gather(disturb(), *(person.live() for person in people))


async def _recover(room: Room, administrator: Administrator) -> None:
    for host in room.hosts:
        if host.exited():  # As systemd would. The exit is in the history.
            host.restart()
    await room.settled()
    await administrator.publish()
    note("recovered", all=await room.settled())


async def _read_everything(desks: list[Journalist], sources: list[Source]) -> None:
    # Desks first send the replies and deletions that they still owe.
    await asyncio.gather(*(desk.fetch() for desk in desks[:-1]), sources[0].send(last=True))
    await asyncio.gather(*(desk.fetch(last=True) for desk in desks), *(source.visit(last=True) for source in sources))


async def _ask_status(hosts: list[Router]) -> None:
    """A host renews its other warnings only now and then, so they too get the time to recover."""
    deadline = now() + RECOVER_S
    for host in hosts:
        while host_warns(status := await host.status(), len(hosts)) and now() < deadline:
            await sleep(2)
        status.update(who=host.name, last=True)
