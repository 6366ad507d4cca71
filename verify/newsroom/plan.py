"""One run: a newsroom is set up, used under faults, left to recover, and then read by everyone."""

import asyncio
import random
import subprocess

from administrator import Administrator
from commands import Commands
from drive.record import Record
from drive.routers import free_ports
from faults import Faults
from hosts import Host
from people import MARK, Journalist, Source
from scripted import Script

ROUTERS = 12
SOURCES = 5
# Ada and Ben work throughout, Cy is removed and comes back with a new desk, and Dee fetches nothing until the end.
STAFF, VISITOR = ["Ada", "Ben", "Dee"], "Cy"
RECOVERY_S = 120


async def run(launcher, folder, host_count, seed, seconds, scripted):
    record = Record(folder / "record.jsonl")
    record.add("plan", hosts=host_count, seed=seed, staff=STAFF, visitor=VISITOR)
    commands = Commands(launcher, folder, record)

    def draws(name):
        return random.Random(f"{seed} {name}")

    await commands.must("newsroom", "init", "The Courier", "--hosts", host_count, *commands.admin)
    desks = [Journalist(name, commands, draws(name), deletes=name in STAFF) for name in (VISITOR, *STAFF)]
    sources = [Source(f"s{n}", commands, draws(n), sends_unchecked=n % 2 == 1) for n in range(SOURCES)]
    administrator = Administrator(commands, desks[0], draws("administrator"))
    hosts = []
    try:
        await commands.must("testnet", "up", "--routers", ROUTERS, "--dir", folder / "net")
        for number, port in enumerate(free_ports(host_count), 1):
            hosts.append(Host(commands, number, port))
        await set_up(commands, hosts, desks, administrator)
        if scripted:
            await Script(hosts, desks, sources, administrator, RECOVERY_S).run()
        else:
            await use(desks[:-1] + sources, Faults(hosts, administrator, record, draws("faults")), seconds)
        await recover(hosts, administrator)
        await read_everything(desks, sources)
        await ask_status(record, hosts)
        search_disks(record, folder, hosts)
    finally:
        for host in hosts:
            host.close()
        await commands.run("testnet", "down", "--dir", folder / "net")
    record.add("finished")


async def set_up(commands, hosts, desks, administrator):
    for host in hosts:
        host.start()
    await asyncio.gather(*(desk.make_desk() for desk in desks))
    for desk in desks:
        await commands.must("newsroom", "add-journalist", desk.card, *commands.admin)
    await administrator.publish()
    await asyncio.gather(*(host.await_caught_up(RECOVERY_S) for host in hosts))
    for host in hosts:  # The oldest disk that a host can come back with has no prekeys yet.
        host.kill()
        host.back_up()
        host.start()
    await asyncio.gather(*(host.await_caught_up(RECOVERY_S) for host in hosts))
    await asyncio.gather(*(commands.must("desk", "list", *desk.data) for desk in desks))


async def use(people, faults, seconds):
    async def disturb():
        await asyncio.sleep(15)
        await faults.run(seconds)
        for person in people:
            person.stopping = True

    for person in people:
        person.calm = False
    await asyncio.gather(disturb(), *(person.live() for person in people))
    for person in people:
        person.calm = True


async def recover(hosts, administrator):
    for host in hosts:
        if host.process.poll() is not None:  # As systemd would. The exit is in the record.
            host.kill()
            host.start()
    await asyncio.gather(*(host.await_caught_up(RECOVERY_S) for host in hosts))
    await administrator.publish()
    await asyncio.gather(*(host.await_caught_up(RECOVERY_S) for host in hosts))


async def ask_status(record, hosts):
    """A host renews its other warnings only now and then, so they too get the time to recover."""
    deadline = record.now() + RECOVERY_S
    for host in hosts:
        while "newsroom" in (status := await host.status())["out"] and record.now() < deadline:
            await asyncio.sleep(2)
        record.add("status", who=f"host {host.number}", calm=True, **status)


async def read_everything(desks, sources):
    # Desks first send the replies and deletions that they still owe.
    await asyncio.gather(*(desk.list() for desk in desks[:-1]), sources[0].send())
    sources[0].record.add("settled")
    await asyncio.gather(*(desk.list(read_all=True) for desk in desks), *(source.visit() for source in sources))


def search_disks(record, folder, hosts):
    disks = [folder / "desks", *(path for host in hosts for path in (host.disk, host.backup, host.log))]
    found = subprocess.run(["grep", "-rlaF", "-D", "skip", MARK, *disks], capture_output=True, text=True)
    left = [str(path) for path in (folder / "homes").glob("*/*")]
    record.add("disks", plaintext=found.stdout.split(), left_by_sources=left)
