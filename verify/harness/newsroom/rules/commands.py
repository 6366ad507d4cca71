"""What holds for every command, and that alarms are true and pass."""

import re

from common.history import NEVER
from common.rules import Cases, Weight
from newsroom.record import NewsroomRecord, host_warns, loaded, rule, says
from newsroom.sentences import (
    AUTHOR_HAS_LEFT,
    DESK_DAMAGED,
    FILES_LOST,
    FILES_MISSING,
    HOSTS_FILLING,
    IF_BEFORE,
    LOST_LETTERS,
    NEVER_TRUE,
    NOT_A_READER,
    PASSING,
    REPLIES_HIDDEN,
    REPLY_WITHHELD,
    WRONG_DATE,
)

KEEP_RUNNING = "pause", "pause_in_upload", "cut_off", "full_disk", "rolling_restart"


@rule("T18 no-answer", "T18 crash")
def failures_are_explicit(h: NewsroomRecord) -> Cases:
    for e in h.commands:
        explained = e.ended != "failed" or (e.code > 0 and e.err.strip())
        if h.in_rounds and e.who and e.ended == "failed":
            explained = e.code == 1 and "hollowmere: " in e.err
        if e.kind == "status" and e.code == 3:  # The host cannot take mail, and the status says why.
            explained = re.search(r"^(About the|The) newsroom host:? \w", e.out, re.MULTILINE)
        yield "T18 no-answer", e.ended != "hung", e
        yield "T18 crash", explained and not re.search(r"Exception|Error\b|\tat ", e.err), e, e.err[-300:]


@rule("T18 stopped-by-itself")
def no_host_ends(h: NewsroomRecord) -> Cases:
    return ((False, e, e.name, e.code) for e in h.of["died"])


@rule("T45 plaintext-on-disk")
def disks_hold_no_plaintext(h: NewsroomRecord) -> Cases:
    yield from ((True,) for _ in h.of["searched"])
    yield from ((e.control, e.file) for e in h.of["plaintext"])


@rule("T46 source-wrote-to-disk")
def sources_leave_nothing(h: NewsroomRecord) -> Cases:
    return ((not e.home, e.home) for e in h.of["end"])


@loaded("T18 nothing-examined", weight=Weight.PRECONDITION)
def the_load_did_something(h: NewsroomRecord) -> Cases:
    yield any(w.kind == "send" and h.safe[m] < NEVER for m, w in h.written.items()), "no tip was confirmed"
    yield any(e.control for e in h.of["plaintext"]), "the search for plain text is blind"


@loaded("T29 desk-damaged", "T30 desk-damaged")
def desks_stay_usable(h: NewsroomRecord) -> Cases:
    for e in (e for e in h.commands if e.who in h.staff):
        was_full = e.fault or any(f.desk == e.who and f.since < e.t and e.since < f.t for f in h.of["desk_full"])
        which = "T29 desk-damaged" if e.who == "Ben" else "T30 desk-damaged"
        yield which, was_full or not says(e, DESK_DAMAGED), e, e.words[-200:]


def _faults_may_have_overlapped(h: NewsroomRecord, by: float) -> bool:
    """Whether a host has been replaced, or two have been restarted without waiting for the first to catch up."""
    restarts = [f for f in h.of["fault"] if f.since < by and f.what not in KEEP_RUNNING]
    return not h.in_rounds or len({f.host for f in restarts}) > 1 or any(f.what == "replace_host" for f in restarts)


@loaded("T16 false-alarm")
def alarms_are_true(h: NewsroomRecord) -> Cases:
    of_the_set_up = [minute + IF_BEFORE for e in h.of["set_up"] for minute in e.minutes]
    for e in (e for e in h.commands if e.who):
        false = (
            (says(e, *NEVER_TRUE, WRONG_DATE) and not e.days)
            or (says(e, *NOT_A_READER) and e.who != h.visitor)
            or (says(e, FILES_LOST) and not h.of["lost_disk"])
            or (says(e, LOST_LETTERS) and not says(e, *of_the_set_up) and not _faults_may_have_overlapped(h, e.t))
            or (
                says(e, REPLIES_HIDDEN, AUTHOR_HAS_LEFT)
                and all(reply.who != h.visitor for reply in h.about(e, "reply"))
            )
        )
        yield not false, e, e.words[-200:]


@loaded("T17 never-recovered")
def warnings_clear(h: NewsroomRecord) -> Cases:
    # The other loads fill the hosts, and lose the only copy of some files.
    passing = (*PASSING, REPLY_WITHHELD) + (*FILES_MISSING, HOSTS_FILLING) * h.in_rounds
    for e in (e for e in h.commands if e.last and e.who != h.visitor):
        if e.kind == "send":
            yield h.safe[e.msg] < NEVER, e, "has no two receipts"
        elif e.kind == "status":
            yield not e.code and not host_warns(e, h.of["load"][0].hosts), e, e.words[-250:]
        else:
            yield not e.code and not says(e, *passing), e, e.words[-250:]


@loaded("T17 a-host-never-caught-up")
def hosts_catch_up(h: NewsroomRecord) -> Cases:
    return ((e.all,) for e in h.of["recovered"])


@loaded("T43 sent-under-a-wrong-date")
def nobody_sends_under_a_wrong_date(h: NewsroomRecord) -> Cases:
    return ((w.code == 1, w, w.days) for w in h.written.values() if w.days and w.ended != "killed")
