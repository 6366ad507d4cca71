"""Letters arrive once, whole and in order, or their readers are warned."""

import itertools
import re
from collections.abc import Iterator

from common.history import Entry
from common.record import index
from common.rules import Cases
from newsroom.record import NewsroomRecord, in_rounds, letters_of, loaded, msgs_of, rule, says
from newsroom.sentences import (
    FILES_DELETED,
    FILES_MISSING,
    IN_DOUBT,
    LOST_LETTERS,
    MAY_HAVE_ARRIVED,
    MAYBE_MORE,
    NO_REPLY,
    NOT_SENT,
    NOTHING_STORED,
    NOTICE,
    REPLY_KEPT,
    REPLY_WITHHELD,
    STORED_COUNT,
    TIP_COUNT,
)


@rule("T5 shown-twice")
def letters_are_shown_once(h: NewsroomRecord) -> Cases:
    return ((len(set(msgs_of(e))) == len(msgs_of(e)) or e.repeats, e) for e in h.readings)


@rule("T8 not-sent-but-arrived", "T8 failed-but-arrived")
def failures_tell_what_may_arrive(h: NewsroomRecord) -> Cases:
    arrived = {m for e in h.readings for m in msgs_of(e)}
    for m, w in h.written.items():
        if says(w, *NOT_SENT):
            yield "T8 not-sent-but-arrived", m not in arrived, w
        elif w.ended == "failed" and m in arrived:
            # Only a desk whose disk fails can be in doubt.
            admitted = says(w, MAY_HAVE_ARRIVED, REPLY_KEPT) or (says(w, IN_DOUBT) and not h.in_rounds)
            yield "T8 failed-but-arrived", admitted, w, w.words[-200:]


@loaded("T5 not-intact", "T2 file-not-intact")
def letters_are_intact(h: NewsroomRecord) -> Cases:
    for row in (row for rows in h.shown.values() for row in rows):
        w, source = h.written.get(row.msg), h.source(row.by if row.by.kind == "replies" else row)
        sent = w and (w.sum, h.source(w), w.who if w.kind == "reply" else "source")
        yield "T5 not-intact", sent == (row.sum, source, row["from"]), row.msg, row.by
        if w and (w.files or row.files or row.files_missing):
            true = all(any(f[0].endswith(g[0]) and f[1] == g[1] for g in w.files) for f in row.files)
            counted = row.files_missing is None or len(row.files) + row.files_missing == len(w.files)
            yield "T2 file-not-intact", true and counted, row.msg, row.by
    for e in (e for e in h.of["replies"] if not e.code):
        replies = [h.written[m] for m in msgs_of(e) if m in h.written]
        owed = [w for w in replies if h.in_rounds and not (says(e, FILES_DELETED) and h.doomed[w.msg] < e.t)]
        least, most = ({file[1] for w in some for file in w.files} for some in (owed, replies))
        yield "T2 file-not-intact", least <= set(e.saved) <= most, e, "saved other files than were sent"


@loaded("T6 one-phrase-two-threads")
def one_phrase_is_one_thread(h: NewsroomRecord) -> Cases:
    yield (len(set(h.source_of.values())) == len(h.source_of),)


@loaded("T7 out-of-order")
def tips_are_in_order(h: NewsroomRecord) -> Cases:
    for e in h.of["read"]:
        tips = [h.written[row["msg"]] for row in e.rows if not row["reply"] and row["msg"] in h.written]
        yield from ((h.safe[b.msg] > a.since, a.msg, b.msg, e) for a, b in itertools.combinations(tips, 2))


def _owed(h: NewsroomRecord) -> Iterator[tuple[Entry, Entry, list[Entry]]]:
    """Each listing or visit, each letter that was there for it, and the rows in which its reader saw that."""
    for e in (e for e in h.of["replies"] if not e.code):
        for w in (w for w in h.about(e, "reply") if h.must_exist(w, e)):
            yield e, w, [row for row in h.shown.get((e.who, w.msg), ()) if row.by is e]
    for e in (e for e in h.of["list"] if not e.code and (e.swept or e.held is not None)):
        for w in (w for w in h.written.values() if h.is_for(w, e.who) and h.must_exist(w, e)):
            rows = h.shown.get((e.who, w.msg), ())
            if e.held is not None:
                yield e, w, [row for row in rows if row.by is e]
            elif w.who != e.who or e.last:  # It read what was new, until `swept`. At last it read everything.
                yield e, w, [row for row in rows if (e.t if e.last else 0) <= row.by.t <= e.swept]


@loaded("T1 lost", "T3 lost", "T4 lost", "T55 lost", "T2 files-lost")
def confirmed_letters_arrive(h: NewsroomRecord) -> Cases:
    blackouts = any(f.what == "blackout" for f in h.of["fault"])
    for e, w, seen in (each for each in _owed(h) if each[0].last):
        yield "T1 lost" if w.kind == "send" else "T4 lost" if w.kept else "T3 lost", seen, w, e
        if blackouts:
            yield "T55 lost", seen, w, e
        if seen and w.files:
            yield "T2 files-lost", len(seen[-1].files) == len(w.files), w, e


@loaded("T9 missing-without-warning", "T10 missing-without-warning", "T2 files-missing-without-warning")
def what_is_missing_is_warned_of(h: NewsroomRecord) -> Cases:
    for e, w, seen in (each for each in _owed(h) if not each[0].last):
        if not (warned := says(e, MAYBE_MORE)):
            yield "T9 missing-without-warning" if e.kind == "list" else "T10 missing-without-warning", seen, w, e
        if seen and w.files and not says(e, *FILES_MISSING) and (e.held is not None or not warned):
            yield "T2 files-missing-without-warning", len(seen[-1].files) == len(w.files), w, e


@rule("T10 withheld-reply-called-absent")
def a_reply_that_is_held_back_is_not_denied(h: NewsroomRecord) -> Cases:
    """So that sentence excuses nothing by itself: it must come with the warning that does."""
    return (
        (says(e, MAYBE_MORE) and not says(e, NO_REPLY), e)
        for e in h.of["replies"]
        if not e.code and says(e, REPLY_WITHHELD)
    )


@loaded("T10 nothing-stored-is-false", "T11 wrong-count")
def sources_are_told_true_counts(h: NewsroomRecord) -> Cases:
    for e in h.of["replies"]:
        tips = [w for w in h.about(e, "send") if w.since < e.t and not says(w, *NOT_SENT)]
        least, sure = sum(h.must_exist(w, e) for w in tips), e.last or not says(e, MAYBE_MORE)
        most = sum(h.gone[w.msg] > e.since and not h.destroyed(w, e.since) for w in tips)
        if says(e, NOTHING_STORED):
            yield "T10 nothing-stored-is-false", not (least and sure), e
        if count := re.search(TIP_COUNT + r"(\d+)", e.words):
            yield "T11 wrong-count", least * sure <= int(count[1]) <= len(tips), e, count[0], least, len(tips)
        if stored := re.search(STORED_COUNT + r"(\d+)", e.words):
            yield "T11 wrong-count", least <= int(stored[1]) <= most, e, stored[0], least, most
        elif count and not e.code:
            yield "T11 wrong-count", says(e, MAYBE_MORE), e, "does not say how many are stored"


@in_rounds("T15 loss-without-warning")
def the_loss_of_every_copy_is_warned_of(h: NewsroomRecord) -> Cases:
    for loss in h.of["total_loss"]:
        for listings in index(h.holdings, lambda e: e.who).values():
            for first in [e for e in listings if e.since > loss.t and not says(e, MAYBE_MORE)][:1]:
                yield any(says(e, LOST_LETTERS) for e in listings if loss.since < e.t <= first.t), first
        for e in (e for e in h.of["replies"] if not e.code and not says(e, MAYBE_MORE)):
            if any(h.destroyed(w, e.since) for w in h.about(e, "send") + h.about(e, "reply")):
                yield says(e, LOST_LETTERS, NOTHING_STORED), e


@in_rounds("T2 large-file-first")
def small_files_are_fetched_first(h: NewsroomRecord) -> Cases:
    for e, row in ((e, row) for e in h.of["list"] for row in letters_of(e)):
        if row["files_missing"] and (w := h.written.get(row["msg"])) and w.sizes:
            sizes, held = {file[1]: size for file, size in zip(w.files, w.sizes)}, {file[1] for file in row["files"]}
            smallest_lacking = min((size for file, size in sizes.items() if file not in held), default=0)
            # A listing that failed was killed after a megabyte had arrived.
            in_order = all(sizes.get(file, 0) <= smallest_lacking for file in held)
            yield in_order and (not e.code or smallest_lacking > 1 << 20), w, e


@in_rounds("T23 upload-dies-with-its-host")
def an_upload_outlasts_its_host(h: NewsroomRecord) -> Cases:
    for fault in (f for f in h.of["fault"] if f.what == "pause_in_upload"):
        yield from ((not w.code, w) for w in h.of["send"] if w.since < fault.since < w.t)


@in_rounds("T44 wrong-notice")
def the_notice_lasts_until_the_files_are_fetched(h: NewsroomRecord) -> Cases:
    for notice in h.of["notice"]:
        whole = {row["msg"] for e in h.holdings if e.t < notice.since for row in e.held if not row["files_missing"]}
        sent = {w.msg for w in h.of["send"] if not w.code and w.t < notice.since}
        yield (NOTICE in notice.text) == bool(sent - whole), notice
