"""One newsroom, as its people use it."""

import asyncio
import contextlib
import re
import shutil
from asyncio import sleep
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from common.disks import fresh, mount
from common.history import claim, history, ids, note
from common.processes import Environment
from common.settings import args, rng
from newsroom.commands import Said, cli, confirmed, joining, letter, log, must
from newsroom.files import CANARY, named, search
from newsroom.record import ALL_HAVE_IT
from newsroom.routers import Router

AS_WRITTEN = "--keep-metadata", "--keep-names", "--message", "-"


class Room:
    """One newsroom: its administrator's folder, hosts, desks and sources."""

    size = 2
    pages: contextlib.ExitStack

    def __init__(self, name: str, make_disk: Callable[[Path, str], Path] = mount) -> None:
        self.name, self.dir, self._make_disk = name, Path(args.out, name), make_disk
        self.hosts: list[Router] = []
        self.cards: dict[str, str] = {}
        self.phrases: dict[str, str] = {}
        self.homes: dict[str, Path] = {}
        self.stick, self.invitation = self.dir / "stick", self.dir / "invitation"
        self.dir.mkdir()

    def repeats(self) -> None:
        """This story sends one text twice, and counts for itself."""
        for said in history:
            if said.get("room") == self.name:
                said["repeats"] = True

    def claim(self, promise: str, truth: object, what: str, *evidence: object) -> bool:
        claim(promise, self.name, truth, what, *evidence)
        log("==", "kept" if truth else "BROKEN", promise, self.name, what)
        return bool(truth)

    def host(self, number: object, *options: object, disk: str | None = None) -> Router:
        key = shutil.copy(self.stick / f"host-{number}.key", self.dir / f"host-{number}-{next(ids)}.key")
        self.hosts.append(host := Router(f"{self.name}-{number}", "--newsroom-host", key, *options))
        if disk:
            self._make_disk(host.dir, disk)
        host.seat = number
        host.start()
        return host

    async def open(self, hosts: int = 0, desks: Sequence[str] = ("Ada",), **more: Any) -> list[Router]:
        if "disk" in more:
            more.setdefault("options", ("--newsroom-quota-mib", 200))  # A host keeps a part of its quota free.
        await self.found(hosts or self.size, desks, **more)
        await self.greet(desks)
        return self.hosts

    async def found(
        self,
        hosts: int,
        desks: Sequence[str],
        init: Sequence[object] = (),
        options: Sequence[object] = (),
        disk: str | None = None,
    ) -> None:
        await must("newsroom", "init", "The Courier", "--hosts", hosts, "--dir", self.stick, *init)
        shutil.copy(self.stick / "invitation", self.invitation)
        for n in range(hosts):
            self.host(n + 1, *options, disk=disk)
        await asyncio.gather(*map(self.new_desk, desks))
        for who in desks:
            await self.sign("add-journalist", self.cards[who])
        await asyncio.gather(*(host.online() for host in self.hosts))
        if not await self.publish() or not await self.settled():
            raise RuntimeError("the hosts never came up")

    async def greet(self, desks: Sequence[str]) -> None:
        """A desk's first listing publishes its keys."""
        await asyncio.gather(*(must("desk", "list", "--data", self.home(who)) for who in desks))

    def close(self) -> None:
        for host in self.hosts:
            host.kill()
            search(host.dir, self.phrases.values())
        for who in self.cards:
            search(self.home(who), self.phrases.values())
        note("searched", room=self.name)

    def close_and_search_everything(self) -> None:
        self.close()
        search(args.out / "logs")
        search(args.out / "old")
        search(args.out / "read", control=True)

    def is_downloading(self, who: str) -> bool:
        """Whether a megabyte of some unfinished file is on that desk."""
        with contextlib.suppress(OSError):
            return any(part.stat().st_size > 1 << 20 for part in self.home(who).glob("*/*.part"))
        return False

    def home(self, who: str) -> Path:
        return self.homes.get(who, self.dir / who)

    async def new_desk(self, who: str, name: str | None = None) -> None:
        self.cards[who] = await must(
            "desk", "init", self.invitation, "--name", name or who, "--data", self.home(who), *joining()
        )

    async def settled(self, *hosts: Router) -> bool:
        return all(await asyncio.gather(*(h.caught_up() for h in hosts or self.hosts if h.process)))

    async def sign(self, *words: object, **more: Any) -> str:
        return await must("newsroom", *words, "--dir", self.stick, **more)

    async def admin(self, *words: object, stick: Path | None = None, **more: Any) -> Said:
        return await cli("admin", "newsroom", *words, "--dir", stick or self.stick, room=self.name, **more)

    async def publish(self, tries: int = 4, accept_loss: bool = False, **more: Any) -> Said | None:
        """As the guide says: until it says that all hosts have the roster."""
        flags = ["--accept-loss"] * accept_loss
        for _ in range(tries):
            if re.search(ALL_HAVE_IT, (done := await self.admin("publish", *flags, *joining(), **more)).out):
                return done
            await sleep(3)
        return None

    async def successor(self, number: object, *flags: object) -> Any:
        """Signs a new key into this host's seat, and gives the new host's number."""
        return re.findall(r"--newsroom-host .*host-(\d+)\.key", await self.sign("replace-host", number, *flags))[0]

    async def seize(self, host: Router) -> None:
        """Its next start is with a new key."""
        host.seat = await self.successor(host.seat, "--seized")
        host.role = "--newsroom-host", self.stick / f"host-{host.seat}.key", *host.role[2:]

    async def replace(self, number: object, *flags: object) -> Router:
        await (new := self.host(await self.successor(number, *flags))).online()
        return new

    async def finish_move(self, old: Router, new: Router) -> bool:
        """The rest of the guide's steps. True if the programs have said that the old host may be switched off."""
        said = await old.drained() and await new.caught_up() and await self.publish()
        await self.sign("invite")
        return bool(said)

    def compose(self, size: int = 8) -> str:
        return f"m{next(ids)} {CANARY} é\n{rng.randbytes(size).hex()}"

    async def tip(
        self, kind: str, who: str, *words: object, env: Environment = {}, invitation: Path | None = None, **more: Any
    ) -> Said:
        env = {"HOME": args.out / "home", "HOLLOWMERE_PHRASE": self.phrases.get(who), **env}
        words = "tip", kind, invitation or self.invitation, *words, *joining()
        done = await cli(kind, *words, who=who, room=self.name, env=env, **more)
        told = re.search(r"(?:phrase: |\n    )((?:[a-z]+ ){8}[a-z]+)\n", done.out + done.err)
        if told:
            self.phrases[who] = told[1]
        return done

    async def send(
        self, who: str, *files: Path, options: Sequence[object] = (), text: str | None = None, **more: Any
    ) -> Said:
        text = text or self.compose()
        words, agreed = (*files, *options, *AS_WRITTEN), "--no-send-unchecked" not in options  # --testnet consents.
        return await self.tip("send", who, *words, text=text, **letter(text), files=named(files), agreed=agreed, **more)

    async def sent(self, who: str, *files: Path, **more: Any) -> Said:
        """A tip that the story needs to be confirmed."""
        if not confirmed(done := await self.send(who, *files, **more)):
            raise RuntimeError(f"a tip was not confirmed: {done}")
        return done

    async def replies(self, who: str, delete: bool = False, to: Path | None = None, **more: Any) -> Said:
        return await self.tip(
            "replies", who, "--to", to := to or fresh("read"), *["--delete"] * delete, delete=delete, to=to, **more
        )

    async def desk(self, kind: str, who: str, *words: object, json: bool = True, **more: Any) -> Said:
        return await cli(
            kind, "desk", kind, *words, "--data", self.home(who), *["--json"] * json, who=who, room=self.name, **more
        )

    async def read(self, who: str, thread: str, **more: Any) -> Said:
        return await self.desk("read", who, thread, "--to", fresh("read"), thread=thread, **more)

    async def reply(self, who: str, thread: str, *files: Path, text: str | None = None, **more: Any) -> Said:
        text = text or self.compose()
        more.update(letter(text), text=text, thread=thread, files=named(files))
        return await self.desk("reply", who, thread, *files, *AS_WRITTEN, **more)

    async def inbox(self, who: str, *options: object, **more: Any) -> Said:
        """A listing whose rows are every letter on the desk, each with its thread."""
        listing = await self.desk("list", who, *options, **more)
        threads = [row["id"] for row in listing.rows]
        rows = [r | {"thread": t} for t in threads for r in (await self.read(who, t)).rows]
        return Said(listing | {"rows": rows, "threads": listing.rows})
