"""Uses a router's local ports.

The arguments are `greet HOST SOCKS_PORT SAM_PORT`, `metrics HOST CONSOLE_PORT SAM_PORT`,
or as root `datagrams HOST UID SAM_PORT`.
"""

import os
import socket
import sys
import time

part, host, number, sam = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])


def greet() -> None:
    """It shuts its output at once, as `nc` does."""
    for port, greeting in (number, b"\5\1\0"), (sam, b"HELLO VERSION\n"):
        with socket.create_connection((host, port)) as connection:
            connection.sendall(greeting)
            connection.shutdown(socket.SHUT_WR)
            answer = connection.makefile("rb").read()
            print(answer.decode() if port == sam else f"socks {answer.hex()}")


def metrics() -> None:
    with socket.create_connection((host, number)) as connection:
        connection.sendall(b"GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n")
        print(connection.makefile().read())


def session(name: str, inbox: socket.socket) -> tuple[socket.socket, str]:
    control = socket.create_connection((host, sam))
    create = f"SESSION CREATE STYLE=RAW ID={name} DESTINATION=TRANSIENT PORT={inbox.getsockname()[1]}"
    control.sendall(f"HELLO VERSION\n{create}\nNAMING LOOKUP NAME=ME\n".encode())
    replies = control.makefile()
    return control, [replies.readline() for _ in range(3)][-1].split("VALUE=")[1].strip()


def udp_socket_of(user: int) -> socket.socket:
    os.seteuid(user)
    made = socket.socket(type=socket.SOCK_DGRAM)
    os.seteuid(0)
    return made


def datagrams() -> None:
    inbox, long_id = udp_socket_of(0), os.urandom(8).hex()
    inbox.bind((host, 0))
    sessions = [session(name, inbox) for name in ("short", long_id, "receiver")]

    def send(sender: socket.socket, name: str, text: str) -> None:
        sender.sendto(f"3.0 {name} {sessions[-1][1]}\n{text}".encode(), (host, sam - 1))

    stranger, owner = udp_socket_of(number), udp_socket_of(0)
    send(stranger, "short", "from a stranger")
    send(stranger, long_id, "from a stranger who knows a long ID")
    time.sleep(1)
    with udp_socket_of(number) as hurried:
        send(hurried, "short", "from a stranger's closed socket")
    with udp_socket_of(0) as hurried:
        send(hurried, long_id, "from a closed socket with a long ID")
    received = {inbox.recv(100).decode()}
    inbox.settimeout(1)
    while "from the owner" not in received:
        send(owner, "short", "from the owner")
        try:
            received.add(inbox.recv(100).decode())
        except TimeoutError:
            continue
    print("\n".join(received))


{"greet": greet, "metrics": metrics, "datagrams": datagrams}[part]()
