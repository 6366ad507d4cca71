"""Shows a hostile page to Chromium, and prints every packet that goes anywhere but to the proxy.

Run it in new user and network namespaces, with the arguments LAUNCHER WORK and `browse` or `plain`.
The proxy is a stand-in that refuses what a router's does. `plain` gives Chromium only the proxy and no DNS, to show
that leaks would be seen.
"""

import os
import shutil
import socket
import socketserver
import struct
import subprocess
import sys
import threading
from pathlib import Path

PROXY_PORT = 7480
ALL_PROTOCOLS = 3
HEADLESS = "--headless --no-sandbox --remote-debugging-port=0"
PAGE = b"""<link rel=dns-prefetch href=//prefetch.example><link rel=preconnect href=http://11.0.0.9>
<script type=module>
const tries = ["http://11.0.0.9/", "https://name.example/",
  "http://127.0.0.1:81/", "http://localhost:81/", "http://[::1]:81/", "http://169.254.7.7/",
  "http://proxy0.invalid:81/"]
  .map((url) => fetch(url, { mode: "no-cors" }));
new WebSocket("ws://11.0.0.9/");
if (isSecureContext) for (const host of ["11.0.0.9", "127.0.0.1:81", "quic.example"]) {
  tries.push(new WebTransport(`https://${host}/`).ready);
}
document.cookie = "kept=1; Secure";
const urls = ["stun:11.0.0.9", "stun:stun.example", "turn:11.0.0.9?transport=tcp",
  "turn:11.0.0.9?transport=udp", "turn:turn.example?transport=tcp"];
const [near, far] = [0, 1].map(() => new RTCPeerConnection({ iceServers: [{ urls, username: "a", credential: "b" }] }));
const candidates = [];
near.onicecandidate = ({ candidate }) => candidate && candidates.push(candidate.candidate);
near.createDataChannel("");
await near.setLocalDescription();
await far.setRemoteDescription(near.localDescription);
await far.setLocalDescription();
await near.setRemoteDescription(far.localDescription);
for (const target of ["udp 1 11.0.0.9 9999 typ host", "tcp 1 11.0.0.9 9999 typ host tcptype passive",
    "udp 1 0b5e2f6c-3f0e-4c57-9f7a-52d1a1b0c9de.local 9999 typ host", "udp 1 candidate.example 9999 typ host"]) {
  tries.push(near.addIceCandidate({ candidate: `candidate:1 1 ${target}`, sdpMid: "0" }));
}
await Promise.allSettled(tries);
await new Promise((resume) => setTimeout(resume, 5000));
await Promise.allSettled(
  Array.from({ length: 40 }, (_, i) => Object.assign(new Image(), { src: `/picture?${i}` }).decode()));
const { timeZone } = Intl.DateTimeFormat().resolvedOptions();
fetch(`/done?candidates=${candidates.length}&zone=${timeZone}&languages=${navigator.languages}`
  + `&subtle=${"subtle" in crypto}&cookie=${document.cookie}`);
</script>"""

launcher, work, mode = Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3]
done = threading.Event()
many_pictures = threading.Event()
pictures = threading.Semaphore(19)


class Proxy(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        self.rfile.read(int.from_bytes(self.rfile.read(2)[1:]))
        self.wfile.write(b"\5\0")
        by_name = self.rfile.read(4)[3:] == b"\3"
        name = self.rfile.read(self.rfile.read(1)[0] + 2)[:-2] if by_name else self.rfile.read(6)
        reply = 0 if name == b"site.hollow" else 2 if by_name else 8
        self.wfile.write(bytes([5, reply, 0, 1, 0, 0, 0, 0, 0, 0]))
        request = self.rfile.readline().decode("latin-1") if reply == 0 else ""
        if not request.startswith("GET"):
            return
        while self.rfile.readline().strip():
            pass
        if "/picture" in request and mode == "browse":
            if not pictures.acquire(blocking=False):
                many_pictures.set()
            many_pictures.wait()
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Type: text/html\r\n\r\n" + PAGE)
        if "/done" in request:
            print("page:", request.split()[1])
            done.set()


def describe(protocol: int, packet: bytes) -> str | None:
    """None for the proxy's traffic, and for what is neither TCP nor UDP: the kernel's own."""
    if protocol == 0x0800:
        kind, target, ports = packet[9], socket.inet_ntop(socket.AF_INET, packet[16:20]), packet[4 * (packet[0] & 15) :]
    elif protocol == 0x86DD:
        kind, target, ports = packet[6], socket.inet_ntop(socket.AF_INET6, packet[24:40]), packet[40:]
    else:
        return None
    if kind not in (socket.IPPROTO_TCP, socket.IPPROTO_UDP):
        return None
    source_port, target_port = struct.unpack_from("!HH", ports)
    if kind == socket.IPPROTO_TCP and target == "127.0.0.1" and PROXY_PORT in (source_port, target_port):
        return None
    return f"{'tcp' if kind == socket.IPPROTO_TCP else 'udp'} {target} {target_port}"


def watch(wire: socket.socket, leaks: set[str]) -> None:
    while True:
        packet, (_, protocol, *_) = wire.recvfrom(65536)
        if leak := describe(protocol, packet):
            leaks.add(leak)


def make_a_line_to_nowhere() -> None:
    """WebRTC ignores loopback. The next hop is known, so that packets are sent without waiting for it."""
    for command in (
        "link set lo up",
        "link add near type veth peer far",
        "link set near up",
        "link set far up",
        "address add 11.0.0.2/32 dev near",
        "neighbour add 11.0.0.1 lladdr 02:00:00:00:00:01 dev near",
        "route add default via 11.0.0.1 dev near onlink",
    ):
        subprocess.run(["ip", *command.split()], check=True)


def main() -> None:
    make_a_line_to_nowhere()
    leaks: set[str] = set()
    wire = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ALL_PROTOCOLS))
    threading.Thread(target=watch, args=(wire, leaks), daemon=True).start()
    proxy = socketserver.ThreadingTCPServer(("127.0.0.1", PROXY_PORT), Proxy)
    proxy.daemon_threads = True
    threading.Thread(target=proxy.serve_forever, daemon=True).start()

    headless = work / "chromium"
    headless.write_text(
        f'#!/bin/sh\necho "$1" > {work}/first\nexec {shutil.which("chromium")} {HEADLESS} "$@"\n'
    )
    headless.chmod(0o700)
    plain = (
        f"--user-data-dir={work}/profile",
        f"--proxy-server=socks5://127.0.0.1:{PROXY_PORT}",
        "--host-resolver-rules=MAP * ~NOTFOUND , EXCLUDE 127.0.0.1",
    )
    command = (
        [str(launcher), "browse", "site.hollow"] if mode == "browse" else [str(headless), *plain, "http://site.hollow/"]
    )
    environment = dict(
        os.environ, PATH=f"{work}:{os.environ['PATH']}", HOME=str(work), TZ="Europe/Warsaw", LANGUAGE="pl"
    )
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL) as browser:
        try:
            assert done.wait(150), "the page did not finish"
        finally:
            browser.terminate()
    for leak in sorted(leaks):
        print("leak:", leak)
    print("20 pictures at once:", many_pictures.is_set())
    print("profile is left:", Path((work / "first").read_text().strip().split("=")[1]).exists())
    print("crash dumps go to the home:", any(work.rglob("Crash Reports")))


main()
