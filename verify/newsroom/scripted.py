"""Fault sequences that the random rounds never draw, or too seldom. The same rules judge them."""

import asyncio
import signal
import time

SMALL, LARGE = 100, 30_000_000
# A host decides on its notice every 20 s.
NOTICE_WAIT_S = 45


class Script:
    def __init__(self, hosts, desks, sources, administrator, recovery_s):
        self.hosts, self.sources, self.administrator, self.recovery_s = hosts, sources, administrator, recovery_s
        self.visitor, self.ada, self.ben, _ = desks
        self.people = desks + sources
        self.record, self.folder = administrator.record, administrator.commands.folder

    async def run(self):
        for person in self.people:
            person.calm, person.has_faults = False, False
        await self._interrupt_a_download()
        await self._pause_the_host_of_an_upload()
        await self._restore_every_disk()
        await self._send_through_a_stale_host()
        for person in self.people:
            person.calm = True

    async def _interrupt_a_download(self):
        """The notice must outlast a listing without the files. The hosts restart one at a time, so nobody is warned."""
        await self.sources[0].send(sizes=[LARGE, SMALL])
        await self.ada.list_until_downloading()
        await self._restart_with_notice(self.hosts[0])
        await self.ada.list()
        await self._restart_with_notice(self.hosts[1])
        await self.ada.list()
        await self.sources[0].visit()

    async def _restart_with_notice(self, host):
        notice, began = self.folder / f"notice{host.number}", self.record.now()
        host.kill()
        host.start("--newsroom-notify", f"cat > '{notice}'", "--newsroom-notify-hour", str(time.gmtime().tm_hour))
        await host.await_caught_up(self.recovery_s)
        self._record_fault("rolling_restart", [host], began)
        deadline = self.record.now() + NOTICE_WAIT_S
        while not (notice.exists() and notice.read_text()) and self.record.now() < deadline:
            await asyncio.sleep(1)
        self.record.add("notice", began=began, text=notice.read_text() if notice.exists() else "")

    async def _pause_the_host_of_an_upload(self):
        """The host that has most of the file stays paused until the source's command has ended."""
        before = {host: host.used_bytes() for host in self.hosts}
        sending = asyncio.create_task(self.sources[1].send(sizes=[4_000_000], options=["--up-kbit", "4000"]))
        while not sending.done() and all(host.used_bytes() - before[host] < 1 << 20 for host in self.hosts):
            await asyncio.sleep(0.01)
        host, began = max(self.hosts, key=lambda host: host.used_bytes() - before[host]), self.record.now()
        host.process.send_signal(signal.SIGSTOP)
        await sending
        host.process.send_signal(signal.SIGCONT)
        self._record_fault("pause_in_upload", [host], began)

    async def _restore_every_disk(self):
        """A tip and a reply in an older conversation are lost, and all of a newer conversation."""
        await asyncio.sleep(30)  # The host that was paused copies the tip that it missed.
        await self.ben.list()
        for host in self.hosts:
            host.back_up_while_paused()
        backed_up = self.record.now()
        await self.sources[0].send(next(iter(self.sources[0].phrases)))
        await self.sources[2].send()
        await self.ada.list()
        for thread in list(self.ada.threads):
            await self.ada.reply(thread)
        began = self.record.now()
        for host in self.hosts:
            host.kill()
            host.restore()
        await self._start(self.hosts)
        self._record_fault("every_disk_old", self.hosts, began, backed_up=backed_up)
        await asyncio.gather(self.ada.list(), self.ben.list(), *(source.visit() for source in self.sources))

    async def _send_through_a_stale_host(self):
        """All hosts have stopped. One comes back with a roster that names someone who has been removed."""
        stale, others = self.hosts[0], self.hosts[1:]
        early, late = others[:-1], others[-1:]  # One host alone is never believed, so of three, two come back.
        stale.back_up_while_paused()
        await self.administrator.set_visitor(listed=False)
        began = self.record.now()
        for host in self.hosts:
            host.kill()
        stale.restore()
        for host in stale, *early:
            host.start()
        await asyncio.sleep(25)
        await asyncio.gather(*(source.send(sizes=[SMALL]) for source in self.sources))
        await self.visitor.list()
        await asyncio.gather(self._start(late), self.visitor.list())
        self._record_fault("old_disk", [stale], began)
        self._record_fault("kill", others, began)

    async def _start(self, hosts):
        for host in hosts:
            host.start()
        await asyncio.gather(*(host.await_caught_up(self.recovery_s) for host in self.hosts))

    def _record_fault(self, what, hosts, began, **details):
        for host in hosts:
            self.record.add("fault", what=what, host=host.number, began=began, ended=self.record.now(), **details)
