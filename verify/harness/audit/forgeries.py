"""A correct history of the audit's, and forgeries of it."""

from audit.record import FAILING_IS_RARE, ONE_IN_1000
from common.suite import Forgery, Line, Sample, line
from router.record import home, mailbox
from router.sample import call, done, event, got, lapse, send

QUIET = {"cells_dropped_in_reservation": 0}
DESTS = {1: "plain0", 2: "plain1", 3: "box2", 4: "box2", 5: "plain1"}  # By connection.
Changes = dict[str, Line | None]


def _on(conn: int) -> Line:
    return {"conn": conn, "router": home(DESTS[conn]), "dest": DESTS[conn]}


def _status(t: float, router: int, wrong: bool = False, **counters: int) -> Line:
    return call("status", t, router=router, ready=True, clock={"wall_clock_wrong": wrong}, counters=QUIET | counters)


def _session(t: float, conn: int) -> dict[str, Line]:
    dest = DESTS[conn]
    about = dict(to=dest, name=dest, address=dest, behaviour="prompt", one_copy=mailbox(dest))
    return {f"open {conn}": call("open", t, **_on(conn)) | about}


def _exchange(t: float, n: int, reader: int, msg: str, use: str = "talk", key: str | None = None) -> dict[str, Line]:
    """One message from connection 1, with all that goes with its delivery."""
    to = DESTS[reader]
    return {
        f"send {n}": send(t + 0.01, msg, to, asked=t, use=use, key=key, **_on(1)),
        f"message {n}": got(t + 0.02, msg, to, ms=0, **_on(reader)),
        f"ack {n}": call("ack", t + 0.04, asked=t + 0.03, msg=msg, **_on(reader)),
        f"outcome {n}": done(t + 0.05, msg, "held" if mailbox(to) else "acknowledged") | _on(1),
    }


def _search(router: int, place: str, *found: str) -> Line:
    return line("search", 390, router=router, place=place, file=place, size=1, found=list(found), control=bool(found))


CORRECT = {
    "loaded": line("loaded", 0, routers=16),
    "clock": lapse("clock", 0, 0, 0) | {"off_s": 3600},
    **(_session(0, 1) | _session(0, 2) | _session(0, 3)),
    **(_exchange(1, 1, 2, "s/0") | _exchange(2, 2, 2, "s/1")),
    **(_exchange(3, 3, 3, "m/0", key="k") | _exchange(4, 4, 3, "m/1") | _exchange(5, 5, 3, "m/2")),
    "published 1": event("published", 1, version=1, **_on(2)),
    "closed": event("closed", 6, stream="s", reason="stream_closed", **_on(1)),
    "published 2": event("published", 10, version=2, **_on(2)),
    "told": _status(40, 0, wrong=True),
    "lookup": call("lookup", 41, to="plain1", ms=41_000, version=2, leases=[{"expires_at": 600_000}], **_on(1)),
    "reader leaves": line("eof", 50, by="application", **_on(3)),
    **_session(51, 4),
    **{name: _exchange(60, 6, 4, "again/0", "retry", "k")[name] for name in ("send 6", "outcome 6")},
    "garbage": line("fact", 70, rule="garbage-answered", what="answers", got=0, allowed=[0]),
    **(_exchange(80, 7, 2, "before/0") | _exchange(105, 8, 2, "during/0") | _exchange(150, 9, 2, "after/0")),
    "surge": lapse("overload", 100, 115, None),
    "build": line("build", 101, path=[3, 4, 5], asked=100, answer="accepted"),
    "refusals": _status(110, 5, builds_accepted=3, builds_refused=2, own_builds_refused=2),
    "memory": line("memory", 110, router=5, mib=60),
    "socket": line("fact", 110, rule="local-only", what="socket mode", got=0, allowed=[0]),
    "starved": line("starved", 115, router=5, since=100, waiting_share=0.9),
    "carried": line("carried", 140, path=[3, 4, 5], sent=15, lost=[], broken=None),
    "healthy": lapse("healthy", 290, 400, None),
    "dropped": line("eof", 300, by="router", **_on(2)),
    "killed": lapse("down", 300, 301, 1),
    "started": line("started", 301, router=1),
    "probing": line("probing", 301, router=1, dests=["plain1"]),
    **(_session(302, 5) | _exchange(303, 10, 5, "probe/0", "probe")),
    "rejoined": line("rejoined", 330, router=5, since=320, ready=True),
    "host's heap": _search(0, "heap", "plain0 address as raw", "plain0 seed as raw"),
    "host's disk": _search(0, "disk", "plain0 seed as raw"),
    "relay's heap": _search(5, "heap"),
    "relay's disk": _search(5, "disk"),
    "end": line("end", 400, away=[]),
}

UNKNOWN: Line = dict(event="failed", outcome="unknown", reason="timeout")
REFUSED: Line = dict(ok=False, error="no_capacity")
SHOWN_AGAIN: Line = dict(like="message 4", t=52, conn=4)
WARNED: Line = dict(deadline=1, ms=2)
STARVING = lapse("starved", 100, 400, 5)
SHORT_OF_CPU: Changes = {"surge": dict(what="starving")}
LOW_LOAD: Changes = {f"{step} 8": None for step in ("send", "message", "ack", "outcome")}
WIPED = lapse("amnesia", 50, 50, 2) | {"disk": "empty"}


def _frozen_in_a_write(**seen: object) -> Changes:
    lines = _exchange(215, 11, 2, "late/0")
    del lines["ack 11"]
    lines["outcome 11"] |= UNKNOWN | dict(t=267)
    lines["message 11"] |= dict(t=278.1, **seen)
    return {**lines, "freeze": lapse("pause", 215.015, 278, 1)}


def answered_after_a_freeze(t: float) -> Changes:
    late: Changes = {f"{step} 2": dict(t=t) for step in ("send", "message", "outcome")}
    return late | {"ack 2": dict(t=t, asked=t), "closed": None, "freeze": lapse("pause", 1.5, 64, 0)}


FORGERIES: list[tuple[str, Forgery]] = [
    ("R11 send-unanswered", {"send 2": dict(ok=None, t=400), "outcome 2": None}),
    ("R11 send-unanswered", answered_after_a_freeze(125.1)),
    ("R9 passed-a-refused-message", {"send 2": dict(seq=5)}),
    ("R1 two-outcomes", {"twice": dict(like="outcome 1")}),
    ("R1 outcome-for-nothing", {"stray": dict(like="outcome 1", seq=7)}),
    ("R2 no-outcome-in-time", {"outcome 2": None}),
    ("R2 no-outcome-in-time", {"outcome 2": dict(t=63.2)}),
    ("R9 delivered-after-failure", {"outcome 1": UNKNOWN}),
    ("R9 passed-a-refused-message", {"send 1": REFUSED}),
    ("R10 event-after-closed", {"closed": dict(t=2.045)}),
    ("R6 receipt-without-ack", {"ack 2": dict(asked=3, t=3)}),
    ("R7 not-delivered-but-arrived", {"outcome 2": UNKNOWN | dict(outcome="not_delivered")}),
    ("R7 refused-but-arrived", {"send 2": REFUSED | dict(error="timeout")}),
    ("R5 wrong-bytes-or-ends", {"message 1": dict(sum="x")}),
    ("R5 wrong-bytes-or-ends", {"message 1": {"from": "M"}}),
    ("R3 duplicate", {"twice": dict(like="message 1", t=303, conn=5)}),
    ("R4 order-or-gap", {"message 1": None}),
    ("R4 order-or-gap", {"message 1": dict(t=3)}),
    ("R8 handed-over-late", {"message 2": dict(t=63.2)}),
    ("R8 handed-over-late", {"message 2": WARNED | dict(t=63.2)}),
    ("R8 handed-over-late", {"message 2": dict(t=63.2, buffered=True)}),
    ("R8 handed-over-late", _frozen_in_a_write()),
    ("R8 handed-over-late", {"message 5": dict(t=66.2)}),
    (FAILING_IS_RARE, {"outcome 2": UNKNOWN}),
    ("R22 mail-lost", {"message 5": None}),
    ("R22 mail-lost", {"ack 5": None}),
    ("R25 key-stored-twice", {"stored": dict(like="message 3", t=61, msg="again/0", conn=4)}),
    ("R24 repeat-unmarked", {"repeat": SHOWN_AGAIN}),
    ("R24 repeat-unmarked", {"repeat": SHOWN_AGAIN | dict(again=True, seq=0)}),
    ("R23 mail-back-after-ack", {"repeat": SHOWN_AGAIN | dict(again=True)}),
    ("R30 old-disk-forgets", {"repeat": SHOWN_AGAIN, "wiped": WIPED}),
    ("R4 order-or-gap", {"message 4": None}),
    ("R4 order-or-gap", {"message 4": dict(t=6)}),
    ("R57 secret-found", {"relay's heap": dict(found=["plain1 address as hex"])}),
    ("R57 search-is-blind", {"host's heap": dict(found=[])}),
    ("R57 search-is-blind", {"relay's heap": dict(size=0)}),
    ("R32 expired-lease", {"lookup": dict(leases=[{"expires_at": 600_000}, {"expires_at": 40_999}])}),
    ("R33 stale-version", {"lookup": dict(version=1)}),
    ("R34 version-fell", {"published 2": dict(version=1)}),
    ("R35 dead-still-found", {"dropped": dict(t=5)}),
    ("R33 stream-opened-on-old-record", {"outcome 7": UNKNOWN | dict(reason="peer_restarted")}),
    ("R50 wrong-clock-untold", {"told": dict(clock={"wall_clock_wrong": False})}),
    ("R38 restart-slow", {"outcome 10": dict(t=346.1)}),
    ("R38 restart-slow", {"outcome 10": None}),
    ("R40 wiped-relay-stays-out", {"rejoined": dict(t=365.1)}),
    ("R40 wiped-relay-stays-out", {"rejoined": dict(ready=False)}),
    ("R38 healthy-restart-slow", {"outcome 10": dict(t=311.1)}),
    ("R44 dropped-in-reservation", {"told": dict(counters={"cells_dropped_in_reservation": 1})}),
    ("R44 reserved-cells-lost", {"carried": dict(lost=[104])}),
    ("R44 reserved-cells-lost", {"carried": dict(broken=105)}),
    ("R44 reserved-cells-lost", {"carried": dict(lost=[104]), "hog": STARVING}),
    ("R44 reserved-cells-lost", {"carried": dict(lost=[104], broken=130), "hog": STARVING}),
    ("R44 reserved-cells-lost", {"carried": None}),
    ("R44 stranger-unanswered", {"build": dict(answer=None)}),
    ("R44 overload-not-refused", {"refusals": dict(counters=QUIET)}),
    ("R44 builds-unanswered", {"refusals": dict(counters={"own_builds_timed_out": 1})}),
    ("R44 short-of-cpu-accepts", {"refusals": dict(counters={"builds_accepted": 3})}),
    ("R45 goodput-falls", {"outcome 8": dict(t=120)}),
    ("R45 goodput-falls", {"outcome 8": UNKNOWN}),
    ("R45 goodput-falls", {"outcome 8": None, "send 8": REFUSED}),
    ("R45 goodput-falls", LOW_LOAD | {"cut short": line("given_up", 98, to="plain1", unsent=5, gap=1)}),
    ("R45 goodput-falls", SHORT_OF_CPU | {"outcome 8": dict(t=120)}),
    ("R46 waits-stay-long", {"outcome 9": dict(t=151)}),
    ("R46 waits-stay-long", SHORT_OF_CPU | {"outcome 9": dict(t=151)}),
    ("R45 crowd-fails-others", {"send 2": dict(use="regular"), "outcome 2": UNKNOWN}),
    ("R48 memory", {"memory": dict(mib=273)}),
    ("R47 crashed", [line("died", 9, router=5, code=3)]),
    ("R21 hung-up-on", {"reader leaves": dict(by="router")}),
    ("R12 event-before-reply", {"open 2": dict(t=1.5)}),
    ("R15 undocumented-code", {"closed": dict(reason="busy")}),
    ("R50 status-untrue", {"told": dict(ready=False)}),
    ("R50 status-untrue", {"told": dict(waiting_for="time")}),
    ("R50 status-untrue", [lapse("stranded", 30, 400, 0)]),
    ("R59 local-only", {"socket": dict(got=0o060)}),
    ("R60 garbage-answered", {"garbage": dict(got=1)}),
    ("R46 nothing-happened", {"lookup": None}),
]

HARMLESS: list[Forgery] = [
    _frozen_in_a_write(**WARNED),
    LOW_LOAD,
    {"ack 5": None, "still held": dict(like="message 5", t=52, conn=4, again=True)},
    {"carried": dict(lost=[104], broken=106), "hog": STARVING},
]

AUDIT_SAMPLE = Sample(CORRECT, FORGERIES, HARMLESS)
SMALL_SAMPLE = Sample(CORRECT, [(ONE_IN_1000, {"outcome 8": UNKNOWN}), ("R39 no-restart-probed", {"probing": None})])
