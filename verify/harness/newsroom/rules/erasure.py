"""What is erased stays gone, and nothing else goes."""

import itertools

from common.history import NEVER, Entry
from common.record import index
from common.rules import Cases
from newsroom.record import NewsroomRecord, in_rounds, loaded, msgs_of, says
from newsroom.sentences import ERASED_HERE, NOTHING_DELETED


def _fetched_after(h: NewsroomRecord, desk: str, w: Entry) -> bool:
    """Whether a desk that was shown this letter cannot have had it when its erasure was confirmed."""
    gone = h.gone[w.msg]
    fetches = [e for e in h.of["list"] + h.of["delete"] + h.of["reply"] if e.who == desk and e.since < gone]
    before = [e for e in h.holdings if e.who == desk and e.t <= gone]
    later = [e for e in h.holdings if e.who == desk and e.t > gone]
    if any(not before or e.t > before[-1].t for e in fetches):
        before, later = later[:1], later[1:]  # Only its next listing shows what it had by then.
    appeared = not any(w.msg in msgs_of(e) for e in before[-1:]) and any(w.msg in msgs_of(e) for e in later)
    return appeared or (desk != w.who and not any(e.t > w.since for e in fetches))


@loaded("T25 deleted-came-back")
def what_the_hosts_erased_is_never_fetched(h: NewsroomRecord) -> Cases:
    yield from ((True,) for t in h.gone.values() if t < NEVER)
    for (who, m), rows in h.shown.items():
        if m in h.written and h.gone[m] < NEVER:
            last = rows[-1].by
            late = last.since > h.gone[m] if last.kind == "replies" else _fetched_after(h, who, h.written[m])
            yield not late, m, last


@loaded("T26 back-on-the-desk")
def what_a_desk_erased_stays_gone(h: NewsroomRecord) -> Cases:
    for e in h.of["delete"]:
        if says(e, ERASED_HERE) or not (e.code or says(e, NOTHING_DELETED)):
            yield from ((all(row.by.since < e.t for row in h.shown.get((e.who, m), ())), m, e) for m in e.msgs)


@in_rounds("T26 erased-by-another")
def only_its_owner_erases_from_a_desk(h: NewsroomRecord) -> Cases:
    for listings in index(h.holdings, lambda e: (e.who, e.desk)).values():
        for before, after in itertools.pairwise(listings):
            own = (e for e in h.of["delete"] if e.who == after.who and before.t < e.since < after.since)
            deleted = {m for e in own if not says(e, NOTHING_DELETED) for m in e.msgs}
            yield not (gone := set(msgs_of(before)) - set(msgs_of(after)) - deleted), after, "lacks", sorted(gone)
