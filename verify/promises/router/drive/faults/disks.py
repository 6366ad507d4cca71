"""Failing, full and damaged disks under a mailbox."""

import asyncio
import contextlib
import random
import signal
from asyncio import sleep

from drive.faults.pauses import step
from drive.faults.victims import bounce, claim, come_back, pick
from drive.messages import single
from drive.routers import Conn
from drive.state import ERRORS, KILL, SLOW, address, code, evil, fact, ids, now, run, span, until
from judge.rules import RESTART_S


async def kill_in_write():
    """SIGKILL just before some write or sync to the disk."""
    with claim(pick(run.ends)) as some:
        for end in some:
            end.knobs[KILL], end.down = evil.randrange(1, 60), now()
            await until(lambda: end.process.poll() is not None, 20, 0.02)
            if end.process.poll() is None:  # It wrote too little, as one whose mail is on hosts does.
                end.down = now()
            end.knobs[KILL] = 0
            end.kill(expected=True)
            await come_back([end])


async def io_error():
    """One write or sync fails. The operator restarts the router 15 s later."""
    with claim(pick(run.ends)) as some:
        for end in some:
            with span("bad-disk", end):
                end.knobs[ERRORS] = evil.randrange(1, 40)
                await sleep(15)
                end.knobs[ERRORS] = 0
                end.kill()
            await come_back([end])


async def slow_disk():
    with claim(pick(run.ends)) as some:
        for end in some:
            with span("slow-disk", end):
                end.knobs[SLOW] = 1
                await sleep(evil.choice([10, 50, 70]))
                end.knobs[SLOW] = 0
            await sleep(10)


async def full_disk():
    with claim([end := run.ends[0]]), span("full", end):

        def fill():
            with contextlib.suppress(OSError), open(end.dir / "filler", "ab", 0) as filler:
                while True:
                    filler.write(bytes(4096))

        fill()
        await sleep(25)
        end.kill()
        fill()
        end.start()
        await sleep(RESTART_S + 2)
        (end.dir / "filler").unlink()


@contextlib.asynccontextmanager
async def scratch_mailbox(router, name):
    """A mailbox without a reader, and a sender to it."""
    async with Conn(router, name) as conn:
        address[name] = await conn.begin(name=name, mailbox=True, one_copy=True)
    async with Conn(run.prober, "scratch") as conn:
        await conn.begin(publish=False)
        yield conn


async def read_mail(router, name, ack=False):
    """Returns the reply's code or that of `stopped`, and what was shown."""
    events = []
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
                code(await conn.call("ack", {"msg": e["msg"]}, stream=e["stream"], seq=e["seq"])),
                "ok",
            )
    return next((e["error"] for e in events if e["event"] == "stopped"), code(reply)), shown


async def damage():
    """Mail and key files are damaged while their router is down. All mail must be shown, or the damage reported."""

    def overwrite(data, at, new):
        return data[:at] + new + data[at + len(new) :]

    def middle(data):
        return len(data) // 8192 * 4096

    def other_digit(data):
        return overwrite(data, 9, b"1" if data[9:10] == b"0" else b"0")

    db, journal, key = "mail/{}.db", "mail/{}.db-journal", "destinations/{}.key"
    after_term = {
        "emptied": (db, lambda d: b""),
        "halved": (db, lambda d: d[: middle(d)]),
        "zero-page": (db, lambda d: overwrite(d, middle(d), bytes(4096))),
        "text": (db, lambda d: d.replace(b"plain-text-mark", b"Xlain-text-mark", 1)),
        "key-digit": (key, other_digit),
    }
    after_kill = {
        "killed-text": after_term["text"],
        "killed-halved": after_term["halved"],
        "journal": (journal, lambda d: random.Random(0).randbytes(8192)),
    }

    async def fill(name):
        async with scratch_mailbox(end, name) as conn:
            return [await single(conn, name, 3000, "scratch") for _ in range(8)].count("delivered")

    with claim([end := run.ends[-1]]), span("bad-disk", end):
        async with Conn(end, "digit") as conn:
            was = await conn.begin(name="digit")
        for harms, how in (after_term, signal.SIGTERM), (after_kill, signal.SIGKILL):
            confirmed, end.down = await asyncio.gather(*(fill(f"vault-{harm}") for harm in harms)), now()
            end.process.send_signal(how)
            await until(lambda: end.process.poll() is not None, 15)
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
        reply = await end.ask("open", name="digit")
        fact(
            "address-changed",
            "one wrong digit in a key file",
            reply.get("error") or ("the same" if reply["address"] == was else "another address"),
            "the same",
            "storage",
        )


async def quota():
    end = run.ends[-1]
    with span("full", end):
        end.options += ["--mail-quota-mib", "1"]
        await bounce([end])
        async with scratch_mailbox(end, "vault-quota") as conn:
            outcomes = [await single(conn, "vault-quota", 200_000, "scratch") for _ in range(7)]
            fact("mailbox-stays-up", "mail without a reader", outcomes[0], "delivered")
            fact("full-mailbox", "over the quota", outcomes[-1], "peer_full")
            fact("full-mailbox", "status warns", bool((await end.ask("status"))["warnings"]), True)
            fact("one-reader", "delete with mail", code(await end.ask("delete_mailbox", name="vault-quota")), "in_use")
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
                any(b"plain-text-mark" in f.read_bytes() for f in (end.dir / "mail").glob("vault-quota*")),
                False,
            )
            # Its lease set is from before the kill, and a message sent by that rightly fails with `peer_restarted`.
            fact("mailbox-stays-up", "found after a restart", code(await conn.call("lookup", address=address["vault-quota"])), "ok")
            fact("full-mailbox", "room again", await single(conn, "vault-quota", 200_000, "scratch"), "delivered")
        del end.options[-2:]
        await bounce([end])


async def keys_and_clocks():
    """A mailbox's machine has its clock 8 days out for some seconds, between a message and its repeat."""

    async def send(conn, key):
        return await conn.send(label := f"x{next(ids)}", "vault-clock", f"{label}/0", 0, "scratch", key)

    with claim([end := run.ends[-1]]):
        async with scratch_mailbox(end, "vault-clock") as conn:
            await send(conn, "before")
            step(end, 8 * 86_400)
            await sleep(5)
            await send(conn, "meanwhile")
            step(end, 0)
            await sleep(5)
            await send(conn, "before")
            await read_mail(end, "vault-clock")


async def until_ok(request):
    end = now() + RESTART_S
    while (said := code(await request())) != "ok" and now() < end:
        await sleep(1)
    return said
