"""A correct history, and a forgery against every rule."""

from typing import Any

from common.suite import Forgery, Line, Sample, line
from router.sample import call, done, event, fail, got, lapse, send


def whole(t: float, msg: str, to: str = "plain10", **fields: Any) -> list[Line]:
    return [
        send(t, msg, to, **fields),
        got(t + 0.1, msg, to),
        call("ack", t + 0.2, 2, 10, msg=msg),
        done(t + 0.3, msg, "held" if to == "box10" else "acknowledged"),
    ]


def refused(t: float) -> list[Line]:
    return [send(t, f"r{n}/0", ok=False, error="no_capacity") for n in range(2)]


def status(t: float, **fields: Any) -> Line:
    quiet = {"counters": {"cells_dropped_in_reservation": 0}, "clock": {"synchronised": True}}
    return call("status", t, ready=True, off_ms=0, destinations=[]) | quiet | fields


def lookup(t: float, version: int = 5, expires: int = 10**9) -> Line:
    return call("lookup", t, to="plain10", ms=t * 1000, version=version, leases=[{"expires_at": expires}])


def restart(*tags: str) -> list[Line]:
    return [line("restart", 100, router=10, tags=tags)]


def refusal_while_hosts_are_down(*hosts: int) -> list[Line]:
    return [
        line("hosts", 0, routers=[1, 2, 3]),
        *(lapse("down", 90, 150, host) for host in hosts),
        *restart(),
        *whole(105, "p/0"),
        send(110, "c/0", "box10"),
        fail(111, "c/0", "mailbox_unavailable"),
    ]


def visit(t: float, name: str = "v", result: int = 0, **fields: Any) -> list[Line]:
    read = {"name": name, "size": 5, "got": 5, "end": "eof", "since": t, "last": t, "stall": 0, "right": True}
    return [
        line("visit", t, name=name, way="socks", router=9, host=10, asked=t, result=result),
        line("bytes", t + 1, side="site", **read),
        line("bytes", t + fields.pop("after", 1), side="visitor", **{**read, **fields}),
    ]


CORRECT = [
    line("loaded", 0, routers=12, prober=8),
    call("open", 1, 2, 10, to="plain10", name="plain", address="P"),
    *whole(10, "a/0"),
    *whole(11, "a/1"),
    *whole(12, "b/0", "box10"),
    event("published", 13, 2, dest="plain10", version=5),
    lookup(50),
    status(51),
    *visit(52),
    line("healed", 300),
    *whole(350, "z/0"),
    lapse("calm", 345, 360, None),
    line("end", 400, away=[]),
]
FORGERIES: dict[str, Forgery] = {
    "R1 two-outcomes": [done(20, "a/0")],
    "R1 outcome-for-nothing": [done(20, "q/0")],
    "R2 no-outcome-in-time": [send(20, "c/0"), fail(85, "c/0")],
    "R3 duplicate": [got(20, "a/0")],
    "R4 order-or-gap": [send(20, "c/0"), send(21, "c/1"), got(22, "c/1")],
    "R5 wrong-bytes-or-ends": [send(20, "c/0"), got(21, "c/0", sum="other")],
    "R6 receipt-without-ack": [send(20, "c/0"), got(21, "c/0"), done(22, "c/0")],
    "R7 not-delivered-but-arrived": [send(20, "c/0"), got(21, "c/0"), fail(22, "c/0", outcome="not_delivered")],
    "R7 refused-but-arrived": [*refused(20), got(21, "r0/0")],
    "R8 handed-over-late": [send(20, "c/0"), fail(72, "c/0"), got(83, "c/0")],
    "R9 delivered-after-failure": [send(20, "c/0"), fail(21, "c/0"), *whole(22, "c/1")],
    "R9 passed-a-refused-message": [*refused(20), send(21, "r0/1")],
    "R10 event-after-closed": [event("closed", 10.25, stream="a")],
    "R10 close-never-ends": [call("close", 20, stream="a")],
    "R11 request-unanswered": [call("ack", 90, asked=20, ok=None)],
    "R12 event-before-reply": [done(19, "c/0"), send(20, "c/0")],
    "R13 healthy-messages-fail": refused(20),
    "R14 stream-stuck": [send(20, "c/0"), *whole(25, "d/0"), *whole(26, "e/0"), fail(72, "c/0")],
    "R15 undocumented-code": [call("ping", 20, ok=False, error="oops")],
    "R15 false-peer-restarted": [send(20, "c/0"), fail(21, "c/0", "peer_restarted")],
    "R15 false-in-use": [line("eof", 20, conn=2), call("open", 30, 3, 10, to="plain10", ok=False, error="in_use")],
    "R15 false-storage": [event("stopped", 20, error="storage")],
    "R17 address-changed": [call("open", 20, 3, 10, to="plain10", name="plain", address="Q")],
    "R16 open-fails-while-online": [
        *(x for n in range(5) for x in whole(30, f"c{n}/0")),
        call("open", 75, 3, 10, asked=20, to="plain10", ok=False, error="not_ready"),
    ],
    "R6 wrong-kind-of-receipt": [line("hosts", 0, routers=[1, 2, 3])],
    "R15 false-unavailable": [
        line("hosts", 0, routers=[1, 2, 3]),
        lapse("down", 15, 30, 1),
        send(20, "c/0", "box10"),
        fail(21, "c/0", "mailbox_unavailable"),
    ],
    "R20 stuck-application": [lapse("hog", 15, 30), *refused(20)],
    "R21 hung-up-on": [line("eof", 20, conn=7, router=10, by="router")],
    "R22 mail-lost": [send(20, "c/0", "box10"), done(21, "c/0")],
    "R23 mail-back-after-ack": [got(20, "b/0", "box10", conn=3, again=True)],
    "R24 repeat-unmarked": [got(12.15, "b/0", "box10", conn=3)],
    "R25 key-stored-twice": whole(20, "c/0", "box10", key="b/0"),
    "R30 old-disk-forgets": [send(20, "c/0", "box10"), done(21, "c/0"), lapse("amnesia", 30, 31)],
    "R8 late-after-stopped-clocks": [
        send(20, "c/0"),
        fail(72, "c/0"),
        got(83, "c/0"),
        lapse("stopped-clocks", 20, 82),
    ],
    "R72 stored-late-at-hosts": [
        line("hosts", 0, routers=[1, 2, 3]),
        *(lapse("slow-disk", 15, 95, host) for host in (1, 2, 3)),
        *(send(20, "c/0", "box10"), fail(72, "c/0"), got(96, "c/0", "box10")),
    ],
    "R32 expired-lease": [lookup(60, expires=59_000)],
    "R33 stale-version": [lookup(60, version=4)],
    "R34 version-fell": [event("published", 20, 2, dest="plain10", version=4)],
    "R35 dead-still-found": [lapse("down", 15, 55)],
    "R36 false-not-found": [call("lookup", 60, to="plain10", ok=False, error="not_found")],
    "R38 restart-kept-disk": restart(),
    "R40 restart-old-or-empty": restart("old"),
    "R41 restart-nat-or-dead-bootstrap": restart("nat"),
    "R39 restart-half-down": [*restart(), *(lapse("down", 99, 200, n) for n in range(6))],
    "R42 restart-overloaded": [*restart(), lapse("surge", 90, 200, None)],
    "R43 restart-moved-or-wrong-clock": restart("moved"),
    "R44 dropped-in-reservation": [status(60, counters={"cells_dropped_in_reservation": 1})],
    "R45 surge-fails-ordinary": [lapse("surge", 15, 30, None), *refused(20)],
    "R46 not-recovered": refused(355),
    "R47 crashed": [line("died", 20, router=1, code=1)],
    "R48 memory": [line("memory", 20, mib=301)],
    "R50 status-untrue": [status(60, off_ms=5000)],
    "R51 bytes-wrong-or-cut-short": visit(60, "u", got=4),
    "R52 visit-hangs": visit(60, "u", after=130),
    "R53 healthy-visit-broken": visit(60, "u", stall=70, end="reset"),
    "R54 socks-error": visit(90, "u", result=4),
    "R56 datagram-wrong": [line("datagram", 20, n="1")],
    "R47 internal-error": [line("inspected", 401, errors=["x"])],
    "R56 datagram-order": [
        *(line("datagram_sent", 20, n=n, to=1, router=2) for n in (1, 2)),
        *(line("datagram", 21, n=n, router=1) for n in "21"),
    ],
    "R57 relay-holds-destination": [line("inspected", 401, holds=True)],
    "R58 address-in-log": [line("inspected", 401, logged=True)],
    "R60 hostile-reads": [lapse("hostile", 15, 30, None), line("inspected", 401, holds=True)],
    "R60 hostile-forges-or-repeats": [lapse("hostile", 15, 30, None), got(20, "a/0")],
    "R60 hostile-silences": [lapse("hostile", 15, 30, None)],
    "R63 refused-and-not-reached": [*refusal_while_hosts_are_down(1, 2), *whole(195, "d/0", "box10")],
}
NEAR_MISSES: list[tuple[str, Forgery]] = [
    ("R38 restart-kept-disk", [*restart(), *whole(110, "c/0", "box10"), *whole(145.4, "d/0")]),
    ("R38 restart-kept-disk", refusal_while_hosts_are_down(1)),
]

ROUTER_SAMPLE = Sample({f"line {n}": each for n, each in enumerate(CORRECT)}, [*FORGERIES.items(), *NEAR_MISSES])
