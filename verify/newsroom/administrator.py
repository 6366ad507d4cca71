"""The administrator, who changes the roster as the guide says."""

import asyncio
import re
import shutil

PUBLISH_TRIES = 5


class Administrator:
    def __init__(self, commands, visitor, random):
        self.commands, self.visitor, self.random, self.record = commands, visitor, random, commands.record
        self.visitor_listed = True
        self.busy = asyncio.Lock()

    async def change_roster(self, delay):
        """Removes one journalist and adds their new desk in turn, or changes the retention."""
        await asyncio.sleep(delay)
        async with self.busy:
            if self.random.random() < 0.25:
                await self._change(self.visitor_listed, "renew", "--retention-days", self.random.randint(7, 60))
            else:
                await self.set_visitor(not self.visitor_listed)

    async def set_visitor(self, listed):
        if listed:
            await self.visitor.make_next_desk()
        change = ("add-journalist", self.visitor.card) if listed else ("remove-journalist", self.visitor.name)
        await self._change(listed, *change)

    async def replace(self, host):
        """What the guide says to do when a host has been seized."""
        host.kill()
        for folder in (host.data, host.backup):
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir(mode=0o700)
        async with self.busy:
            added = await self._sign("replace-host", host.key_number, "--seized")
            host.key_number = re.search(r"--newsroom-host .*host-(\d+)\.key", added)[1]
            host.start()
            await self.publish()
            await self._sign("invite")

    async def publish(self):
        """Until it says that all hosts have the roster."""
        for _ in range(PUBLISH_TRIES):
            result = await self.commands.run("newsroom", "publish", *self.commands.admin, *self.commands.join)
            self.record.add("publish", who="administrator", calm=False, **result)
            if re.search(r"(\d) of \1 hosts", result["out"]):
                return
            await asyncio.sleep(3)

    async def _change(self, visitor_listed, *change):
        began = self.record.now()
        await self._sign(*change)
        self.visitor_listed = visitor_listed
        self.record.add("roster", began=began, visitor_listed=visitor_listed)
        await self.publish()

    async def _sign(self, *change):
        return await self.commands.must("newsroom", *change, *self.commands.admin)
