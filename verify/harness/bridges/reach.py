"""What must work from a network that lets only TCP 443 out. Each check returns what it saw, or raises."""

import json
import re
import time

from bridges.machines import Client, Machine
from bridges.network import Network, dead
from common.settings import args

TIP_SECONDS, TOLD_SECONDS = 8, 15


def require(holds: object, claim: str) -> None:
    if not holds:
        raise AssertionError(claim)


def send_tip(network: Network, client: Client, options: list[str]) -> tuple[float, str]:
    """Returns the seconds until it was confirmed, and the phrase."""
    began = time.monotonic()
    sent = client.run(
        args.hollowmere, "tip", "send", network.testnet / "invitation", "--message", "A tip", "--json", *options
    )
    seconds, result = time.monotonic() - began, json.loads(sent.stdout)
    require(result["copies"] >= 2, "two hosts have the tip")
    require(client.udp_sent() == 0, "no UDP packet leaves")
    return seconds, result["phrase"]


def conversation(network: Network) -> str:
    with Client(network.internet) as source, Client(network.internet) as office:
        times, phrases = zip(*(send_tip(network, source, network.through(source)) for _ in range(3)))

        def desk(*words: str) -> str:
            folder = ["--data", str(network.testnet / "desk"), "--json"]
            return office.run(args.hollowmere, "desk", *words, *folder, HOLLOWMERE_PASSPHRASE="testnet").stdout

        # Only the first command names the bridges. The desk must remember them.
        for line in desk("list", *network.through(office)).splitlines():
            desk("reply", json.loads(line)["thread"], "--message", "A reply")
        invitation, options = network.testnet / "invitation", network.through(source)
        replies = source.run(args.hollowmere, "tip", "replies", invitation, *options, HOLLOWMERE_PHRASE=phrases[0])
        require("A reply" in replies.stdout, "the reply is read")
        require(source.udp_sent() == office.udp_sent() == 0, "no UDP packet leaves")
        seen = "tips confirmed in " + ", ".join(f"{seconds:.1f}" for seconds in times) + " s"
        require(max(times) <= TIP_SECONDS, f"a tip is confirmed within {TIP_SECONDS} s, but: {seen}")
        return seen


def site(network: Network) -> str:
    with Client(network.internet) as host, Client(network.internet) as visitor:
        (host.folder / "page").write_text(page := "A page\n" * 30_000)
        host.start("web", "python3", "-c", WEB_SERVER, host.folder)
        host.start("router", args.hollowmere, "router", "--data", host.folder / "data", *network.through(host))
        browsing = ["--client", "--socks", "9050", "--data", str(visitor.folder / "data")]
        visitor.start("router", args.hollowmere, "router", *browsing, *network.through(visitor))
        host.await_line("router", "Joined the network")
        host.start("serve", args.hollowmere, "serve", "news", "127.0.0.1:8080", "--data", host.folder / "data")
        address = re.findall(r"\w{50,}[\w.]*\w", host.await_line("serve", ".hollow"))[0]
        visitor.await_line("router", "Joined the network")
        got = visitor.run("curl", "-sS", "--fail", "--socks5-hostname", "127.0.0.1:9050", f"http://{address}/page")
        require(got.stdout == page, "the page arrives whole")
        require(host.udp_sent() == visitor.udp_sent() == 0, "no UDP packet leaves")
        return f"{len(page)} bytes, with both ends behind bridges"


# Python's own HTTPServer looks up its name, which would send UDP.
WEB_SERVER = """import http.server, os, socketserver, sys
os.chdir(sys.argv[1])
socketserver.TCPServer(("127.0.0.1", 8080), http.server.SimpleHTTPRequestHandler).serve_forever()"""


def proxies(network: Network) -> str:
    """Each proxy is outside the firewall, on port 443, and looks the site's name up itself."""
    proxy, bridge = Machine(network.internet.folder / "proxies"), network.bridges[0]
    (proxy.folder / "hosts").write_text(f"127.0.0.1 localhost\n{bridge.ip} {bridge.name}\n")
    (proxy.folder / "tinyproxy.conf").write_text("Listen 10.51.0.1\nPort 443\nConnectPort 443\nBasicAuth ada secret\n")
    proxy.shell("ip addr replace 10.51.0.1 dev lo; ip addr replace 10.51.0.2 dev lo")
    proxy.prefix = ["unshare", "-m", "sh", "-c", f'mount --bind {proxy.folder}/hosts /etc/hosts && exec "$@"', "sh"]
    proxy.start("tinyproxy", "tinyproxy", "-d", "-c", proxy.folder / "tinyproxy.conf")
    proxy.start("microsocks", "microsocks", "-i", "10.51.0.2", "-p", 443, "-u", "ada", "-P", "secret")
    seen = []
    try:
        for scheme, address in ("http", "10.51.0.1"), ("socks5", "10.51.0.2"):
            with Client(network.internet) as source:
                options = network.through(source, bridge.card, f"proxy {scheme}://ada:secret@{address}:443")
                seen.append(f"{scheme} {send_tip(network, source, options)[0]:.1f} s")
    finally:
        proxy.stop()
    return ", ".join(seen)


def obfs4(network: Network) -> str:
    server, bridge = Machine(network.internet.folder / "obfs4"), network.bridges[0]
    server.shell("ip addr replace 10.52.0.1 dev lo")
    server.start(
        "obfs4",
        "obfs4proxy",
        TOR_PT_MANAGED_TRANSPORT_VER="1",
        TOR_PT_STATE_LOCATION=str(server.folder),
        TOR_PT_SERVER_TRANSPORTS="obfs4",
        TOR_PT_SERVER_BINDADDR="obfs4-10.52.0.1:443",
        TOR_PT_ORPORT=f"127.0.0.1:{bridge.port}",
    )
    try:
        arguments = server.await_line("obfs4", "ARGS:").split("ARGS:")[1].replace(",", ";")
        card = bridge.command("card", "http://10.52.0.1:443", "--transport", arguments)
        with Client(network.internet) as source:
            source.start(
                "obfs4",
                "obfs4proxy",
                TOR_PT_MANAGED_TRANSPORT_VER="1",
                TOR_PT_STATE_LOCATION=str(source.folder),
                TOR_PT_CLIENT_TRANSPORTS="obfs4",
            )
            socks = source.await_line("obfs4", "CMETHOD obfs4").split()[-1]
            return f"{send_tip(network, source, network.through(source, card, f'proxy socks5://{socks}'))[0]:.1f} s"
    finally:
        server.stop()


def first_bridge_dead(network: Network) -> str:
    with dead(network.bridges[0]):
        with Client(network.internet) as source:
            return f"{send_tip(network, source, network.through(source))[0]:.1f} s"


def ipv6_only(network: Network) -> str:
    with Client(network.internet, blocked=False, ipv4=False) as source:
        seconds, _ = send_tip(network, source, network.through(source))
        told = refusal(network, source)
        require("only IPv6" in told and "--bridge" in told, f"without a bridge it is told why, but: {told}")
        return f"{seconds:.1f} s"


def no_bridge(network: Network) -> str:
    with Client(network.internet) as source:
        began = time.monotonic()
        source.start(
            "router", args.hollowmere, "router", "--client", "--data", source.folder / "data", *network.joining
        )
        told, seconds = refusal(network, source), time.monotonic() - began
        for text in told, source.log("router").read_text():
            require("UDP" in text and "blocked" in text and "--bridge" in text, f"it says what to do, but: {text}")
        require(source.udp_sent() > 0, "this check can see UDP")
        require(seconds <= TOLD_SECONDS, f"it says so within {TOLD_SECONDS} s, and not {seconds:.1f}")
        return f"told after {seconds:.1f} s"


def refusal(network: Network, source: Client) -> str:
    invitation = network.testnet / "invitation"
    result = source.run(args.hollowmere, "tip", "send", invitation, "--message", "A tip", *network.joining, check=False)
    require(result.returncode, "the tip fails")
    return result.stderr


def prober(network: Network) -> str:
    """Even with the path, which an inspector of TLS learns, and whether or not the bridge is running."""
    bridge = network.bridges[1]
    upgrade = [
        "Upgrade: websocket",
        "Connection: Upgrade",
        "Sec-WebSocket-Version: 13",
        f"Sec-WebSocket-Key: {'A' * 22}==",
    ]
    headers = [word for header in upgrade for word in ("-H", header)]
    probes = [
        list[str](),
        headers,
        [*headers, "-H", f"Sec-WebSocket-Protocol: {'a' * 130}"],
        ["-I"],
        ["-0"],
        ["-d", "x"],
        ["-X", "DELETE"],
    ]

    def answer(path: str, options: list[str]) -> str:
        got = network.internet.run("curl", "-sSik", *options, f"https://{bridge.ip}{path}").stdout
        return re.sub(r"(?m)^Date: .*", "", got)

    def compare() -> None:
        for options in probes:
            there, elsewhere = answer(bridge.path, options), answer("/" + "b" * 24, options)
            require(there == elsewhere, f"{options} gets the site's own answer, but:\n{there}\n{elsewhere}")

    require(bridge.path not in (bridge.folder / "access.log").read_text(), "nginx has logged no user of the bridge")
    compare()
    with dead(bridge):
        compare()
    return f"{2 * len(probes)} answers are the site's own"
