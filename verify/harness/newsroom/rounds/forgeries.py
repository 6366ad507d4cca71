"""A correct history of rounds, and forgeries of it. Conversation a is answered, b is deleted, and c is never sent."""

from typing import Any

from common.suite import Forgery, Line, Sample, line
from newsroom.forgeries import COUNTS, FILE, Changes, did, receipt, row_of, wrote
from newsroom.sentences import (
    AUTHOR_HAS_LEFT,
    ERASED_HERE,
    IF_BEFORE,
    LOST_LETTERS,
    MAYBE_MORE,
    NEVER_TRUE,
    NOT_SENT,
    NOTHING_STORED,
    NOTICE,
    ONLY_TWO_HOSTS,
    PROVISIONAL,
    REPLIES_HIDDEN,
    STORED_COUNT,
    TIP_COUNT,
    UNCHECKED_ROSTER,
)


def _held(msg: str, thread: str = "A", author: str = "source", **more: Any) -> Line:
    return row_of(msg, author, thread=thread, files_missing=0) | more


def _fault(what: str) -> Changes:
    """One that begins while the tip is being sent."""
    return {"fault": line("fault", 7, what=what, host=1, since=6.5)}


def _break_before(minute: str) -> Changes:
    warning = f"{COUNTS} {minute}{IF_BEFORE} messages and replies."
    return {"set up": line("set_up", 1, minutes=[" 6:30 PM"]), "first visit": dict(err=warning)}


TWO_HOSTS = f"About the newsroom host: {ONLY_TWO_HOSTS}"
TIP, JUNK, REPLY = _held("tip", files=[FILE]), _held("junk", "B"), _held("reply", author="Ada")
UNCHECKED = dict(rows=[receipt("Ada", "Dee", provisional=True)], out=PROVISIONAL)
FAILED: Line = dict(code=1, ended="failed")
CORRECT = {
    "load": line("load", 0, staff=["Ada", "Dee"], visitor="Cy"),
    "rounds": line("rounds", 1),
    "removal": line("roster", 3, since=2, listed=False),
    "publish": did(4, "admin", "administrator", out="2 of 2 hosts"),
    "tip": wrote(6, "send", "a", "tip", receipt("Ada", "Dee"), files=[FILE]),
    "junk": wrote(8, "send", "b", "junk", receipt("Ada", "Dee")),
    "unsent": wrote(10, "send", "c", "unsent", code=1, err="hollowmere: " + NOT_SENT[0]),
    "notice": line("notice", 13, since=12, text=NOTICE),
    "visitor's list": did(14, "list", "Cy", held=[]),
    "first list": did(16, "list", "Ada", held=[TIP, JUNK]),
    "reply": wrote(18, "reply", "Ada", "reply", dict(copies=2), thread="A"),
    "first visit": did(20, "replies", "a", REPLY, saved=[], err=COUNTS),
    "delete": did(22, "delete", "Ada", dict(confirmed=True), thread="B", msgs=["junk"], out=ERASED_HERE),
    "status": did(24, "status", "host 1", last=True),
    "last list": did(28, "list", "Ada", held=[TIP, REPLY], last=True),
    "late list": did(30, "list", "Dee", held=[TIP, REPLY], last=True),
    "last visit": did(32, "replies", "a", REPLY, saved=[], err=COUNTS, last=True),
    "control": line("plaintext", 35, control=True, file="saved"),
}

FORGERIES: list[tuple[str, Forgery]] = [
    ("T1 lost", {"late list": dict(held=[])}),
    ("T3 lost", {"last visit": dict(rows=[])}),
    ("T2 files-missing-without-warning", {"first list": dict(held=[_held("tip", files_missing=1), JUNK])}),
    ("T5 shown-twice", {"first visit": dict(rows=[REPLY, REPLY])}),
    ("T2 file-not-intact", {"late list": dict(held=[_held("tip", files=[["f", "other"]]), REPLY])}),
    ("T5 not-intact", {"first visit": dict(rows=[_held("reply", author="Dee")])}),
    ("T2 file-not-intact", {"reply": dict(files=[["f", "never saved"]])}),
    ("T12 sealed-to-few", {"tip": dict(rows=[receipt("Ada")])}),
    ("T12 sealed-to-few", {"junk": dict(rows=[receipt()])}),
    ("T8 not-sent-but-arrived", {"late list": dict(held=[TIP, REPLY, _held("unsent", "C")])}),
    ("T8 failed-but-arrived", {"tip": FAILED | dict(rows=[], err="hollowmere: No servers.")}),
    ("T9 missing-without-warning", {"first list": dict(held=[])}),
    ("T10 missing-without-warning", {"first visit": dict(rows=[])}),
    ("T10 nothing-stored-is-false", {"first visit": dict(err=NOTHING_STORED)}),
    ("T11 wrong-count", {"first visit": dict(err=f"{TIP_COUNT}2. {STORED_COUNT}1.")}),
    ("T25 deleted-came-back", {"late list": dict(held=[TIP, REPLY, JUNK])}),
    ("T25 deleted-came-back", {"first visit": dict(delete=True)}),
    ("T25 deleted-came-back", {"delete": dict(thread="A", msgs=[])}),
    ("T26 back-on-the-desk", {"last list": dict(held=[TIP, REPLY, JUNK])}),
    ("T26 erased-by-another", {"last list": dict(held=[])}),
    ("T33 sealed-to-someone-removed", {"tip": dict(rows=[receipt("Ada", "Cy", "Dee")])}),
    ("T20 provisional-without-warning", {"tip": dict(UNCHECKED, agreed=True)}),
    ("T20 provisional-without-consent", {"tip": dict(UNCHECKED, err=UNCHECKED_ROSTER)}),
    ("T64 removed-journalist-fetches", {"visitor's list": dict(held=[JUNK])}),
    ("T11 wrong-count", {"first visit": dict(err=STORED_COUNT + "0.")}),
    ("T11 wrong-count", {"first visit": dict(err=STORED_COUNT + "2.")}),
    ("T11 wrong-count", {"first visit": dict(err=TIP_COUNT + "1.")}),
    ("T15 loss-without-warning", [line("total_loss", 11.4, backed_up=0, since=11.2)]),
    (
        "T2 large-file-first",
        {"tip": dict(files=[FILE, ["g", "2"]], sizes=[9, 1]), "first list": dict(held=[TIP | dict(files_missing=1)])},
    ),
    ("T44 wrong-notice", {"notice": dict(text="")}),
    ("T44 wrong-notice", {"notice": dict(since=99)}),
    ("T23 upload-dies-with-its-host", _fault("pause_in_upload") | {"tip": FAILED}),
    ("T16 false-alarm", _fault("restart") | {"last list": dict(err=LOST_LETTERS)}),
    ("T16 false-alarm", {"unsent": dict(err=NEVER_TRUE[0])}),
    ("T16 false-alarm", {"first visit": dict(err=REPLIES_HIDDEN)}),
    ("T43 sent-under-a-wrong-date", {"tip": dict(days=3)}),
    ("T17 never-recovered", {"last list": dict(err=MAYBE_MORE)}),
    ("T17 never-recovered", {"status": dict(out="The newsroom host has not caught up")}),
    ("T18 crash", {"unsent": dict(code=-9)}),
    ("T18 crash", {"earlier": dict(like="status", t=1, last=False, ended="failed", code=3)}),
    ("T45 plaintext-on-disk", [line("plaintext", 35, file="host.db")]),
    ("T34 removed-journalist-heard", {"first visit": dict(rows=[REPLY, _held("other", author="Cy")])}),
    ("T16 false-alarm", _break_before("6:31 PM")),
    ("T17 never-recovered", {"status": dict(out=TWO_HOSTS)}),
    ("T17 never-recovered", {"load": dict(hosts=2), "status": dict(out=f"{TWO_HOSTS}\nThe newsroom host is full")}),
]

HARMLESS: list[Forgery] = [
    _break_before("6:30 PM"),
    {
        "hers": wrote(19, "reply", "Cy", "hidden", dict(copies=2), thread="A"),
        "first visit": dict(err=f"{COUNTS} {REPLIES_HIDDEN}: {AUTHOR_HAS_LEFT}"),
    },
    {"load": dict(hosts=2), "status": dict(out=TWO_HOSTS)},
    {"earlier": dict(like="status", t=1, last=False, ended="failed", code=3, out="The newsroom host is full")},
]

ROUNDS_SAMPLE = Sample(CORRECT, FORGERIES, HARMLESS)
