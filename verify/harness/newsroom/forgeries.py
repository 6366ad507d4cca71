"""A correct history of a load, and forgeries of it."""

from typing import Any

from common.suite import Forgery, Line, Sample, line
from newsroom.record import DESKS, VISITOR
from newsroom.sentences import (
    FILES_LOST,
    MAYBE_MORE,
    NO_REPLY,
    NOTHING_STORED,
    REPLY_KEPT,
    REPLY_WITHHELD,
    STORED_COUNT,
    TIP_COUNT,
)

Changes = dict[str, Line | None]
FILE = ["f", "1"]
COUNTS = f"{TIP_COUNT}1. {STORED_COUNT}1."


def did(at: float, kind: str, who: str, *rows: Line, code: int = 0, **more: Any) -> Line:
    said = dict(ended="failed" if code else "ok", code=code, rows=list(rows), out="", err="")
    return line(kind, at + 1, who=who, since=at) | said | more


def receipt(*readers: str, provisional: bool = False) -> Line:
    return dict(copies=2, readers=list(readers), provisional=provisional)


def wrote(at: float, kind: str, who: str, msg: str, *rows: Line, **more: Any) -> Line:
    return dict(msg=msg, sum=msg, files=[], agreed=False) | did(at, kind, who, *rows, **more)


def row_of(msg: str, author: str = "source", **more: Any) -> Line:
    return {"msg": msg, "sum": msg, "from": author, "reply": author != "source", "files": []} | more


TIP, JUNK, REPLY, HELD = row_of("tip", files=[FILE]), row_of("junk"), row_of("reply", "Ada"), row_of("kept", "Ada")
CORRECT = {
    "start": line("start", 0),
    "roster": line("roster", 2, since=1, listed=False, published=True),
    "tip": wrote(10, "send", "s", "tip", receipt(*DESKS), files=[FILE]),
    "junk": wrote(12, "send", "j", "junk", receipt(*DESKS)),
    "refused": wrote(14, "send", "s2", "no", err="Nothing was sent.", code=1),
    "list": did(20, "list", "Ada", swept=25),
    "read": did(21, "read", "Ada", TIP, thread="S"),
    "read junk": did(23, "read", "Ada", JUNK, thread="J"),
    "reply": wrote(30, "reply", "Ada", "reply", dict(copies=2), thread="S"),
    "kept": wrote(32, "reply", "Ada", "kept", err=REPLY_KEPT, code=1, thread="S"),
    "delete": did(34, "delete", "Ada", dict(confirmed=True), thread="J", msgs=["junk"]),
    "flush": did(36, "list", "Ada"),
    "visit": did(40, "replies", "s", REPLY, HELD, err=COUNTS, saved=[]),
    "recovered": line("recovered", 45, all=True),
    "last list": did(50, "list", "Cy", swept=55, last=True),
    "last read": did(52, "read", "Cy", TIP, REPLY, HELD, thread="S"),
    "last visit": did(56, "replies", "s", REPLY, HELD, err=COUNTS, saved=[], last=True),
    "claim": line("claim", 57, room="story", promise="T50", kept=True, what="a claim", evidence=""),
    "control": line("plaintext", 58, control=True, file="saved"),
    "load": line("load", 59, hosts=2),
    "end": line("end", 60, home=[]),
}

FORGERIES: list[tuple[str, Forgery]] = [
    ("T1 lost", {"last read": dict(rows=[REPLY, HELD])}),
    ("T2 files-lost", {"last read": dict(rows=[row_of("tip"), REPLY, HELD])}),
    ("T2 files-missing-without-warning", {"read": dict(rows=[row_of("tip")])}),
    ("T2 file-not-intact", {"read": dict(rows=[row_of("tip", files=[["f", "2"]])])}),
    ("T3 lost", {"last visit": dict(rows=[HELD])}),
    ("T4 lost", {"last visit": dict(rows=[REPLY])}),
    ("T5 shown-twice", {"visit": dict(rows=[REPLY, HELD, REPLY])}),
    ("T5 not-intact", {"read": dict(rows=[TIP | dict(sum="other")])}),
    ("T5 not-intact", {"visit": dict(rows=[row_of("reply", "Ben"), HELD])}),
    ("T6 one-phrase-two-threads", {"last read": dict(thread="T")}),
    ("T7 out-of-order", {"read": dict(rows=[JUNK, TIP])}),
    ("T8 not-sent-but-arrived", {"read": dict(rows=[TIP, JUNK | {"msg": "no"}])}),
    ("T8 failed-but-arrived", {"kept": dict(err="It failed.")}),
    ("T9 missing-without-warning", {"read": dict(rows=[])}),
    ("T10 missing-without-warning", {"visit": dict(rows=[])}),
    ("T10 nothing-stored-is-false", {"visit": dict(err=NOTHING_STORED)}),
    ("T11 wrong-count", {"visit": dict(err=STORED_COUNT + "0.")}),
    ("T11 wrong-count", {"visit": dict(err=TIP_COUNT + "2.")}),
    ("T12 sealed-to-few", {"tip": dict(rows=[receipt("Ada", "Ben")])}),
    ("T16 false-alarm", {"list": dict(err=FILES_LOST)}),
    ("T16 false-alarm", {"refused": dict(err="None of the newsroom’s journalists is ready")}),
    ("T17 never-recovered", {"last list": dict(err=MAYBE_MORE)}),
    ("T17 a-host-never-caught-up", {"recovered": dict(all=False)}),
    ("T18 no-answer", {"list": dict(ended="hung")}),
    ("T18 crash", {"list": dict(err="java.lang.NullPointerException")}),
    ("T18 stopped-by-itself", [line("died", 60, router=1, code=1)]),
    ("T18 nothing-examined", {"control": None}),
    ("T20 provisional-without-consent", {"tip": dict(rows=[receipt(*DESKS, provisional=True)])}),
    ("T25 deleted-came-back", {"late": dict(like="last read", thread="J", rows=[JUNK])}),
    ("T26 back-on-the-desk", {"late": dict(like="read junk", since=57, t=58)}),
    ("T29 desk-damaged", {"flush": dict(who="Ben", err="Cannot use desk.db")}),
    ("T30 desk-damaged", {"flush": dict(err="Cannot use desk.db")}),
    ("T33 sealed-to-someone-removed", {"tip": dict(rows=[receipt(*DESKS, VISITOR)])}),
    ("T45 plaintext-on-disk", {"leak": dict(like="control", control=False)}),
    ("T46 source-wrote-to-disk", {"end": dict(home=[".cache"])}),
    ("T50 story: a claim", {"claim": dict(kept=False)}),
    ("T55 lost", {"last read": dict(rows=[REPLY, HELD]), "cut": line("fault", 44, what="blackout", since=43)}),
    ("T10 withheld-reply-called-absent", {"visit": dict(err=REPLY_WITHHELD)}),
    ("T10 withheld-reply-called-absent", {"visit": dict(err=f"{REPLY_WITHHELD}, {MAYBE_MORE}. {NO_REPLY}.")}),
    ("T17 never-recovered", {"last visit": dict(err=REPLY_WITHHELD)}),
]

LOAD_SAMPLE = Sample(CORRECT, FORGERIES)
