"""The load of messages and lookups on the application socket."""

import asyncio
import collections
from asyncio import sleep

from common.application import address
from common.history import NEVER, Entry, ids, now
from common.settings import args, rng
from common.tasks import spawn, until
from router.state import SIZES, Conn, Router, run, true_ms

Acks = asyncio.Queue[tuple[float, Entry]]  # Each message with when to acknowledge it.


async def receiver(router: Router, name: str, dest: str) -> None:
    def receive(event: Entry) -> None:
        if event["event"] != "message":
            return
        acks.put_nowait((now() + rng.choice([0, 0, 0, 0.05, 0.5]), event))
        if (
            name == "plain"
            and event["msg"][0] == "c"
            and event["seq"] < 3
            and int(event["msg"][1:].split("/")[0]) % 3 == 0
        ):
            spawn(conn.send(event["stream"], None, "a" + event["msg"], rng.choice([0, 200, 1500]), "answer"))

    async def acknowledge(conn: Conn, acks: Acks) -> None:
        while True:
            due, event = await acks.get()
            if due > now():
                await sleep(due - now())
            while router.mood == "mute":
                await sleep(0.2)
            conn.ack(event)

    async def stall(conn: Conn) -> None:
        while await until(lambda: router.mood == "stall", NEVER):
            await conn.stop_reading(until(lambda: router.mood != "stall", NEVER))

    while True:
        acks = Acks()
        async with Conn(router, dest, receive) as conn:
            if await conn.begin(name=name, mailbox=name == "box", **(run.place if name == "box" else {})):
                address.setdefault(dest, conn.me)
                run.away.discard(dest)
                habits = spawn(acknowledge(conn, acks)), spawn(stall(conn))
                leave = now() + rng.uniform(5, 25)  # A mailbox's reader comes and goes.
                if name == "box":
                    router.wants_reader = False
                await until(lambda: not conn.open or name == "box" and run.loading and now() > leave, NEVER)
                for habit in habits:
                    habit.cancel()
                run.away.add(dest)
        await sleep(0.3)
        if name == "box" and conn.me:
            await until(lambda: router.wants_reader or not run.loading, rng.choice([0, 3, 8, 55]))


def _size() -> int:
    draw = rng.random()
    if draw < 0.002:
        return 1_048_000
    return int(2 ** rng.uniform(12, 20)) if draw < args.long else rng.choice(SIZES)


async def sender(router: Router, probing: bool) -> None:
    keys: dict[str, list[str]] = collections.defaultdict(list)

    async def message(conn: Conn, dest: str, label: str, i: int, size: int, kind: str, ended: list[int]) -> None:
        key = keys[dest].pop() if keys[dest] and kind == "chat" and rng.random() < 0.5 else f"k{next(ids)}"
        asked = now()
        outcome = await conn.send(label, dest, f"{label}/{i}", size, kind, key)
        delivered = outcome == "delivered"
        if probing and delivered:
            run.reached[dest] = max(asked, run.reached.get(dest, 0))
        if not delivered:
            ended.append(i)
        if kind == "chat" and (not delivered or rng.random() < 0.05):
            keys[dest].append(key)  # Settle it by its key, or just repeat it.

    async def stream(conn: Conn, dest: str, count: int, gap: float, kind: str) -> None:
        label, sent, ended = f"{kind[0]}{next(ids)}", [], list[int]()
        for i in range(count):
            size = min(args.largest, _size()) if kind == "chat" else 0
            sent.append(spawn(message(conn, dest, label, i, size, kind, ended)))
            if ended or not conn.open:
                break  # So one message follows a failure.
            await sleep(rng.uniform(0, gap))
            if not run.loading:
                break
        if kind != "chat" or rng.random() < 0.8:
            await asyncio.wait(sent)  # Or else `close` is pipelined behind them.
        await conn.call("close", {"stream": label}, stream=label)

    def other(*names: str) -> str:
        return f"{rng.choice(names)}{rng.choice([r for r in run.ends if r != router]).n}"

    async def worker(conn: Conn, idle: float) -> None:
        while conn.open and run.loading:
            talk = spawn(
                stream(conn, other("plain", "box"), rng.choice([1, 1, 3, 10, 30]), rng.choice([0, 0.1, 1]), "chat")
            )
            if not args.eager:
                await talk
            await sleep(rng.expovariate(1 / idle))

    async def steady(conn: Conn) -> None:
        while conn.open and run.loading:
            await stream(conn, other("plain"), 10 * args.steady, 2 / args.steady, "steady")
            await sleep(0.5)

    while True:
        async with Conn(router, f"src{router.n}") as conn:
            conn.on_event = conn.acknowledge
            if await conn.begin(name="src", publish=False):
                address.setdefault(conn.dest, conn.me)
                for idle in () if probing else (0.8,) if args.eager else (0.3, 1, 3, 6):
                    spawn(worker(conn, idle / args.load))
                for _ in range(0 if probing else 3):
                    spawn(stream(conn, other("plain", "box"), 9, 500, "chat"))  # Mostly idle.
                if args.steady and not probing:
                    spawn(steady(conn))
                while conn.open:
                    for dest in run.dests if run.probing else ():
                        waited_for = (
                            run.reached.get(dest, 0) < now() - 15 or dest in run.away and dest.startswith("plain")
                        )
                        if probing and (waited_for or rng.random() < 3 / len(run.dests)):
                            spawn(stream(conn, dest, 1, 0, "probe"))
                        if (
                            args.eager
                            and run.reached.get(dest) == 0
                            and router in run.ends[:3]
                            and router.n != int(dest.lstrip("plainbox"))
                        ):
                            spawn(stream(conn, dest, 1, 0, "probe"))
                        if rng.random() < (1.5 if probing else 0.3) / len(run.dests):
                            conn.look_up(dest, true_ms())
                    if not probing and run.probing and rng.random() < 0.1:
                        conn.call("ping", {"to": (dest := other("plain"))}, address=address[dest])
                    await sleep(1)
        await sleep(0.3)


async def single(conn: Conn, dest: str, size: int, kind: str = "surge") -> str | None:
    outcome = await conn.send(label := f"x{next(ids)}", dest, f"{label}/0", size, kind)
    conn.call("close", stream=label)
    return outcome
