"""A token, a drop or the mail hosts run out of room. The ordinary load goes on, so R22 judges its mail too."""

import contextlib
from asyncio import sleep
from collections.abc import AsyncIterator

from common.application import address, ask
from common.disks import fill, free
from common.history import fact, ids, span
from common.settings import rng
from router.faults.operators import issue_token, make_mailbox, status_with, take_mail, take_named_mail
from router.faults.victims import bounce
from router.messages import single
from router.nemeses import nemesis
from router.state import MARK, Conn, run

RULE, LONG = "no-room-at-hosts", 100_000
NOTICE_S = 5  # For a host to see that its disk has changed.


@contextlib.asynccontextmanager
async def _writer_to(name: str, **place: object) -> AsyncIterator[Conn]:
    await make_mailbox(run.ends[-1], name, **place)
    async with Conn(run.prober, "scratch") as conn:
        await conn.begin(publish=False)
        yield conn


async def _expect(what: str, conn: Conn, name: str, *allowed: str) -> None:
    fact(RULE, f"{name}, {what}", await single(conn, name, LONG, "scratch"), *allowed)


async def _read(name: str, count: int) -> None:
    fact(RULE, f"{name} is read and acknowledged", await take_mail(run.ends[-1], name, count), ["ok"] * count)


async def _overfill(conn: Conn, name: str, room: int) -> None:
    """It must take what fits, to within one message, refuse the rest, and show just what it took.

    No sender can take back a message that one host had room for. It is `unknown`, and may be shown once.
    With those, the hosts hold at most a quarter more.
    """
    fits = room // LONG
    ends = {}
    for _ in range(fits + 3):
        msg = f"{(label := f'x{next(ids)}')}/0"
        data = f"{msg}\n".encode() + MARK + rng.randbytes(LONG)
        ends[msg] = await conn.post(label, name, data, f"k{next(ids)}", msg=msg, size=LONG, use="scratch")
        conn.call("close", stream=label)
    outcomes = [end.reason or end.error or end.event for end in ends.values()]
    allowed = (["delivered"] * n + ["peer_full"] * (len(outcomes) - n) for n in (fits - 1, fits, fits + 1))
    fact(RULE, f"{name} fills", outcomes, *allowed)
    read = await take_named_mail(run.ends[-1], name, outcomes.count("delivered"))
    in_doubt = {msg for msg, _ in read if msg in ends and ends[msg].outcome == "unknown"}
    expected = [(msg, "ok") for msg, end in ends.items() if end.event == "delivered" or msg in in_doubt]
    fact(RULE, f"{name} is read and acknowledged", read, expected)
    fact(RULE, f"{name} keeps to its room", len(read) <= max(fits + 1, room * 5 // 4 // LONG), True)
    await _expect("once it is read", conn, name, "delivered")


async def _restart_hosts() -> None:
    for host in run.hosts:
        await bounce([host])
        fact(RULE, "a restarted host", (await status_with(host, "mail_host", "serving")).get("mail_host"), "serving")


@nemesis
async def full_token() -> None:
    name = "vault-hosted-token"
    async with _writer_to(name, hosts=await issue_token("small", "--quota-mib", 1)) as conn:
        await _overfill(conn, name, 1 << 20)


@nemesis
async def full_drop() -> None:
    """Strangers have a quarter of the quota."""
    name = "vault-hosted-drop"
    async with _writer_to(name, hosts=await issue_token("drop", "--quota-mib", 2)) as conn:
        own, address[name] = address[name], (await ask(run.ends[-1], "open", name=name, mailbox=True))["drop"]
        await _overfill(conn, name, 1 << 19)
        address[name] = own


@nemesis
async def hosts_quota() -> None:
    name = "vault-hosted-quota"
    async with _writer_to(name, **run.place) as conn:
        for _ in range(count := 12):
            await _expect("before", conn, name, "delivered")
        with span("full"):
            for host in run.hosts:
                host.options += ["--mail-host-quota-mib", "1"]
            await _restart_hosts()
            await _expect("over the hosts' quota", conn, name, "peer_full")
            await _read(name, count)
            for host in run.hosts:
                del host.options[-2:]
            await _restart_hosts()
        await _expect("afterwards", conn, name, "delivered")


@nemesis
async def full_hosts() -> None:
    """Their disks first have less than the 12 MiB that they keep free, and then nothing, while one is killed."""
    name = "vault-hosted-disks"
    async with _writer_to(name, **run.place) as conn:
        await _expect("before", conn, name, "delivered")
        with span("full"):
            for leave in 4 << 20, 0:
                for host in run.hosts:
                    fill(host.dir, leave)
                await sleep(NOTICE_S)
                await _expect(f"with {leave} bytes left", conn, name, "peer_full")
            await bounce(run.hosts[:1])
            await sleep(15)
            await _expect("after a kill", conn, name, "peer_full", "mailbox_unavailable")
            for host in run.hosts:
                free(host.dir)
            await sleep(NOTICE_S)
            for host in run.hosts:
                state = (await status_with(host, "mail_host", "serving")).get("mail_host")
                fact(RULE, "a host that has room again", state, "serving")
        await _expect("afterwards", conn, name, "delivered")
        await _read(name, 2)
