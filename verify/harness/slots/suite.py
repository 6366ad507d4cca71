"""The suite of slots and invited readers, and its forgeries."""

from typing import Any

from common.settings import args
from common.suite import Line, Sample, Suite, known, line
from router.backbone import OPTIONS
from router.sample import call, done, event, fail, got, lapse, send
from slots.play import FAULTS, play
from slots.rules import SlotsRecord


def _lookup(t: float, to: str = "site", site: str = "site", **fields: Any) -> Line:
    return call("lookup", t, to=to, site=site, ms=0, version=5, slot=0, leases=[{"expires_at": 1}]) | fields


def _whole(name: str, t: float, router: int, site: str = "site", reader: str | None = None) -> dict[str, Line]:
    return {
        f"send {name}": send(t, f"{name}/0", reader or site, site=site),
        f"got {name}": got(t + 0.1, f"{name}/0", site, router=router, reader=reader),
        f"ack {name}": call("ack", t + 0.2, 2, router, msg=f"{name}/0"),
        f"done {name}": done(t + 0.3, f"{name}/0"),
    }


def _as_denials_begin(asked: float, conn: int = 7, search_ends: float = 8) -> list[Line]:
    timed_out = dict(ok=False, error="timeout")
    return [
        _lookup(6, "offline", "offline", ok=False, error="not_found"),
        _lookup(search_ends, "club", "club", conn=7, asked=1, **timed_out),
        _lookup(max(asked, search_ends), "club", "club", conn=conn, asked=asked, **timed_out),
    ]


SAMPLE = Sample(
    {
        "loaded": line("loaded", 0, routers=12, slots=[10, 11]),
        "published": event("published", 1, 2, dest="site", router=10, version=5),
        "published by the other": event("published", 2, 3, dest="site", router=11, version=3),
        **_whole("a", 10, 11),
        **_whole("r", 20, 10, "club", "bob"),
        "closed": event("closed", 30, 2, stream="r", reason="stream_closed"),
        "revoked": call("revoke", 30, 4, 10, reader="bob"),
        "revoked at the other": call("revoke", 30, 5, 11, reader="bob"),
        "refused": _lookup(60, "bob", "club", ok=False, error="not_found"),
        "lookup": _lookup(140),
        **_whole("b", 110, 10),
        "down": lapse("down", 100, 150, 11),
        "end": line("end", 300, away=[]),
    },
    [
        ("R75 new-stream-not-confirmed-in-5-s", {"done b": dict(t=115.1)}),
        ("R75 new-stream-not-confirmed-in-5-s", {"done b": fail(111, "b/0")}),
        ("R75 nothing-happened", {"got a": dict(router=10)}),
        ("R3 duplicate", {"twice": dict(like="got b", conn=3, router=11)}),
        ("R4 order-or-gap", [send(111, "b/1", "site", site="site"), got(112, "b/1", "site", conn=3, router=11)]),
        ("R2 no-outcome-in-time", [send(99, "a/1", "site", site="site")]),
        ("R76 streams-not-spread", [e for n in range(50) for e in _whole(f"x{n}", 50, 10).values()]),
        ("R76 false-duplicate", [call("status", 5, destinations=[{"duplicated": True}])]),
        ("R77 stale-version", {"lookup": dict(version=4)}),
        ("R77 version-fell", {"again": dict(like="published", t=9, version=4)}),
        ("R77 dead-slot-found", {"lookup": dict(slot=1)}),
        ("R77 false-not-found", {"lookup": dict(ok=False, error="not_found")}),
        ("R78 outsider-heard", _whole("x", 30.5, 10, "club", "bob")),
        ("R78 outsider-heard", _whole("x", 5, 10, "club")),
        ("R78 wrong-reader", {"got r": dict(reader="ada")}),
        ("R78 outsider-answered", {"refused": dict(ok=True, error=None)}),
        ("R78 outsider-answered", [_lookup(5, "club", "club")]),
        ("R78 outsider-not-told-not-found", {"refused": dict(error="timeout")}),
        ("R78 outsider-not-told-not-found", _as_denials_begin(asked=7)),
        ("R78 outsider-not-told-not-found", _as_denials_begin(asked=8.5)),
        ("R78 outsider-not-told-not-found", _as_denials_begin(asked=7, conn=8)),
        ("R78 outsider-not-told-not-found", _as_denials_begin(asked=12, search_ends=20)),
        (
            "R78 outsider-not-told-not-found",
            [
                send(5, "x/0", "club", site="club"),
                fail(14, "x/0") | dict(reason="not_found"),
                *_as_denials_begin(asked=9, conn=1),
            ],
        ),
        ("R78 revoked-stream-stays-open", {"closed": dict(t=33)}),
    ],
    [
        [_lookup(50, slot=1, version=3)],
        [send(99.9, "x/0", "site", site="site"), fail(117, "x/0")],
        _as_denials_begin(asked=5),
    ],
)


def _choose() -> list[str]:
    known(args.faults.split(","), FAULTS)
    return ["custom"] if args.faults else []


SUITE = Suite(
    "slots",
    "One of two routers that serve a public and a private address fails, and readers are revoked",
    play,
    {
        "kills": "--faults kill,revoke,restart,pause,switch,cut,wipe",
        "lines": "--faults cut,deaf,blink,switch,revoke,pause,dumb,kill",
    },
    {"short": "--faults revoke,restart --load 0.3 --delay 0"},
    options=[("faults", "", "a plan of your own, with commas; of: " + " ".join(FAULTS)), *OPTIONS],
    choose=_choose,
    record=SlotsRecord,
    samples=[SAMPLE],
    jobs=2,
    stagger_s=8,
)
