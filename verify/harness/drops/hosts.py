"""The group of mail hosts, its faults, and the search of what hosts hold."""

import base64
import contextlib
import re
from asyncio import sleep
from pathlib import Path

from common.application import address, ask
from common.disks import fresh
from common.history import note, now, span
from common.needles import Needles
from common.processes import hollowmere, own_keyring
from common.routers import RouterProcess, every_router
from common.settings import args, evil
from drops import liar
from router.backbone import cut_off, machine
from router.record import RECOVER_S
from router.watching import memory_holds

FAULTS = "kill", "wipe", "old-disk", "replace", "replace-dead", "pause", "cut", "kill-two", "kill-all", "lie", "none"
MARK = b"the-words-of-a-private-message"


def _unarmoured(drop: str) -> bytes:
    """Its version, its owner's address and its salt, as docs/protocol/drops.md has them."""
    return base64.b32decode(drop.removeprefix("hollowmere:drop:")[:80].upper())[:49]


class Group:
    def __init__(self) -> None:
        self.folder: Path = args.out / "group"
        self.hosts: list[RouterProcess] = []
        self.copies: list[Path] = []  # Of hosts' disks, while mail was waiting.
        self.replaced = 0
        self.token_file = self.folder / "tokens/all.token"

    async def _operate(self, *words: object, online: bool = False) -> None:
        joining = ["--bootstrap", args.out / "bootstrap"] * online
        await hollowmere("mail-hosts", *words, "--dir", self.folder, *joining, wrap=own_keyring())

    async def found(self) -> None:
        await self._operate("found", "--wait-minutes", 0, online=True)
        await self.issue("all", 2000)
        self.hosts = [machine("host", "--mail-host", self.folder / f"host-{seat}.key") for seat in (1, 2, 3)]
        if "lie" in args.faults.split(","):
            liar.corrupt(self.hosts[-1])
            self.copies.append(liar.folder())
        for host in self.hosts:
            host.start()
        await self._operate("found", "--wait-minutes", 3, online=True)

    async def issue(self, name: str, quota_mib: int) -> str:
        await self._operate("token", name, "--quota-mib", quota_mib)
        return (self.folder / f"tokens/{name}.token").read_text()

    async def all_serve(self, fault: str) -> None:
        """A group is promised to outlive the loss of one disk at a time, so the next fault waits for this."""
        since = now()
        while any([(await ask(host, "status")).mail_host != "serving" for host in self.hosts]):
            if now() > since + RECOVER_S:
                break
            await sleep(0.5)
        note("recovered", since=since)
        note("measured", what=f"all hosts served {now() - since:.0f} s after {fault}, or the wait ended")

    async def _replace(self, dead: bool) -> None:
        """Never the third seat, since a token needs one of the hosts that it names."""
        seat, self.replaced = self.replaced % 2, self.replaced + 1
        old, keys = self.hosts[seat], set(self.folder.glob("*.key"))
        if dead:
            await old.stop()
        await self._operate("replace", seat + 1, *["--seized"] * dead)
        self.hosts[seat] = machine("host", "--mail-host", (set(self.folder.glob("*.key")) - keys).pop())
        self.hosts[seat].start()
        await self.all_serve("a new host's start")
        since = now()
        while now() < since + RECOVER_S:  # As the guide says: until it shows that all three serve.
            try:
                await self._operate("status", online=True)
                break
            except RuntimeError as error:
                note("operator_waits", what=str(error))
        note("recovered", since=since)
        await old.stop()

    async def suffer(self, fault: str) -> None:
        note("nemesis", name=fault)
        victims = evil.sample(self.hosts, {"kill-two": 2, "kill-all": 3}.get(fault, 1))
        host, seconds = victims[0], evil.choice([3, 15, 40])
        self.copies.append(copy := host.snapshot())
        with span("closed") if victims[1:] else contextlib.nullcontext(), span("calm" if fault == "none" else "fault"):
            if fault.startswith("replace"):
                await self._replace(fault == "replace-dead")
            elif fault == "pause":
                await host.freeze(seconds)
            elif fault == "cut":
                with cut_off(host):
                    await sleep(seconds)
            elif fault == "lie":
                await liar.tell_every_lie()
            elif fault == "none":
                await sleep(60)
            else:
                await sleep(15 * (fault == "old-disk"))
                for victim in victims:
                    victim.kill()
                    if seconds > 3:  # Otherwise only its router restarts, and may resume its run.
                        victim.reboot()
                if fault in ("wipe", "old-disk"):
                    host.replace_disk(copy if fault == "old-disk" else None)
                await sleep(seconds * fault.startswith("kill"))
                for victim in victims:
                    victim.start()
            await self.all_serve(fault)
        await sleep(evil.uniform(2, 8))

    def search(self, control: RouterProcess) -> None:
        """The control is a sender's router, whose memory must hold what the hosts' may not."""
        drops = {name: _unarmoured(drop) for name, drop in address.items()}
        owners = {f"the address of {name}": drop[1:33] for name, drop in drops.items()}
        needles = Needles(owners | {f"the salt of {name}": d[33:] for name, d in drops.items()} | {"words": MARK})
        words = [word for key in owners.values() for word in (key[8:16], key[8:16][::-1])] + [MARK]
        disks = [*self.copies, *(r.dir for r in every_router if r.name in ("host", "relay"))]
        for file in [f for disk in disks for f in disk.rglob("*") if f.is_file()] + [r.log for r in every_router]:
            note("searched", place=file, found=needles.found_in_file(file)[1])
        for host in (host for host in self.hosts if not host.exited()):
            note("searched", place=f"the memory of router {host.n}", found=memory_holds(host, words))
        (planted := fresh("sent")).write_text("".join(address.values()))
        note("control", found=bool(needles.found_in_file(planted)[1]) and memory_holds(control, words))
        for router in every_router:
            errors = re.findall(r".*(?:Internal error|OutOfMemory|Exception in thread).*", router.log.read_text())
            note("logged", router=router.n, errors=errors[:3])
