"""A correct history of drops, a sleeper and a chat, and a forgery against every rule."""

from typing import Any

from common.suite import Forgery, Line, Sample, line
from drops.hosts import MARK
from router.sample import call, done, fail, got, lapse, send

BEN, UNTIL = "box-ben", 30.5 * 86_400_000


def _send(t: float, msg: str, **fields: Any) -> Line:
    return send(t, msg, drop=BEN, **fields)


def _got(t: float, msg: str, **fields: Any) -> Line:
    return got(t, msg, BEN, reply_to="drop of A") | fields


def _whole(t: float, msg: str) -> dict[str, Line]:
    return {
        f"send {msg}": _send(t, msg),
        f"done {msg}": done(t + 1, msg, "stored") | {"until": UNTIL},
        f"got {msg}": _got(t + 100, msg),
        f"ack {msg}": call("ack", t + 100.5, 2, 10, msg=msg),
    }


def _packets(t: float, state: str, count: int) -> Line:
    return line("packets", t, router=10, since=t, states=[state, state], count=count)


def _history(who: str, other: str, by: str, *names: str) -> Line:
    texts = [f"[{msg[1]}] 2027-01-08 19:08 {by}: {msg} {MARK.decode()}" for msg in names]
    file = f"[3] 2027-01-08 19:08 {by}, a file: m3.txt (1 kB). /save 3 keeps a copy."
    return line("history", 290, who=who, to=other, lines=[*texts, file])


LINES = {
    "loaded": line("loaded", 0, routers=12, sleep_seconds=100, chatters=["cem", "dia"]),
    "ada": call("open", 1, to="box-ada", address="A", drop="drop of A"),
    "ben": call("open", 1, 2, 10, to=BEN, address="B", drop="drop of B"),
    **_whole(10, "a/0"),
    **_whole(12, "a/1"),
    "first call": _packets(2, "awake", 5),
    "asleep": _packets(30, "asleep", 50),
    "still asleep": _packets(31, "asleep", 50),
    "second call": _packets(105, "awake", 60),
    "asleep again": _packets(120, "asleep", 90),
    "m1": line("typed", 20, who="cem", to="dia", msg="m1"),
    "m2": line("typed", 21, who="cem", to="dia", msg="m2"),
    "m3": line("typed", 22, who="cem", to="dia", msg="m3", sum="s"),
    "healed": line("healed", 200),
    "exited": line("exited", 230, since=220, who="cem", ending="quit", code=0),
    "written": _history("cem", "dia", "you to dia", "m1", "m2"),
    "arrived": _history("dia", "cem", "cem", "m1", "m2"),
    "own copy": line("saved", 291, who="cem", msg="m3", sum="s"),
    "saved": line("saved", 291, who="dia", msg="m3", sum="s"),
    "read all": line("read_all", 295, to=BEN, conn=4, since=100),
    "fetched": line("fell_quiet", 280, who="dia", since=240),
    "end": line("end", 300, away=[]),
    "control": line("control", 301, found=True),
}
FORGERIES: list[tuple[str, Forgery]] = [
    ("R79 stored-but-lost", {"got a/1": None}),
    ("R79 stored-but-lost", {"ack a/1": None}),
    ("R79 wrong-receipt", {"done a/0": {"as": "held"}}),
    ("R79 wrong-receipt", {"done a/0": dict(until=UNTIL / 2)}),
    ("R79 nothing-happened", {"read all": None}),
    ("R79 nothing-happened", {"control": dict(found=False)}),
    ("R80 back-after-ack", [_got(150, "a/0", conn=3, again=True)]),
    ("R80 back-after-ack", [_send(20, "b/0", key="a/0"), _got(150, "b/0", conn=3, again=True)]),
    ("R80 key-shown-twice", [_send(20, "b/0", key="a/0"), _got(110.1, "b/0", again=True)]),
    ("R80 key-shown-twice", [_got(110.1, "a/0", conn=3)]),
    ("R81 out-of-order", {"got a/0": dict(t=113)}),
    ("R81 out-of-order", {"got a/0": None}),
    ("R81 out-of-order", {"ack a/0": None, "got a/1": dict(conn=3)}),
    ("R81 label-changed", {"got a/1": dict(stream="b")}),
    ("R81 false-gap", {"got a/1": dict(gap=True)}),
    ("R82 false-reply-to", {"got a/1": dict(reply_to="drop of B")}),
    ("R82 false-reply-to", {"got a/1": dict(reply_to=None)}),
    ("R82 address-changed", {"moved": dict(like="ben", conn=3, drop="another")}),
    ("R5 wrong-bytes-or-ends", {"got a/1": {"from": "B"}}),
    ("R7 not-delivered-but-arrived", {"done a/1": fail(13, "a/1", outcome="not_delivered")}),
    ("R2 no-outcome-in-time", {"done a/1": dict(t=74)}),
    ("R83 failing-is-common", {"done a/1": fail(13, "a/1")}),
    ("R83 false-reason", {"done a/1": fail(13, "a/1", "mailbox_unavailable")}),
    ("R83 false-reason", {"done a/1": fail(13, "a/1", "not_found"), "closed": lapse("closed", 5, 20, None)}),
    ("R83 hosts-stay-out", [line("recovered", 150, since=20)]),
    ("R84 secret-found", [line("searched", 301, place="a disk", found=["words"])]),
    ("R47 internal-error", [line("logged", 301, errors=["Internal error"])]),
    ("R85 packet-between-calls", {"still asleep": dict(count=51)}),
    ("R85 never-slept", [_packets(5, "awake", 5) | {"router": 11}]),
    ("R86 call-too-soon", {"second call": dict(t=40)}),
    ("R86 call-too-late", [_packets(280, "asleep", 90)]),
    ("R87 accepted-or-unsettled-between-calls", {"send a/1": dict(router=10), "done a/1": dict(t=50)}),
    ("R87 call-leaves-mail", {"got a/1": dict(t=250), "ack a/1": dict(t=251, asked=251)}),
    ("R88 chat-lost", {"arrived": _history("dia", "cem", "cem", "m1")}),
    ("R88 chat-doubled-or-unsent", {"arrived": _history("dia", "cem", "cem", "m1", "m2", "m2")}),
    ("R88 chat-out-of-order", {"arrived": _history("dia", "cem", "cem", "m2", "m1")}),
    ("R88 chat-forgot", {"written": _history("cem", "dia", "you to dia", "m1")}),
    ("R88 chat-forgot", [line("said", 30, who="cem", text="[9] Stored for dia until then.")]),
    ("R88 chat-failed", {"exited": dict(code=1)}),
    ("R89 chat-not-intact", {"saved": dict(sum="other")}),
    ("R89 chat-not-intact", {"arrived": _history("dia", "cem", "eli", "m1", "m2")}),
    ("R90 backlog-read-slowly", {"got a/1": dict(conn=4, t=229)}),
    ("R90 chat-fetches-slowly", [line("said", 261, who="dia", text=LINES["arrived"]["lines"][0])]),
]
HARMLESS: list[Forgery] = [{"done a/1": fail(13, "a/1", "mailbox_unavailable"), "closed": lapse("closed", 5, 20, None)}]
SAMPLE = Sample(LINES, FORGERIES, HARMLESS)
