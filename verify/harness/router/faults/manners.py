"""Single requests, and the answers that the documents give for them."""

import asyncio
import random
import subprocess
from asyncio import sleep
from typing import Any

from common.application import address, ask
from common.connection import b64, code
from common.history import Entry, fact, history
from common.settings import args
from common.tasks import within
from router.messages import single
from router.nemeses import nemesis
from router.state import Conn, run, sam_keys
from router.visits import sam, socks


@nemesis
async def manners() -> None:
    """What the documents say of single requests, on routers that no fault touches."""
    a, b = run.ends[:2]
    to, strays = address[f"plain{b.n}"], list[Entry]()
    async with Conn(a, "manners", strays.append) as conn:
        await conn.begin(publish=False)
        fact("bad-request", "first send", await conn.send("m1", f"plain{b.n}", "m1/0", 5, "scratch"), "delivered")
        mistyped = ("a" if to[0] != "a" else "b") + to[1:]
        bad: tuple[tuple[str, str, dict[str, str], str], ...] = (
            ("large", "send", dict(stream="m1", data=b64(bytes(2**20 + 1))), "too_large"),
            ("long line", "send", dict(stream="m1", data="A" * 2**22), "too_large"),
            ("base64", "send", dict(stream="m1", data="*"), "bad_request"),
            ("mistyped", "send", dict(stream="m2", to=mistyped, data=""), "bad_address"),
            ("op", "dance", {}, "bad_request"),
            ("second open", "open", {}, "bad_request"),
            ("ack", "ack", dict(stream="m1", seq="x"), "bad_request"),
        )
        for what, op, fields, want in bad:
            fact("bad-request", what, code(await within(20, conn.call(op, **fields), {})), want)
        conn.transport.write(b"\xff{]\n" + b"[" * 100_000 + b"\n")
        fact(
            "bad-request",
            "the stream is as it was",
            await conn.send("m1", f"plain{b.n}", "m1/1", 2**20 - 20, "scratch"),
            "delivered",
        )
        fact("bad-request", "not JSON", [e.get("error") for e in strays if e["event"] == "stray"], ["bad_request"] * 2)
        fact("unpublished-reached", "send", await single(conn, f"src{b.n}", 5, "scratch"), "not_found", "timeout")
        for _ in range(3):
            async with Conn(b, "fresh") as new:
                fresh = await new.begin()
                fact("not-found-after-open", "lookup", code(await conn.call("lookup", address=fresh)), "ok")
    fact(
        "bad-request",
        "a new mailbox with no place",
        code(await ask(a, "open", name="nowhere", mailbox=True)),
        "bad_request",
    )
    fact("bad-request", "name with a path", code(await ask(a, "open", name="../x")), "bad_request")
    async with Conn(a, "vault-one") as conn:
        await conn.begin(name="vault-one", mailbox=True, one_copy=True)
        for op in "open", "delete_mailbox":
            fact("one-reader", op, code(await ask(a, op, name="vault-one", mailbox=True)), "in_use")
    await sleep(1)
    fact("one-reader", "not as a mailbox", code(await ask(a, "open", name="vault-one")), "in_use")
    fact("one-reader", "delete", code(await ask(a, "delete_mailbox", name="vault-one")), "ok")
    importing = a.cli("keys", "import", "plain", args.out / f"plain{b.n}.key")
    (result,) = await asyncio.gather(importing, return_exceptions=True)
    fact("address-changed", "import over a key fails", isinstance(result, RuntimeError), True)

    refused: tuple[tuple[str, tuple[Any, ...], int], ...] = (
        ("outside name", (b"example.org",), 2),
        ("IP address", (bytes([44, 1, 0, 1]), 81, 1, 1), 8),
        ("bind", (to.encode(), 81, 2), 7),
        ("mistyped", (mistyped.encode(),), 4),
        ("not online", (address[f"src{b.n}"].encode(),), 4),
        ("not a site", (to.encode(),), 5),
    )
    for what, how, error in refused:
        fact("socks-error", what, (await socks(a, *how))[2], error)
    create = "SESSION CREATE STYLE=STREAM ID=once DESTINATION=TRANSIENT"
    _, writer, said = await sam(a, create)
    fact("sam-session", "ID in use", (await sam(a, create))[2].get("RESULT"), "DUPLICATED_ID")
    fact(
        "sam-session",
        "not online",
        (await sam(a, f"STREAM CONNECT ID=once DESTINATION={address[f'src{b.n}']}"))[2].get("RESULT"),
        "CANT_REACH_PEER",
    )
    fact(
        "local-only",
        "SAM forwards outside",
        (await sam(a, "STREAM FORWARD ID=once HOST=44.1.0.1 PORT=80"))[2].get("RESULT"),
        "I2P_ERROR",
    )
    _, stream, said = await sam(a, f"STREAM CONNECT ID=once DESTINATION={sam_keys[b.n, 'STREAM']['PUB']}")
    stream.write(b"last-words 50000 0 0\n" + random.Random("last-words").randbytes(50_000))
    stream.write_eof()
    await sleep(0.05)
    writer.close()
    await sleep(0.5)
    fact("sam-session", "ID is free at once", (await sam(a, create))[2].get("RESULT"), "OK")
    await sleep(16)
    fact(
        "sam-session",
        "what was written arrives",
        [e["got"] for e in history if e["kind"] == "bytes" and e["name"] == "last-words"],
        [50_000],
    )
    fact("local-only", "socket mode", (a.dir / "api.sock").stat().st_mode & 0o077, 0)
    listening = subprocess.run(["ss", "-Hltn"], capture_output=True, text=True).stdout
    fact(
        "local-only",
        "TCP ports",
        [at for line in listening.splitlines() if not ("127.0.0.1" in (at := line.split()[3]) or "[::1]:" in at)],
        [],
    )
