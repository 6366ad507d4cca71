"""The load of byte streams and datagrams, through SOCKS and SAM."""

import asyncio
import contextlib
import random
import struct
from asyncio import sleep

from common.application import address
from common.history import digest, ids, note, now
from common.settings import args, rng
from common.tasks import spawn, tasks
from router.state import SAM_PORT, SITE_PORT, SOCKS_PORT, Router, run, sam_keys


async def pour(writer: asyncio.StreamWriter, name: str, size: int, gap: float) -> None:
    data = random.Random(name).randbytes(size)
    for at in range(0, size, 8000):
        writer.write(data[at : at + 8000])
        await writer.drain()
        await sleep(gap)
    if size or not name.startswith("w"):
        writer.write_eof()


async def drink(reader: asyncio.StreamReader, name: str, size: int, side: str, stall: float = 0) -> None:
    data, end, since, last = bytearray(), "eof", now(), now()
    try:
        await sleep(stall)
        while chunk := await reader.read(1 << 16):
            data += chunk
            last = now()
    except OSError:
        end = "reset"
    except asyncio.CancelledError:
        end = "open"
    note(
        "bytes",
        name=name,
        side=side,
        size=size,
        got=len(data),
        end=end,
        since=since,
        last=last,
        stall=stall,
        right=random.Random(name).randbytes(size).startswith(data),
    )


async def exchange(
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
    name: str,
    side: str,
    sends: int,
    gets: int,
    gap: float,
    stall: int = 0,
) -> None:
    """Both sides half-close. If the name begins with w, one writes and closes at once, and the other only reads."""
    run.visits += 1
    reading = [] if name.startswith("w") and not gets else [drink(reader, name, gets, side, stall)]
    try:
        await asyncio.gather(pour(writer, name, sends, gap), *reading, return_exceptions=True)
    finally:
        run.visits -= 1


async def site(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    tasks.update(filter(None, [asyncio.current_task()]))
    with contextlib.suppress(OSError, ValueError, asyncio.CancelledError), contextlib.closing(writer):
        name, up, down, gap = (await reader.readline()).decode().split()
        await exchange(reader, writer, name, "site", int(down), int(up), float(gap))


async def socks(
    router: Router, target: bytes, port: int = 81, command: int = 1, kind: int = 3
) -> tuple[asyncio.StreamReader, asyncio.StreamWriter, int]:  # A failure on port 80 is a page.
    reader, writer = await asyncio.open_connection("127.0.0.1", SOCKS_PORT + router.n)
    writer.write(b"\5\1\0")
    await reader.readexactly(2)
    writer.write(bytes([5, command, 0, kind]) + bytes([len(target)]) * (kind == 3) + target + struct.pack(">H", port))
    return reader, writer, (await reader.readexactly(10))[1]


async def sam(router: Router, command: str) -> tuple[asyncio.StreamReader, asyncio.StreamWriter, dict[str, str]]:
    reader, writer = await asyncio.open_connection("127.0.0.1", SAM_PORT + 2 * router.n)
    writer.write(f"HELLO VERSION MIN=3.0 MAX=3.1\n{command}\n".encode())
    await reader.readuntil()
    return (
        reader,
        writer,
        dict(word.split("=", 1) for word in (await reader.readuntil()).decode().split() if "=" in word),
    )


async def sam_session(router: Router, style: str) -> None:
    """Keeps a SAM session up: one takes streams for the site, and one exchanges numbered datagrams."""

    async def accept() -> None:
        with contextlib.suppress(OSError, EOFError):
            while (call := await sam(router, f"STREAM ACCEPT ID={style}"))[2].get("RESULT") == "OK":
                await call[0].readuntil()
                spawn(site(*call[:2]))

    async def send_datagrams(writer: asyncio.StreamWriter) -> None:
        while run.loading:
            await sleep(rng.expovariate(1))
            if key := sam_keys.get((to := rng.choice([r for r in run.ends[:3] if r != router]).n, style)):
                data = f"{(n := next(ids))}\n".encode() + rng.randbytes(
                    min(args.largest, rng.choice([0, 500, 500, 5000]))
                )
                note(
                    "datagram_sent",
                    n=n,
                    sum=digest(data),
                    router=router.n,
                    to=to,
                    by=digest(sam_keys[router.n, style]["PUB"].encode()),
                )
                writer.write(f"DATAGRAM SEND DESTINATION={key['PUB']} SIZE={len(data)}\n".encode() + data)

    while True:
        with contextlib.suppress(OSError, EOFError), contextlib.ExitStack() as stack:
            if (router.n, style) not in sam_keys:
                sam_keys[router.n, style] = (await sam(router, "DEST GENERATE"))[2]
            reader, writer, said = await sam(
                router, f"SESSION CREATE STYLE={style} ID={style} DESTINATION={sam_keys[router.n, style]['PRIV']}"
            )
            stack.callback(writer.close)
            if said.get("RESULT") != "OK":
                raise EOFError
            if style == "STREAM":
                if router.n % 2:
                    stack.callback(
                        (await sam(router, f"STREAM FORWARD ID={style} PORT={SITE_PORT} SILENT=true"))[1].close
                    )
                else:
                    stack.callback(spawn(accept()).cancel)
                router.sam = writer
                stack.callback(setattr, router, "sam", None)
            else:
                stack.callback(spawn(send_datagrams(writer)).cancel)
            while line := (await reader.readuntil()).decode():
                said = dict(word.split("=", 1) for word in line.split() if "=" in word)
                if not line.startswith("DATAGRAM RECEIVED"):
                    continue
                data = await reader.readexactly(int(said["SIZE"]))
                note(
                    "datagram",
                    n=data.split(b"\n")[0].decode(errors="replace")[:20],
                    sum=digest(data),
                    router=router.n,
                    by=digest(said["DESTINATION"].encode()),
                )
        await sleep(0.5)


async def visit(router: Router, up: int, down: int, gap: float, stall: int = 0) -> None:
    host = rng.choice([r for r in run.ends[:3] if r != router])
    way = rng.choice(["socks", "sam"] if router.sam and host.sam else ["socks"])
    name = f"{rng.choice('vw') if bool(up) != bool(down) else 'v'}{next(ids)}"
    asked = now()
    result: object
    with contextlib.suppress(OSError, EOFError):
        if way == "socks":
            reader, writer, result = await socks(router, address[f"site{host.n}"].encode())
        else:
            reader, writer, said = await sam(
                router, f"STREAM CONNECT ID=STREAM DESTINATION={sam_keys[host.n, 'STREAM']['PUB']}"
            )
            result = 0 if said.get("RESULT") == "OK" else said.get("RESULT")
        note("visit", name=name, way=way, router=router.n, host=host.n, asked=asked, result=result)
        with contextlib.closing(writer):
            if result:
                return
            writer.write(f"{name} {up} {down} {gap}\n".encode())
            await exchange(reader, writer, name, "visitor", up, down, gap, stall)


async def visitor(router: Router) -> None:
    while run.loading:
        up, down = (rng.choice([0, rng.randrange(min(args.longest_visit, 4 * args.largest))]) for _ in "ud")
        await visit(router, up, down, rng.choice([0, 0.25]))
        await sleep(rng.uniform(1, 4) / args.load)
