"""A testnet with a newsroom, and bridges behind real nginx, as the volunteer's guide sets them up."""

import pathlib
import subprocess

from machines import HOLLOWMERE, Machine

NGINX = """daemon off; master_process off; user root; pid nginx.pid; events {{}}
http {{
    access_log access.log;
    client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
    server {{
        listen {ipv4}:443 ssl; listen [{ipv6}]:443 ssl;
        ssl_protocols TLSv1.2 TLSv1.3; ssl_certificate cert.pem; ssl_certificate_key key.pem;
        root www; error_page 404 /missing.html;
        {block}
    }}
}}
"""


class Bridge(Machine):
    """A bridge and its site. The site's name is in no DNS, so a client that looked it up would fail."""

    def __init__(self, folder: pathlib.Path, n: int) -> None:
        super().__init__(folder)
        self.name, self.ipv4, self.ipv6, self.port = f"site{n}.test", f"10.50.0.{n}", f"fd00:50::{n}", 7490 + n
        self.options = ["--testnet", "--data", str(folder), "--listen", f"127.0.0.1:{self.port}"]
        (folder / "www").mkdir()
        (folder / "www/index.html").write_text("An ordinary site\n")
        (folder / "www/missing.html").write_text("This site has no such page\n")
        self.shell(
            f"""cd {folder}; ip addr add {self.ipv4} dev lo; ip addr add {self.ipv6} dev lo
            openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out cert.pem \\
                -subj /CN={self.name}"""
        )
        block = self.run(HOLLOWMERE, "bridge", "nginx", *self.options).stdout
        self.path = block.split()[2]
        (folder / "nginx.conf").write_text(NGINX.format(ipv4=self.ipv4, ipv6=self.ipv6, block=block))
        self.start("nginx", "nginx", "-p", folder, "-c", "nginx.conf", "-e", "stderr")
        self.card = self.make_card(f"https://{self.name}", "--address", self.ipv4, "--address", self.ipv6)
        self.process = self.launch()

    def make_card(self, *words: str) -> str:
        return self.run(HOLLOWMERE, "bridge", "card", *words, *self.options).stdout

    def launch(self) -> subprocess.Popen[bytes]:
        self.process = self.start("bridge", HOLLOWMERE, "bridge", *self.options)
        self.await_port(self.port)
        return self.process

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


class Network:
    def __init__(self, folder: pathlib.Path) -> None:
        self.internet, self.testnet = Machine(folder), folder / "testnet"
        self.internet.shell(
            """mount -t tmpfs tmpfs /run; ip link set lo up
            nft add table inet wall; nft add chain inet wall in '{ type filter hook prerouting priority 0; }'"""
        )
        self.bridges = [Bridge(folder / f"bridge{n}", n) for n in (1, 2)]
        self.internet.run(HOLLOWMERE, "testnet", "up", "--routers", 12, "--newsroom", "--dir", self.testnet)
        self.joining = ["--testnet", "--bootstrap", str(self.testnet / "bootstrap")]

    def through(self, client: Machine, *lines: str) -> list[str]:
        """The options of a client that has these lines in its bridge file, or else both bridges' cards."""
        file = client.folder / "bridges"
        file.write_text("\n".join(lines or [bridge.card for bridge in self.bridges]))
        return [*self.joining, "--bridge", str(file)]
