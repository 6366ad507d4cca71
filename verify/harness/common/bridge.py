"""A bridge behind real nginx, with TLS, as the volunteer's guide sets it up."""

import subprocess
from pathlib import Path

from common.history import fact
from common.processes import launch, sh
from common.settings import args

NGINX = """daemon off; master_process off; user root; pid nginx.pid; events {{}}
http {{
    access_log access.log;
    client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
    server {{
        {listen}
        ssl_protocols TLSv1.2 TLSv1.3; ssl_certificate cert.pem; ssl_certificate_key key.pem;
        root www; error_page 404 /missing.html;
        {block}
    }}
}}
"""
CERTIFICATE = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out cert.pem"


class Bridge:
    """Its site's name is in no DNS, so a client that looked it up would fail."""

    def __init__(self, n: int, addresses: list[str], testnet: bool = False) -> None:
        self.name, self.ip, self.port = f"site{n}.test", addresses[0], 7490 + n
        self.folder: Path = args.out / f"bridge{n}"
        self.options = ["--testnet"] * testnet + ["--data", str(self.folder), "--listen", f"127.0.0.1:{self.port}"]
        self._sending = [] if testnet else ["--send-from", self.ip]
        self._log = args.out / f"logs/bridge{n}"
        (self.folder / "www").mkdir(parents=True)
        (self.folder / "www/index.html").write_text("An ordinary site\n")
        (self.folder / "www/missing.html").write_text("This site has no such page\n")
        subprocess.run([*CERTIFICATE.split(), "-subj", f"/CN={self.name}"], cwd=self.folder, capture_output=True)
        block = self.command("nginx")
        self.path = block.split()[2]
        listen = " ".join(f"listen {f'[{each}]' if ':' in each else each}:443 ssl;" for each in addresses)
        (self.folder / "nginx.conf").write_text(NGINX.format(listen=listen, block=block))
        self.card = self.command("card", f"https://{self.name}", *(w for a in addresses for w in ("--address", a)))
        launch(self._log, "nginx", "-p", self.folder, "-c", "nginx.conf", "-e", "stderr")
        self.start()

    def command(self, *words: str) -> str:
        return sh(args.hollowmere, "bridge", *words, *self.options)

    def start(self) -> None:
        self.process = launch(self._log, args.hollowmere, "bridge", *self._sending, *self.options)

    def listens(self) -> bool:
        return bool(sh("ss", "-Hltn", "src", self.options[-1]))

    def kill(self) -> None:
        fact("crashed", "a bridge's exit status", self.process.poll(), None)
        self.process.kill()
        self.process.wait()
