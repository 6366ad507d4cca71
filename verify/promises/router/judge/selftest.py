"""A clean story, and a forgery against every rule."""

import pathlib
import re

from judge.rules import RULES
from judge.verdict import judge


def selftest():
    def e(kind, t, **fields):
        return {"kind": kind, "t": t, **fields}

    def call(op, t, conn=1, router=9, **fields):
        return e("call", t, **{"op": op, "asked": t, "conn": conn, "router": router, "ok": True, **fields})

    def event(name, t, conn=1, **fields):
        return e("event", t, **{"event": name, "conn": conn, "router": 9, "dest": "src9", **fields})

    def lapse(what, since, t, router=10):
        return e("span", t, what=what, router=router, since=since)

    def send(t, msg, to="plain10", **fields):
        return call(
            "send",
            t,
            **{
                "msg": msg,
                "stream": msg[:-2],
                "seq": int(msg[-1]),
                "to": to,
                "by": "A",
                "key": msg,
                "sum": msg,
                "size": 1,
                "use": "chat",
                **fields,
            },
        )

    def got(t, msg, to="plain10", **fields):
        return event(
            "message",
            t,
            **{
                "conn": 2,
                "router": 10,
                "dest": to,
                "msg": msg,
                "stream": msg[:-2],
                "seq": int(msg[-1]),
                "sum": msg,
                "from": "A",
                **fields,
            },
        )

    def done(t, msg, kind="acknowledged"):
        return event("delivered", t, stream=msg[:-2], seq=int(msg[-1]), **{"as": kind})

    def fail(t, msg, reason="timeout", outcome="unknown"):
        return event("failed", t, stream=msg[:-2], seq=int(msg[-1]), reason=reason, outcome=outcome)

    def whole(t, msg, to="plain10", **fields):
        return [
            send(t, msg, to, **fields),
            got(t + 0.1, msg, to),
            call("ack", t + 0.2, 2, 10, msg=msg),
            done(t + 0.3, msg, "held" if to == "box10" else "acknowledged"),
        ]

    def refused(t):
        return [send(t, f"r{n}/0", ok=False, error="no_capacity") for n in range(2)]

    def status(t, **fields):
        return call(
            "status",
            t,
            **{
                "ready": True,
                "counters": {"cells_dropped_in_reservation": 0},
                "clock": {"synchronised": True},
                "off_ms": 0,
                "destinations": [],
                **fields,
            },
        )

    def lookup(t, version=5, expires=10**9):
        return call("lookup", t, to="plain10", ms=t * 1000, version=version, leases=[{"expires_at": expires}])

    def restart(*tags):
        return [e("restart", 100, router=10, tags=tags)]

    def visit(t, name="v", result=0, **fields):
        read = {"name": name, "size": 5, "got": 5, "end": "eof", "since": t, "last": t, "stall": 0, "right": True}
        return [
            e("visit", t, name=name, way="socks", router=9, host=10, asked=t, result=result),
            e("bytes", t + 1, side="site", **read),
            e("bytes", t + fields.pop("after", 1), side="visitor", **{**read, **fields}),
        ]

    clean = [
        e("loaded", 0, routers=12, prober=8),
        call("open", 1, 2, 10, to="plain10", name="plain", address="P"),
        *whole(10, "a/0"),
        *whole(11, "a/1"),
        *whole(12, "b/0", "box10"),
        event("published", 13, 2, dest="plain10", version=5),
        lookup(50),
        status(51),
        *visit(52),
        e("healed", 300),
        *whole(350, "z/0"),
        lapse("calm", 345, 360, None),
        e("end", 400, away=[]),
    ]
    forgeries = {
        "two-outcomes": [done(20, "a/0")],
        "outcome-for-nothing": [done(20, "q/0")],
        "no-outcome-in-time": [send(20, "c/0"), fail(85, "c/0")],
        "duplicate": [got(20, "a/0")],
        "order-or-gap": [send(20, "c/0"), send(21, "c/1"), got(22, "c/1")],
        "wrong-bytes-or-ends": [send(20, "c/0"), got(21, "c/0", sum="other")],
        "receipt-without-ack": [send(20, "c/0"), got(21, "c/0"), done(22, "c/0")],
        "not-delivered-but-arrived": [send(20, "c/0"), got(21, "c/0"), fail(22, "c/0", outcome="not_delivered")],
        "refused-but-arrived": [*refused(20), got(21, "r0/0")],
        "handed-over-late": [send(20, "c/0"), fail(72, "c/0"), got(83, "c/0")],
        "delivered-after-failure": [send(20, "c/0"), fail(21, "c/0"), *whole(22, "c/1")],
        "passed-a-refused-message": [*refused(20), send(21, "r0/1")],
        "event-after-closed": [event("closed", 10.25, stream="a")],
        "close-never-ends": [call("close", 20, stream="a")],
        "request-unanswered": [call("ack", 90, asked=20, ok=None)],
        "event-before-reply": [done(19, "c/0"), send(20, "c/0")],
        "healthy-messages-fail": refused(20),
        "stream-stuck": [send(20, "c/0"), *whole(25, "d/0"), *whole(26, "e/0"), fail(72, "c/0")],
        "undocumented-code": [call("ping", 20, ok=False, error="oops")],
        "false-peer-restarted": [send(20, "c/0"), fail(21, "c/0", "peer_restarted")],
        "false-in-use": [e("eof", 20, conn=2), call("open", 30, 3, 10, to="plain10", ok=False, error="in_use")],
        "false-storage": [event("stopped", 20, error="storage")],
        "address-changed": [call("open", 20, 3, 10, to="plain10", name="plain", address="Q")],
        "open-fails-while-online": [
            *(x for n in range(5) for x in whole(30, f"c{n}/0")),
            call("open", 75, 3, 10, asked=20, to="plain10", ok=False, error="not_ready"),
        ],
        "wrong-kind-of-receipt": [e("hosts", 0, routers=[1, 2, 3])],
        "false-unavailable": [
            e("hosts", 0, routers=[1, 2, 3]),
            lapse("down", 15, 30, 1),
            send(20, "c/0", "box10"),
            fail(21, "c/0", "mailbox_unavailable"),
        ],
        "stuck-application": [lapse("hog", 15, 30), *refused(20)],
        "hung-up-on": [e("eof", 20, conn=7, router=10, by="router")],
        "mail-lost": [send(20, "c/0", "box10"), done(21, "c/0")],
        "mail-back-after-ack": [got(20, "b/0", "box10", conn=3, again=True)],
        "repeat-unmarked": [got(12.15, "b/0", "box10", conn=3)],
        "key-stored-twice": whole(20, "c/0", "box10", key="b/0"),
        "old-disk-forgets": [send(20, "c/0", "box10"), done(21, "c/0"), lapse("amnesia", 30, 31)],
        "late-after-stopped-clocks": [
            send(20, "c/0"),
            fail(72, "c/0"),
            got(83, "c/0"),
            lapse("stopped-clocks", 20, 82),
        ],
        "expired-lease": [lookup(60, expires=59_000)],
        "stale-version": [lookup(60, version=4)],
        "version-fell": [event("published", 20, 2, dest="plain10", version=4)],
        "dead-still-found": [lapse("down", 15, 55)],
        "false-not-found": [call("lookup", 60, to="plain10", ok=False, error="not_found")],
        "restart-kept-disk": restart(),
        "restart-old-or-empty": restart("old"),
        "restart-nat-or-dead-bootstrap": restart("nat"),
        "restart-half-down": [*restart(), *(lapse("down", 99, 200, n) for n in range(6))],
        "restart-overloaded": [*restart(), lapse("surge", 90, 200, None)],
        "restart-moved-or-wrong-clock": restart("moved"),
        "dropped-in-reservation": [status(60, counters={"cells_dropped_in_reservation": 1})],
        "surge-fails-ordinary": [lapse("surge", 15, 30, None), *refused(20)],
        "not-recovered": refused(355),
        "crashed": [e("died", 20, router=1, code=1)],
        "memory": [e("memory", 20, mib=301)],
        "status-untrue": [status(60, off_ms=5000)],
        "bytes-wrong-or-cut-short": visit(60, "u", got=4),
        "visit-hangs": visit(60, "u", after=130),
        "healthy-visit-broken": visit(60, "u", stall=70, end="reset"),
        "socks-error": visit(90, "u", result=4),
        "datagram-wrong": [e("datagram", 20, n="1")],
        "internal-error": [e("inspected", 401, errors=["x"])],
        "datagram-order": [
            *(e("datagram_sent", 20, n=n, to=1, router=2) for n in (1, 2)),
            *(e("datagram", 21, n=n, router=1) for n in "21"),
        ],
        "relay-holds-destination": [e("inspected", 401, holds=True)],
        "address-in-log": [e("inspected", 401, logged=True)],
        "hostile-reads": [lapse("hostile", 15, 30, None), e("inspected", 401, holds=True)],
        "hostile-forges-or-repeats": [lapse("hostile", 15, 30, None), got(20, "a/0")],
        "hostile-silences": [lapse("hostile", 15, 30, None)],
    }
    drivers = "".join(file.read_text() for file in (pathlib.Path(__file__).parents[1] / "drive").rglob("*.py"))
    for rule in set(re.findall(r'fact\(\s*"([a-z-]+)"', drivers)) - set(forgeries):
        forgeries[rule] = [e("fact", 20, rule=rule, what="forged", got=1, allowed=[2])]

    def broken(extra):
        return {rule for rule, _ in judge(sorted(clean + extra, key=lambda x: x["t"]))[0]}

    faults = [f"the clean story breaks {rule}" for rule in broken([])] + [
        f"{rule} is not caught" for rule in RULES if rule not in broken(forgeries.get(rule, []))
    ]
    print("\n".join(faults) or f"The clean story passes, and each of the {len(RULES)} rules catches its forgery.")
    return int(bool(faults))
