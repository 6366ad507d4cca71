"""A testnet with a newsroom, and two bridges."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from bridges.machines import Machine, wait_for
from common.bridge import Bridge
from common.network import ip, nft
from common.processes import sh
from common.settings import args


class Network:
    def __init__(self, testnet: Path) -> None:
        self.internet, self.testnet = Machine(args.out), testnet
        self.joining = ["--testnet", "--bootstrap", str(testnet / "bootstrap")]
        sh("mount", "-t", "tmpfs", "tmpfs", "/run")
        nft("table inet wall { chain in { type filter hook prerouting priority 0; }; }")
        places = {n: [f"10.50.0.{n}", f"fd00:50::{n}"] for n in (1, 2)}
        ip(*(f"address add {each} dev lo" for addresses in places.values() for each in addresses))
        self.bridges = [Bridge(n, addresses, testnet=True) for n, addresses in places.items()]
        wait_for("the bridges", lambda: all(bridge.listens() for bridge in self.bridges))

    def through(self, client: Machine, *lines: str) -> list[str]:
        """The options of a client that has these lines in its bridge file, or else both bridges' cards."""
        file = client.folder / "bridges"
        file.write_text("\n".join(lines or [bridge.card for bridge in self.bridges]))
        return [*self.joining, "--bridge", str(file)]


@contextlib.contextmanager
def dead(bridge: Bridge) -> Iterator[None]:
    bridge.kill()
    try:
        yield
    finally:
        bridge.start()
        wait_for("the bridge", bridge.listens)
