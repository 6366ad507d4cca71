"""What the guides promise to those who run a relay, mail hosts or a site, each across a kill."""

import asyncio
import contextlib
from asyncio import sleep
from typing import Any

from common.application import address, ask
from common.connection import code
from common.history import Entry, fact, now
from common.settings import args
from common.tasks import until, within
from router.faults.victims import bounce
from router.hosts import operate
from router.messages import single
from router.nemeses import nemesis
from router.record import OUTCOME_S, RESTART_S
from router.state import SITE_PORT, Conn, Router, run
from router.visits import socks

CAP = 30 * 10**9


async def status_with(router: Router, field: str, value: object) -> dict[str, Any]:
    """Its first status that has this value, or its last in the time that a restart may take."""
    end = now() + RESTART_S
    while (status := await ask(router, "status")).get(field) != value and now() < end:
        await sleep(0.25)
    return dict(status)


def used(status: dict[str, Any]) -> int:
    return int(status["traffic"]["month_sent"] + status["traffic"]["month_received"])


@nemesis
async def monthly_cap() -> None:
    relay = next(r for r in run.relays if not r.floodfill and r not in run.hosts)
    relay.options += ["--monthly-cap", "30GB"]
    await bounce([relay])
    await sleep(45)
    before = await status_with(relay, "ready", True)
    fact("monthly-cap", "the cap in status", before["traffic"].get("monthly_cap"), CAP)
    await sleep(6)
    await bounce([relay])
    forgotten = used(before) - used(await status_with(relay, "ok", True))
    fact("monthly-cap", f"a kill forgets little ({forgotten} of {used(before)})", forgotten <= CAP // 10_000, True)
    await bounce([relay], 0, lambda r: (r.dir / "traffic").write_bytes(b"\xff" * 40))
    await sleep(20)
    spent = await status_with(relay, "ready", True)
    fact("monthly-cap", "a damaged file counts as a day's worth at least", used(spent) >= CAP // 31, True)
    fact("monthly-cap", "ready with nothing left", spent["ready"], True)
    slower = spent["traffic"]["allowed_kbit"] < before["traffic"]["allowed_kbit"]
    fact("monthly-cap", "slower with nothing left", slower, True)
    fact("monthly-cap", "a floodfill", before["floodfill"] or spent["floodfill"], False)


async def make_mailbox(router: Router, name: str, **place: object) -> None:
    reply = await ask(router, "open", name=name, mailbox=True, **place)
    if not reply.get("ok"):
        raise RuntimeError(f"{name} did not open: {reply}")
    address[name] = reply["address"]


async def take_mail(router: Router, name: str, expected: int, **place: object) -> list[str]:
    """Acknowledges all that is shown. Returns the answers to that, or the error of `open`."""
    return [answer for _, answer in await take_named_mail(router, name, expected, **place)]


async def take_named_mail(router: Router, name: str, expected: int, **place: object) -> list[tuple[str, str]]:
    """The same, with each message's name before its answer."""
    events: list[Entry] = []

    def shown() -> list[Entry]:
        return [e for e in events if e["event"] == "message"]

    async with Conn(router, name, events.append) as conn:
        if not (reply := await conn.call("open", name=name, mailbox=True, **place)).get("ok"):
            return [("", code(reply))]
        await until(lambda: len(shown()) >= expected, OUTCOME_S)
        await sleep(5)  # For any that should not be there.
        return [(e.msg, code(await conn.ack(e))) for e in shown()]


async def issue_token(name: str, *options: object) -> str:
    await operate("token", name, *options)
    return str((args.out / f"group/tokens/{name}.token").read_text())


@nemesis
async def revoke() -> None:
    end, name = run.ends[-1], "vault-hosted"
    await make_mailbox(end, name, hosts=await issue_token("ada"))
    async with Conn(run.prober, "scratch") as conn:
        await conn.begin(publish=False)
        fact("revoked-token", "before", [await single(conn, name, 200, "scratch") for _ in range(3)], ["delivered"] * 3)
        await operate("revoke", "ada", "--bootstrap", args.out / "bootstrap")
        fact("revoked-token", "at once", await single(conn, name, 200, "scratch"), "peer_full")
        for host in run.hosts:
            await bounce([host])
            await status_with(host, "mail_host", "serving")
        await bounce([end])
        await conn.call("lookup", address=address[name])
        fact("revoked-token", "after all have restarted", await single(conn, name, 200, "scratch"), "peer_full")
        fact("revoked-token", "its mail is read and acknowledged", await take_mail(end, name, 3), ["ok"] * 3)
        other = await issue_token("ben")
        fact("revoked-token", "another name opens it", await take_mail(end, name, 0, hosts=other), [])
        await conn.call("lookup", address=address[name])  # Another token restarts the destination.
        fact("revoked-token", "and it takes mail", await single(conn, name, 200, "scratch"), "delivered")
        fact("revoked-token", "which is shown", await take_mail(end, name, 1), ["ok"])


@nemesis
async def move_twice() -> None:
    """A mailbox's file moves to the hosts, and then a backup of that file does."""
    end, name = run.ends[-1], "vault-moved"
    backup: dict[Any, bytes] = {}

    def files() -> list[Any]:
        return list((end.dir / "mail").glob(name + "*"))

    def restore(_: Router) -> None:
        for file in files():
            file.unlink()
        for file, content in backup.items():
            file.write_bytes(content)

    await make_mailbox(end, name, one_copy=True)
    async with Conn(run.prober, "scratch") as conn:
        await conn.begin(publish=False)
        fact("moved-mail", "held", [await single(conn, name, 200, "scratch") for _ in range(5)], ["delivered"] * 5)
    await bounce([end], 0, lambda _: backup.update({file: file.read_bytes() for file in files()}))
    fact("moved-mail", "the first move", await take_mail(end, name, 5, **run.place), ["ok"] * 5)
    await bounce([end], 0, restore)
    fact("moved-mail", "the backup's move", await take_mail(end, name, 0, **run.place), [])


@nemesis
async def site_stops() -> None:
    """SOCKS may say yes before the site has, so a refusal must not look like an empty answer."""
    visitor, host = run.ends[:2]

    def greet(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(b"hello")
        writer.close()

    async def call(site: str) -> object:
        try:
            reader, writer, result = await socks(visitor, site.encode())
            with contextlib.closing(writer):
                return result or (await within(2 * OUTCOME_S, reader.read(), b"silence")).decode()
        except ConnectionResetError:
            return "reset"

    service = await asyncio.start_server(greet, "127.0.0.1", SITE_PORT + 1)
    async with Conn(host, "brief") as conn:
        site = (await conn.call("serve", name="brief", target=f"127.0.0.1:{SITE_PORT + 1}"))["address"]
        fact("early-socks-reply", "while it runs", [await call(site) for _ in range(3)], ["hello"] * 3)
        service.close()
        fact("early-socks-reply", "the first refusal", await call(site), "reset", 5)
        fact("early-socks-reply", "the second", await call(site), 5)
        with contextlib.closing(await asyncio.start_server(greet, "127.0.0.1", SITE_PORT + 1)):
            fact("early-socks-reply", "when it is back", await call(site), "hello")
