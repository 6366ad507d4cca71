"""Fault sequences that the random rounds never draw, or too seldom. The same rules judge them."""

import asyncio
import shutil
import time
from asyncio import sleep

from common.history import NEVER, note, now
from common.settings import args
from common.tasks import spawn, until
from newsroom.rounds.people import Administrator, Journalist, Source
from newsroom.routers import Router

SMALL, LARGE = 100, 30_000_000
NOTICE_WAIT_S = 45  # A host decides on its notice every 20 s.


def _note_fault(what: str, hosts: list[Router], since: float) -> None:
    for host in hosts:
        note("fault", what=what, host=host.name, since=since)


class Script:
    def __init__(self, desks: list[Journalist], sources: list[Source], administrator: Administrator) -> None:
        self.room, self.hosts = administrator.room, administrator.room.hosts
        self.sources, self.administrator = sources, administrator
        self.visitor, self.ada, self.ben, _ = desks

    async def run(self) -> None:
        await self._interrupt_a_download()
        await self._pause_the_host_of_an_upload()
        await self._restore_every_disk()
        await self._send_through_a_stale_host()

    async def _interrupt_a_download(self) -> None:
        """The notice must outlast a listing without the files. The hosts restart one at a time, so nobody is warned."""
        await self.sources[0].send(sizes=[LARGE, SMALL])
        await self.ada.fetch_until_downloading()
        for host in self.hosts[:2]:
            await self._restart_with_notice(host)
            await self.ada.fetch()
        await self.sources[0].visit()

    async def _restart_with_notice(self, host: Router) -> None:
        (notice := args.out / f"notice-{host.name}").touch()
        since, hour = now(), time.gmtime().tm_hour
        host.restart(*host.role, "--newsroom-notify", f"cat > '{notice}'", "--newsroom-notify-hour", hour)
        await host.caught_up()
        _note_fault("rolling_restart", [host], since)
        note("notice", since=since, text=await until(notice.read_text, NOTICE_WAIT_S, 1))

    async def _pause_the_host_of_an_upload(self) -> None:
        """The host that has most of the file stays paused until the source's command has ended."""

        def taken(host: Router) -> int:
            return shutil.disk_usage(host.dir).used - before[host]

        before = {host: shutil.disk_usage(host.dir).used for host in self.hosts}
        sending = spawn(self.sources[1].send(sizes=[4_000_000], options=["--up-kbit", 4000]))
        await until(lambda: sending.done() or max(map(taken, self.hosts)) >= 1 << 20, NEVER, 0.01)
        host, since = max(self.hosts, key=taken), now()
        host.pause()
        await sending
        host.resume()
        _note_fault("pause_in_upload", [host], since)

    async def _restore_every_disk(self) -> None:
        """A tip and a reply in an older conversation are lost, and all of a newer conversation."""
        await sleep(30)  # The host that was paused copies the tip that it missed.
        await self.ben.fetch()
        disks, backed_up = [host.snapshot() for host in self.hosts], now()
        await self.sources[0].send(self.sources[0].conversations[0])
        await self.sources[2].send()
        await self.ada.fetch()
        for thread in list(self.ada.threads):
            await self.ada.reply(thread)
        since = now()
        for host, disk in zip(self.hosts, disks):
            host.kill()
            host.replace_disk(disk)
            note("lost_disk", host=host.name)
        await self._start(self.hosts)
        _note_fault("every_disk_old", self.hosts, since)
        note("total_loss", since=since, backed_up=backed_up)
        await asyncio.gather(self.ada.fetch(), self.ben.fetch(), *(source.visit() for source in self.sources))

    async def _send_through_a_stale_host(self) -> None:
        """All hosts have stopped. One comes back with a roster that names someone who has been removed."""
        stale, *others = self.hosts
        disk = stale.snapshot()
        await self.administrator.set_visitor(listed=False)
        since = now()
        for host in self.hosts:
            host.kill()
        stale.come_back(disk)
        for host in others[:-1]:  # One host alone is never believed, so of three, two come back.
            host.start()
        await sleep(25)
        await asyncio.gather(*(source.send(sizes=[SMALL]) for source in self.sources))
        await self.visitor.fetch()
        await asyncio.gather(self._start(others[-1:]), self.visitor.fetch())
        _note_fault("old_disk", [stale], since)
        _note_fault("kill", others, since)

    async def _start(self, hosts: list[Router]) -> None:
        for host in hosts:
            host.start()
        await self.room.settled()
