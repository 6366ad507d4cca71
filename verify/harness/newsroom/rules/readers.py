"""Whom a tip is sealed to."""

from common.rules import Cases
from newsroom.record import NewsroomRecord, loaded, msgs_of, says
from newsroom.sentences import ONE_ROSTER, PROVISIONAL, UNCHECKED_ROSTER


@loaded("T12 sealed-to-few")
def receipts_name_the_readers(h: NewsroomRecord) -> Cases:
    for w in (w for w in h.of["send"] if not w.code):
        readers = set(w.rows[-1]["readers"] if w.rows else ())
        named = {desk for desk in (*h.staff, h.visitor) if h.is_for(w, desk) or (desk, w.msg) in h.shown}
        yield readers and named <= readers, w, "names only", sorted(readers)


@loaded("T20 provisional-without-consent", "T20 provisional-without-warning")
def a_provisional_tip_needs_consent_and_a_warning(h: NewsroomRecord) -> Cases:
    for w in h.of["send"]:
        if w.rows and w.rows[-1]["provisional"]:
            yield "T20 provisional-without-consent", w.agreed and says(w, PROVISIONAL), w
            if w.out:  # The crowd calls the classes behind the command, and so has no output and is shown no warning.
                yield "T20 provisional-without-warning", says(w, UNCHECKED_ROSTER, ONE_ROSTER), w


@loaded("T33 sealed-to-someone-removed", "T34 removed-journalist-heard", "T64 removed-journalist-fetches")
def a_removed_journalist_is_shut_out(h: NewsroomRecord) -> Cases:
    for start, end in h.absences():
        for w in (w for w in h.of["send"] if w.since > start):
            if w.t < end and w.rows and not w.rows[-1]["provisional"]:
                yield "T33 sealed-to-someone-removed", h.visitor not in w.rows[-1]["readers"], w
            for e in (e for e in h.holdings if e.who == h.visitor and w.since < e.t < end):
                yield "T64 removed-journalist-fetches", w.msg not in msgs_of(e), w, e
        for e in (e for e in h.of["replies"] if start < e.since and e.t < end and not e.code):
            yield "T34 removed-journalist-heard", all(row["from"] != h.visitor for row in e.rows), e
