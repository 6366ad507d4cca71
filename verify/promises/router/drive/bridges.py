"""Ends behind bridges, and what can happen to a bridge. Each bridge is behind real nginx, with TLS."""

import asyncio
import signal
import subprocess
from asyncio import sleep

from drive.routers import Router
from drive.state import args, evil, fact, run, span, until

NGINX = """daemon off; master_process off; user root; pid nginx.pid; events {{}}
http {{
    access_log off;
    client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
    server {{ listen {ip}:443 ssl; ssl_certificate cert.pem; ssl_certificate_key key.pem; {block} }}
}}
"""


class Bridge:
    def __init__(self, n: int) -> None:
        self.ip, self.folder = f"44.{200 + n}.0.1", args.out / f"bridge{n}"
        self.options = ["--data", str(self.folder), "--listen", f"127.0.0.1:{7490 + n}"]
        self.folder.mkdir()
        certificate = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out cert.pem"
        subprocess.run(["openssl", *certificate.split(), "-subj", "/CN=x"], cwd=self.folder, capture_output=True)
        (self.folder / "nginx.conf").write_text(NGINX.format(ip=self.ip, block=self.ask("nginx")))
        self.card = self.ask("card", f"https://site{n}.test", "--address", self.ip)
        self.launch("nginx", "-p", str(self.folder), "-c", "nginx.conf", "-e", "stderr")
        self.start()

    def ask(self, *words: str) -> str:
        return subprocess.check_output(["./hollowmere", "bridge", *words, *self.options], text=True)

    def launch(self, *words: str) -> "subprocess.Popen[bytes]":
        with open(f"{self.folder}.log", "a") as log:
            return subprocess.Popen(["setpriv", "--pdeathsig=KILL", *words], stdout=log, stderr=log)

    def start(self) -> None:
        self.process = self.launch("./hollowmere", "bridge", "--send-from", self.ip, *self.options)

    def kill(self) -> None:
        fact("crashed", "a bridge's exit status", self.process.poll(), None)
        self.process.kill()
        self.process.wait()

    def users(self) -> int:
        """Each has a UDP port."""
        return len(subprocess.check_output(["ss", "-Huan", "src", self.ip]).splitlines())

    async def restart(self, gap: float) -> None:
        self.kill()
        await sleep(gap)
        self.start()
        listening = ["ss", "-Hltn", "src", self.options[-1]]
        await until(lambda: subprocess.check_output(listening), 30)


bridges: list[Bridge] = []


def put_behind_bridges(routers: list[Router]) -> None:
    """The routers that have applications get three bridges' cards."""
    bridges.extend(Bridge(n) for n in range(3))
    (args.out / "bridges").write_text("".join(bridge.card for bridge in bridges))
    for router in routers:
        router.options += ["--bridge", str(args.out / "bridges")]


def busiest() -> Bridge:
    return max(evil.sample(bridges, len(bridges)), key=Bridge.users)


async def kill_bridge() -> None:
    """Two others are left, so this is no excuse for anything."""
    await busiest().restart(evil.choice([0, 3, 10]))


async def pause_bridge() -> None:
    """Its site still takes connections, so its clients must notice the silence. No excuse either."""
    bridge = busiest()
    bridge.process.send_signal(signal.SIGSTOP)
    await sleep(evil.choice([4, 14]))
    bridge.process.send_signal(signal.SIGCONT)


async def kill_all_bridges() -> None:
    with span("cut", *run.ends):
        await asyncio.gather(*(bridge.restart(8) for bridge in bridges))


async def reset_connections() -> None:
    """Also no excuse. While every bridge is down there is nothing to reset, so it goes on until there is."""
    reset = b""
    for tries in range(1, 60):
        reset += subprocess.check_output(["ss", "-HtK", "state", "established", "sport", "=", ":443"])
        await sleep(evil.uniform(0.2, 2))
        if reset and tries >= 3:
            return
    raise RuntimeError("this kernel cannot reset connections")
