"""Waits and uploads through a bridge, beside the same over UDP and beside iperf3, on lines that are alike."""

import asyncio
import contextlib
import itertools
import json
import math
import os
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path

from bridges.machines import Client
from bridges.network import Network
from bridges.reach import require
from common.connection import Connection
from common.history import ids
from common.settings import args

P99_RATIO, UPLOAD_SHARE = 1.25, 0.7
UPLOAD_SECONDS = 30
PAIRS, CLOCK_ERROR_MS = 3, 500


class Talker(Connection):
    """It acknowledges whatever it is sent."""

    @classmethod
    async def at(cls, data: Path) -> "Talker":
        talker = cls(data)
        talker.on_event = talker.acknowledge
        await talker.connect()
        return talker

    async def send(self, stream: str, to: str, size: int) -> float:
        """The milliseconds until its receipt. A failure counts as for ever."""
        began = time.monotonic()
        delivered = (await self.transmit(stream, os.urandom(size), to=to)).event == "delivered"
        return (time.monotonic() - began) * 1000 if delivered else math.inf

    async def chat(self, to: str, seconds: float, rate: float = 10) -> list[float]:
        stream, sends, end = f"s{next(ids)}", [], time.monotonic() + seconds
        await self.send(stream, to, 1000)
        while time.monotonic() < end:
            sends.append(asyncio.create_task(self.send(stream, to, 1000)))
            await asyncio.sleep(random.expovariate(rate))
        return await asyncio.gather(*sends)

    async def upload_kbit(self, to: str) -> float:
        stream, began, size = f"s{next(ids)}", time.monotonic(), 1 << 16

        async def one_after_another() -> int:
            done = 0
            while time.monotonic() < began + UPLOAD_SECONDS and await self.send(stream, to, size) < math.inf:
                done += size
            return done

        total: int = sum(await asyncio.gather(*(one_after_another() for _ in range(8))))
        return total / 125 / (time.monotonic() - began)

    async def counter(self, name: str) -> int:
        return int((await self.ask("status"))["counters"][name])


Sender = tuple[Client, Talker, str]


@contextlib.asynccontextmanager
async def sender(network: Network, bridged: bool) -> AsyncIterator[Sender]:
    """A client that has tunnels and has warmed up, and an address that it can write to."""
    with Client(network.internet, blocked=bridged) as client:
        options = network.through(client) if bridged else network.joining
        client.start("router", args.hollowmere, "router", "--client", "--data", client.folder / "data", *options)
        await asyncio.to_thread(client.await_line, "router", "Joined the network")
        receiver = await Talker.at(network.testnet / str(5 + client.n % 4))
        to = (await receiver.ask("open"))["address"]
        application = await Talker.at(client.folder / "data")
        await application.ask("open", publish=False)
        await application.chat(to, 10)
        yield client, application, to
        receiver.abort()
        require(not bridged or client.udp_sent() == 0, "no UDP packet leaves")


def percentile(waits: list[float], rank: int) -> float:
    return sorted(waits)[len(waits) * rank // 100]


def describe(waits: list[float]) -> str:
    return f"p50 {percentile(waits, 50):.0f}, p99 {percentile(waits, 99):.0f} ms of {len(waits)}"


async def waits(network: Network) -> str:
    """Both kinds run at the same time, so that they share the machine's noise."""

    async def measure(bridged: bool) -> list[float]:
        async with sender(network, bridged) as (_, application, to):
            error = (await application.ask("status"))["clock"]["wall_clock_error_ms"]
            require(abs(error) <= CLOCK_ERROR_MS, f"connecting does not skew the clock, but it is {error} ms off")
            return await application.chat(to, args.seconds)

    each = await asyncio.gather(*map(measure, [False, True] * PAIRS))
    udp, bridged = (list(itertools.chain(*each[kind::2])) for kind in (0, 1))
    ratio = percentile(bridged, 99) / percentile(udp, 99)
    seen = f"UDP {describe(udp)}; bridged {describe(bridged)}; ratio {ratio:.2f}"
    require(math.inf not in udp + bridged, f"no message fails, but: {seen}")
    require(ratio <= P99_RATIO, f"the p99 is within {P99_RATIO} times UDP's, but: {seen}")
    return seen


async def upload(network: Network) -> str:
    network.internet.shell("ip addr replace 10.53.0.1 dev lo")
    network.internet.start("iperf3", "iperf3", "--server", "--one-off", "--bind", "10.53.0.1", "--port", 443)
    async with sender(network, bridged=True) as (client, application, to):
        iperf3 = f"iperf3 --client 10.53.0.1 --port 443 --time {UPLOAD_SECONDS} --congestion cubic --json"
        tcp = json.loads(await asyncio.to_thread(client.shell, iperf3))["end"]["sum_received"]["bits_per_second"] / 1000
        kbit, beside = await asyncio.gather(application.upload_kbit(to), application.chat(to, UPLOAD_SECONDS, 5))
    seen = f"{kbit:.0f} kbit/s, {kbit / tcp:.0%} of iperf3's {tcp:.0f}; messages beside it: {describe(beside)}"
    require(kbit >= UPLOAD_SHARE * tcp, f"an upload reaches {UPLOAD_SHARE:.0%} of iperf3's rate, but: {seen}")
    return seen


async def compare(network: Network, measure: Callable[[Client, Talker, str], Awaitable[str]]) -> str:
    async def one(bridged: bool) -> str:
        async with sender(network, bridged) as parts:
            return await measure(*parts)

    return "UDP {}; bridged {}".format(*await asyncio.gather(one(False), one(True)))


async def narrow(network: Network) -> str:
    """No target: an upload on a clean line of 1 Mbit/s, and the messages beside it."""

    async def measure(client: Client, application: Talker, to: str) -> str:
        client.set_line(loss=0, kbit_up=1000)
        kbit, beside = await asyncio.gather(application.upload_kbit(to), application.chat(to, UPLOAD_SECONDS, 5))
        return f"{kbit:.0f} kbit/s, {describe(beside)}"

    return await compare(network, measure)


async def outages(network: Network) -> str:
    """No target but that nothing fails: five times, the line is dead for 2.5 s."""

    async def measure(client: Client, application: Talker, to: str) -> str:
        before, chat = await application.counter("link_failures"), asyncio.create_task(application.chat(to, 50))
        for seconds, loss in [(3, 0.005), (2.5, 1), (4.5, 0.005)] * 5:
            client.set_line(loss=loss)
            await asyncio.sleep(seconds)
        require(math.inf not in await chat, "no message fails")
        return f"{describe(await chat)}, {await application.counter('link_failures') - before} links failed"

    return await compare(network, measure)
