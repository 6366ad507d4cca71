"""Failing, full and damaged disks under a mailbox."""

import asyncio
import contextlib
import random
import signal
from asyncio import sleep
from collections.abc import AsyncIterator, Callable
from typing import Any

from common.application import address, ask
from common.connection import Answer, code
from common.disks import fill, free
from common.history import Entry, fact, ids, now, span
from common.knobs import ERRORS, KILL, SLOW
from common.routers import reserve
from common.settings import evil
from common.tasks import until
from router.faults.pauses import step
from router.faults.victims import bounce, come_back, pick
from router.messages import single
from router.nemeses import nemesis
from router.record import RESTART_S
from router.state import MARK, Conn, Router, run

Harms = dict[str, tuple[str, Callable[[bytes], bytes]]]  # By name: a file, and what becomes of it.


@nemesis
async def kill_in_write() -> None:
    """SIGKILL just before some write or sync to the disk."""
    with reserve(pick(run.ends)) as some:
        for end in some:
            end.knobs[KILL], end.down = evil.randrange(1, 60), now()
            await until(end.exited, 20, 0.02)
            if not end.exited():  # It wrote too little, as one whose mail is on hosts does.
                end.down = now()
            end.knobs[KILL] = 0
            end.kill(expected=True)
            await come_back([end])


@nemesis
async def io_error() -> None:
    """One write or sync fails. The operator restarts the router 15 s later."""
    with reserve(pick(run.ends)) as some:
        for end in some:
            with span("bad-disk", end):
                end.knobs[ERRORS] = evil.randrange(1, 40)
                await sleep(15)
                end.knobs[ERRORS] = 0
                end.kill()
            await come_back([end])


@nemesis
async def slow_disk() -> None:
    with reserve(pick(run.ends)) as some:
        for end in some:
            with span("slow-disk", end):
                end.knobs[SLOW] = 1
                await sleep(evil.choice([10, 50, 70]))
                end.knobs[SLOW] = 0
            await sleep(10)


@nemesis
async def slow_hosts() -> None:
    """No host's syncs end, for longer than a message may wait."""
    with reserve(run.hosts), span("slow-disk", *run.hosts):
        for host in run.hosts:
            host.knobs[SLOW] = 1
        await sleep(80)
        for host in run.hosts:
            host.knobs[SLOW] = 0
    await sleep(10)


@nemesis
async def full_disk() -> None:
    with reserve([end := run.ends[0]]), span("full", end):
        fill(end.dir)
        await sleep(25)
        end.kill()
        fill(end.dir)
        end.start()
        await sleep(RESTART_S + 2)
        free(end.dir)


@contextlib.asynccontextmanager
async def scratch_mailbox(router: Router, name: str) -> AsyncIterator[Conn]:
    """A mailbox without a reader, and a sender to it."""
    async with Conn(router, name) as conn:
        address[name] = await conn.begin(name=name, mailbox=True, one_copy=True)
    async with Conn(run.prober, "scratch") as conn:
        await conn.begin(publish=False)
        yield conn


async def read_mail(router: Router, name: str, ack: bool = False) -> tuple[str, list[Entry]]:
    """Returns the reply's code or that of `stopped`, and what was shown."""
    events: list[Entry] = []
    async with Conn(router, name, events.append) as conn:
        reply = await conn.call("open", name=name, mailbox=True)
        if reply.get("address", address[name]) != address[name]:
            return "another address", []
        await sleep(3)
        shown = [e for e in events if e["event"] == "message"]
        for e in shown if ack else ():
            fact(
                "full-mailbox",
                "ack",
                code(await conn.ack(e)),
                "ok",
            )
    return next((e["error"] for e in events if e["event"] == "stopped"), code(reply)), shown


@nemesis
async def damage() -> None:
    """Mail and key files are damaged while their router is down. All mail must be shown, or the damage reported."""

    def overwrite(data: bytes, at: int, new: bytes) -> bytes:
        return data[:at] + new + data[at + len(new) :]

    def middle(data: bytes) -> int:
        return len(data) // 8192 * 4096

    def other_digit(data: bytes) -> bytes:
        return overwrite(data, 9, b"1" if data[9:10] == b"0" else b"0")

    db, journal, key = "mail/{}.db", "mail/{}.db-journal", "destinations/{}.key"
    after_term: Harms = {
        "emptied": (db, lambda d: b""),
        "halved": (db, lambda d: d[: middle(d)]),
        "zero-page": (db, lambda d: overwrite(d, middle(d), bytes(4096))),
        "text": (db, lambda d: d.replace(b"plain-text-mark", b"Xlain-text-mark", 1)),
        "key-digit": (key, other_digit),
    }
    after_kill: Harms = {
        "killed-text": after_term["text"],
        "killed-halved": after_term["halved"],
        "journal": (journal, lambda d: random.Random(0).randbytes(8192)),
    }

    async def stock(name: str) -> int:
        async with scratch_mailbox(end, name) as conn:
            return [await single(conn, name, 3000, "scratch") for _ in range(8)].count("delivered")

    with reserve([end := run.ends[-1]]), span("bad-disk", end):
        async with Conn(end, "digit") as conn:
            was = await conn.begin(name="digit")
        for harms, how in (after_term, signal.SIGTERM), (after_kill, signal.SIGKILL):
            confirmed, end.down = await asyncio.gather(*(stock(f"vault-{harm}") for harm in harms)), now()
            end.running.send_signal(how)
            await until(end.exited, 15)
            end.kill(expected=True)
            files = {harm: end.dir / harms[harm][0].format(f"vault-{harm}") for harm in harms}
            for harm, file in files.items():
                file.write_bytes(harms[harm][1](file.read_bytes()))
            if how == signal.SIGTERM:
                (file := end.dir / key.format("digit")).write_bytes(other_digit(file.read_bytes()))
            before = {harm: file.read_bytes() for harm, file in files.items()}
            await come_back([end])
            for harm, count, (said, shown) in zip(
                harms, confirmed, await asyncio.gather(*(read_mail(end, f"vault-{h}") for h in harms))
            ):
                fact(
                    "damage-unnoticed",
                    harm,
                    said if said != "ok" or len(shown) >= count else f"shows {len(shown)} of {count}",
                    "ok",
                    "storage",
                )
                if said == "storage":
                    fact(
                        "damage-unnoticed",
                        f"{harm}: the file is as it was",
                        before[harm] == files[harm].read_bytes(),
                        True,
                    )
        reply = await ask(end, "open", name="digit")
        fact(
            "address-changed",
            "one wrong digit in a key file",
            reply.get("error") or ("the same" if reply["address"] == was else "another address"),
            "the same",
            "storage",
        )


@nemesis
async def quota() -> None:
    end = run.ends[-1]
    with span("full", end):
        end.options += ["--mail-quota-mib", "1"]
        await bounce([end])
        async with scratch_mailbox(end, "vault-quota") as conn:
            outcomes = [await single(conn, "vault-quota", 200_000, "scratch") for _ in range(7)]
            fact("mailbox-stays-up", "mail without a reader", outcomes[0], "delivered")
            fact("full-mailbox", "over the quota", outcomes[-1], "peer_full")
            fact("full-mailbox", "status warns", bool((await ask(end, "status"))["warnings"]), True)
            fact("one-reader", "delete with mail", code(await ask(end, "delete_mailbox", name="vault-quota")), "in_use")
            end.kill()
            await come_back([end])
            fact(
                "mailbox-stays-up",
                "back after a restart",
                await until_ok(lambda: conn.call("ping", address=address["vault-quota"])),
                "ok",
            )
            fact(
                "full-mailbox",
                "all is shown",
                len((await read_mail(end, "vault-quota", ack=True))[1]),
                outcomes.count("delivered"),
            )
            fact(
                "acked-mail-on-disk",
                "after ack",
                any(MARK in f.read_bytes() for f in (end.dir / "mail").glob("vault-quota*")),
                False,
            )
            # Its lease set is from before the kill, and a message sent by that rightly fails with `peer_restarted`.
            fact(
                "mailbox-stays-up",
                "found after a restart",
                code(await conn.call("lookup", address=address["vault-quota"])),
                "ok",
            )
            fact("full-mailbox", "room again", await single(conn, "vault-quota", 200_000, "scratch"), "delivered")
        del end.options[-2:]
        await bounce([end])


@nemesis
async def keys_and_clocks() -> None:
    """A mailbox's machine has its clock 8 days out for some seconds, between a message and its repeat."""

    async def send(conn: Conn, key: str) -> str | None:
        return await conn.send(label := f"x{next(ids)}", "vault-clock", f"{label}/0", 0, "scratch", key)

    with reserve([end := run.ends[-1]]):
        async with scratch_mailbox(end, "vault-clock") as conn:
            await send(conn, "before")
            step(end, 8 * 86_400)
            await sleep(5)
            await send(conn, "meanwhile")
            step(end, 0)
            await sleep(5)
            await send(conn, "before")
            await read_mail(end, "vault-clock")


async def until_ok(request: Callable[[], Answer]) -> Any:
    end = now() + RESTART_S
    while (said := code(await request())) != "ok" and now() < end:
        await sleep(1)
    return said
