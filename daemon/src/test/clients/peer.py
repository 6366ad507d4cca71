"""The program that ContractIT and LibrariesIT drive. peer.mjs and Peer.java do the same."""

import asyncio
import hashlib
import sys

import hollowmere

POSTED: list[asyncio.Future[hollowmere.Receipt]] = []


def content(size: int) -> bytes:
    return (b"abcdefg" * (size // 7 + 1))[:size]


def describe(data: bytes) -> str:
    return f"{len(data)} {hashlib.sha256(data).hexdigest()}"


def shout(message: hollowmere.Message) -> bytes:
    if len(message.data) == 13:
        raise ValueError("unlucky")
    return message.data.upper()


async def tell(receipt: asyncio.Future[hollowmere.Receipt]) -> None:
    try:
        print((await receipt).kind)
    except hollowmere.Failed as failed:
        print("failed", failed.outcome, failed.code)


async def obey(me: hollowmere.Destination, verb: str, *words: str) -> None:
    if verb == "send":
        for receipt in [me.send(words[0], content(int(size))) for size in words[1:]]:
            await tell(receipt)
    elif verb == "post":
        POSTED.extend(me.send(words[0], content(int(words[2]))) for _ in range(int(words[1])))
        print("posted")
    elif verb == "await":
        for receipt in POSTED:
            await tell(receipt)
    elif verb == "ask":
        print("answer", describe((await me.request(words[0], content(int(words[1])))).data))
    elif verb == "read":
        for _ in range(int(words[0])):
            message = await anext(me)
            await message.ack()
            print("message", message.seq, describe(message.data))
    elif verb == "serve":
        await me.on_request(shout)


async def main(data: str, name: str, keeping: str) -> None:
    async with await hollowmere.open(
        data,
        None if name == "-" else name,
        publish=False if keeping.startswith("drop:") else None,
        mailbox=keeping == "kept",
        hosts=None if keeping in ("live", "file", "kept") else keeping.removeprefix("drop:"),
        one_copy=keeping == "file",
    ) as me:
        print(me.drop or me.address)
        while line := await asyncio.to_thread(sys.stdin.readline):
            try:
                await obey(me, *line.split())
            except hollowmere.Failed as failed:
                print("failed", failed.outcome, failed.code)


try:
    asyncio.run(main(*sys.argv[1:]))
except hollowmere.HollowmereError as error:
    print("error", error.code)
