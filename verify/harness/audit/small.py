"""The events of scenarios/small.json: half of a young network dies, and a second later one of the rest restarts."""

import asyncio
import json
import random
import socket
from asyncio import sleep
from collections.abc import Iterator
from typing import Any

from audit.apps import App, Router, any_ended, winding_down
from audit.traffic import new_label
from audit.world import World
from common.connection import Answer
from common.history import now, span
from common.network import Arrivals, add_distance, own_subnet
from common.settings import ROOT, args, draws
from common.tasks import spawn

MIN_FLOODFILLS = 4


class SmallWorld(World):
    """Every router has a subnet of its own, and hosts a plain destination and a mailbox."""

    def __init__(self, scenario: dict[str, Any], public: bool) -> None:
        self.scenario, self.public, self.subnet = scenario, public, 32 if public else 10
        super().__init__(scenario["routers"])

    def _make_routers(self, count: int) -> list[Router]:
        floodfills = max(MIN_FLOODFILLS, round(count * self.scenario["floodfill_share"]))
        routers = [Router("floodfill" if n < floodfills else "host", self.subnet, self.public) for n in range(count)]
        for router in routers:
            router.port = 7117 + router.n
        return routers

    def _prepare(self) -> None:
        """Adds the scenario's distances, jitter and loss."""
        network, draw = self.scenario["network"], draws("regions")
        shares = [region["share"] for region in network["regions"]]
        regions = {socket.inet_aton(router.ip): draw.choices(range(len(shares)), shares)[0] for router in self.routers}

        def fate(packet: bytes) -> Arrivals:
            # Only UDP is carried, so a dead router is silent, and does not say "port unreachable".
            ends = source, target = regions.get(packet[12:16]), regions.get(packet[16:20])
            if packet[9] == socket.IPPROTO_UDP and None not in ends and random.random() >= network["loss"]:
                yield (network["rtt_ms"][source][target] / 2 + random.uniform(0, network["jitter_ms"])) / 1000, packet

        own_subnet(self.subnet)
        add_distance(self.subnet, fate)

    def _make_apps(self, odd_apps: bool) -> Iterator[App]:
        return (App(router, name) for router in self.routers for name in ("plain", "box"))

    def _begin_load(self) -> None:
        spawn(self.traffic.look_up(per_second=0.5))

    def probers(self, restarted: Router) -> list[App]:
        return [app for app in self.apps if app.session and app.router is not restarted]

    async def converse(self) -> None:
        """An open load, as scenarios/FORMAT.md has it, except that all targets are equally popular."""
        traffic, draw = self.scenario["traffic"], draws("conversations")
        per_second = len(self.routers) * traffic["messages_per_router_minute"] / 60
        while not winding_down.is_set():
            sender = draw.choice(up := [app for app in self.apps if app.router.process])
            spawn(self._conversation(sender, draw.choice([app for app in up if app.router is not sender.router])))
            await sleep(draw.expovariate(per_second / traffic["messages_per_conversation"]))

    async def _conversation(self, sender: App, target: App) -> None:
        traffic, draw, session = self.scenario["traffic"], sender.random, sender.session
        stream, outcomes = new_label(), list[Answer]()
        while session and session.open and not winding_down.is_set():
            if stream in session.closed_streams or any_ended(outcomes, delivered=False):
                stream, outcomes = new_label(), []
            sizes = draw.choices(traffic["sizes"], [sizes["share"] for sizes in traffic["sizes"]])[0]
            key = f"{stream}/{len(outcomes)}" if target.mailbox else None
            outcomes.append(session.send(stream, target.dest, draw.randint(sizes["min"], sizes["max"]), "talk", key))
            if draw.random() < 1 / traffic["messages_per_conversation"]:
                break
            await sleep(draw.expovariate(1 / traffic["gap_s"]))
        if session and outcomes:
            await asyncio.gather(*outcomes)
            session.close_stream(stream)


async def play_small() -> None:
    scenario = json.loads((ROOT / "scenarios/small.json").read_text())
    kill, restart = scenario["events"]
    if args.quick:
        scenario.update(warmup_s=45, duration_s=100)
    world = SmallWorld(scenario, public=args.plan == "public")
    await world.start(scenario["network"]["lines"][0]["up_kbit"], largest=0)
    await sleep(world.began + scenario["warmup_s"] - now())
    began = now()
    spawn(world.converse())
    await sleep(kill["at_s"] - 30 * args.quick)
    order = world.random.sample(world.routers, len(world.routers))
    if args.seed % 2:
        order.sort(key=lambda router: router.role != "floodfill")
    half = int(len(order) * kill["share"])
    with span("half"):
        await asyncio.gather(*(router.stop() for router in order[:half]))
        await sleep(restart["at_s"] - kill["at_s"])
        await order[half].stop()
        await sleep(restart["back_after_s"])
        await order[half].come_back(restart["disk"])
        await world.traffic.probe(order[half])
    await sleep(began + scenario["duration_s"] - now())
    await world.wind_down()
    world.finish()
