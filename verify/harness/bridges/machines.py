"""Machines as network namespaces. This process is the internet, and has no route out."""

import itertools
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from common.network import open_tun
from common.processes import tied

numbers = itertools.count(1)


def wait_for(what: str, condition: Callable[[], object], seconds: float = 60) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.05)


class Machine:
    """The namespace that this process is in."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.prefix = folder, list[str]()
        self.processes: list[subprocess.Popen[bytes]] = []
        folder.mkdir(exist_ok=True)

    def run(self, *words: object, check: bool = True, **environment: str) -> subprocess.CompletedProcess[str]:
        result = subprocess.run(
            [*self.prefix, *map(str, words)],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            errors="replace",
            timeout=300,
            env=os.environ | environment,
        )
        if check and result.returncode:
            raise RuntimeError(f"{' '.join(map(str, words[:3]))} failed: {result.stdout}{result.stderr}")
        return result

    def shell(self, script: str) -> str:
        return self.run("sh", "-ec", script).stdout

    def start(self, name: str, *words: object, **environment: str) -> subprocess.Popen[bytes]:
        with self.log(name).open("w") as log:
            command = tied(*self.prefix, *words)
            env = os.environ | environment
            self.processes.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log, env=env))
        return self.processes[-1]

    def log(self, name: str) -> Path:
        return self.folder / f"{name}.log"

    def await_line(self, name: str, text: str) -> str:
        wait_for(f"'{text}' in {self.log(name)}", lambda: text in self.log(name).read_text())
        return next(line for line in self.log(name).read_text().splitlines() if text in line)

    def stop(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()


class Client(Machine):
    """A machine behind a line. It counts every UDP packet that it sends anywhere. Its TCP is CUBIC, as on desktops."""

    def __init__(self, internet: Machine, blocked: bool = True, ipv4: bool = True) -> None:
        self.n = n = next(numbers)
        super().__init__(internet.folder / f"client{n}")
        self.prefix = ["ip", "netns", "exec", f"c{n}"]
        devices = [open_tun(f"wan{n}"), open_tun(f"c{n}")]
        internet.shell(
            f"""ip netns add c{n}; ip link set wan{n} netns c{n}; ip link set c{n} up
            sysctl -qw net.ipv4.conf.c{n}.route_localnet=1
            ip route add 10.100.{n}.2 dev c{n} congctl cubic
            ip -6 route add fd00:100:{n}::/64 dev c{n} congctl cubic"""
        )
        # A testnet's relays are on 127/8, so only 127.0.0.1 is this machine's own.
        self.shell(
            f"""ip link set lo up; ip addr del 127.0.0.1/8 dev lo; ip addr add 127.0.0.1/32 dev lo
            ip link set wan{n} up
            sysctl -qw net.ipv4.conf.wan{n}.route_localnet=1
            ip addr add fd00:100:{n}::2/64 dev wan{n} nodad; ip -6 route add default dev wan{n} congctl cubic
            nft add table inet watch; nft add counter inet watch udp_sent
            nft add chain inet watch out '{{ type filter hook output priority 0; }}'
            nft add rule inet watch out meta l4proto udp counter name udp_sent"""
        )
        if ipv4:
            self.shell(f"ip addr add 10.100.{n}.2 dev wan{n}; ip route add default dev wan{n} congctl cubic")
        if blocked:
            internet.shell(
                f"""nft add rule inet wall in iifname c{n} tcp dport 443 accept
                nft add rule inet wall in iifname c{n} drop"""
            )
        line = [sys.executable, str(Path(__file__).with_name("line.py")), *map(str, devices)]
        self.line = subprocess.Popen(line, stdin=subprocess.PIPE, pass_fds=devices)
        self.processes.append(self.line)
        for device in devices:
            os.close(device)
        self.set_line()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: Any) -> None:
        self.stop()

    def set_line(self, round_trip_ms: float = 80, loss: float = 0.005, kbit_up: float = 10_000) -> None:
        assert self.line.stdin
        self.line.stdin.write(f"{round_trip_ms} {loss} {kbit_up} 50000\n".encode())
        self.line.stdin.flush()

    def udp_sent(self) -> int:
        listing = json.loads(self.shell("nft -j list counter inet watch udp_sent"))
        return int(listing["nftables"][-1]["counter"]["packets"])
