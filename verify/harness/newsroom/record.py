"""A history of sources' and desks' commands: each letter, with when it was safe, who saw it, and who deleted it."""

import collections
import re
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from common.history import NEVER, Entry
from common.record import Index, Record
from common.rules import Registrar
from newsroom.sentences import DELETE_PENDING, NOTHING_DELETED, ONLY_TWO_HOSTS, REPLY_KEPT, REPLY_PENDING

DESKS, VISITOR = ("Ada", "Ben", "Cy"), "Dee"  # Unless the entry `load` names others.
LOSE_A_DISK = "old_disk", "empty_disk", "replace_host"
ALL_HAVE_IT = r"(\d) of \1 hosts"

rule = Registrar("newsroom")
loaded = Registrar("newsroom", given="load")  # Stories judge these things for themselves, with claims.
in_rounds = Registrar("newsroom", given="rounds")  # Only those plans record all that each desk holds.


def says(command: Entry, *sentences: str) -> bool:
    return any(sentence in command.words for sentence in sentences)


def host_warns(status: Entry, hosts: int) -> bool:
    """Whether `status` has a warning about the newsroom, beside the true and lasting one that it has two hosts."""
    lines = (status.out + status.err).split("\n")
    return any("newsroom" in text.lower() for text in lines if hosts != 2 or ONLY_TWO_HOSTS not in text)


def letters_of(reading: Entry) -> list[dict[str, Any]]:
    """What a desk held after a listing, or what a command showed."""
    return [row for row in (reading.held or () if reading.kind == "list" else reading.rows) if "msg" in row]


def msgs_of(reading: Entry) -> list[str]:
    return [row["msg"] for row in letters_of(reading)]


class NewsroomRecord(Record):
    def __init__(self, lines: Iterable[Mapping[str, Any]]) -> None:
        super().__init__(lines)
        self.commands = [e for e in self.entries if e.ended]
        for e in self.commands:
            e["words"] = " ".join((e.out + e.err).split())
        self.written = {e.msg: e for e in self.of["send"] + self.of["reply"] if e.msg}
        self.holdings = [e for e in self.of["list"] if e.held is not None and not e.code]
        self.readings = self.of["read"] + self.of["replies"] + self.holdings
        load = (self.of["load"] or [Entry()])[0]
        self.staff, self.visitor, self.in_rounds = load.staff or DESKS, load.visitor or VISITOR, bool(self.of["rounds"])
        # For each letter: since when two hosts have had it, when someone first tried to delete it, and when that was
        # confirmed.
        self.safe, self.doomed, self.gone = (dict.fromkeys(self.written, NEVER) for _ in range(3))
        if load:
            self._follow_showings()
            self._follow_receipts()
            self._follow_deletions()

    def _follow_showings(self) -> None:
        self.shown: Index = collections.defaultdict(list)  # By reader and letter: each row, with its command as `by`.
        self.source_of: dict[str, str] = {}
        for e in sorted(self.readings, key=lambda e: float(e.t)):
            for row in (Entry({"thread": e.thread, **row}, by=e) for row in letters_of(e)):
                w = self.written.get(row.msg)
                if e.kind == "replies":
                    row["files"] = [file for file in w.files if file[1] in e.saved] if w else []
                elif w and not row.reply:
                    self.source_of[row.thread] = w.who
                self.shown[e.who, row.msg].append(row)

    def _follow_receipts(self) -> None:
        last_look = min((e.since for e in self.of["list"] if e.last), default=NEVER)
        for m, w in self.written.items():
            if w.rows and w.rows[-1].get("copies", 0) >= 2:
                self.safe[m] = w.t
            elif w.kind == "reply" and ((not w.code and not w.files) or says(w, REPLY_KEPT)):
                w["kept"], self.safe[m] = True, min(self._cleared(w, REPLY_PENDING), last_look)

    def _follow_deletions(self) -> None:
        deletions = self.of["delete"] + [e for e in self.of["replies"] if e.delete]
        for e in (e for e in deletions if not says(e, NOTHING_DELETED)):
            if e.kind == "delete":
                e["confirmed"] = e.rows and e.rows[-1].get("confirmed")
                done = e.t if e.confirmed else NEVER if e.code else self._cleared(e, DELETE_PENDING)
                # A desk's deletion also takes the colleagues' replies that it fetches first.
                msgs, also = e.msgs, [w.msg for w in self.about(e, "reply") if w.since < e.t]
            else:
                msgs, also, done = msgs_of(e), [], NEVER if e.code else e.t
            self.doomed |= {m: min(self.doomed.get(m, NEVER), e.since) for m in msgs + also}
            self.gone |= {m: min(self.gone.get(m, NEVER), done) for m in msgs}
        # The thread is erased, and not merely what that desk happened to have fetched.
        for e in (e for e in self.of["delete"] if e.confirmed and self.in_rounds):
            for w in self.about(e, "send") + self.about(e, "reply"):
                if self.must_exist(w, Entry(since=e.since, t=e.since)):
                    self.gone[w.msg] = min(self.gone[w.msg], e.t)

    def _cleared(self, e: Entry, warning: str) -> float:
        """The first listing after `e` by which its desk no longer had anything of that sort to send."""
        later = (x for x in self.of["list"] if x.who == e.who and x.since >= e.t and not x.code and not x.days)
        return next((float(x.t) for x in later if not says(x, warning)), NEVER)

    def source(self, e: Entry) -> Any:
        """Whose conversation a command or a row belongs to."""
        return e.who if e.kind in ("send", "replies") else self.source_of.get(e.thread, e.thread)

    def about(self, e: Entry, kind: str) -> list[Entry]:
        """The commands of one kind in the same conversation."""
        source = self.source(e)
        return [other for other in self.of[kind] if self.source(other) == source]

    def must_exist(self, w: Entry, reading: Entry) -> bool:
        """Whether a letter had its receipt before the reading began, and nothing since could rightly remove it."""
        if w.who == self.visitor or self.doomed[w.msg] < reading.t or self.destroyed(w, reading.t):
            return False
        if self.safe[w.msg] <= reading.since:
            return True
        # One receipt is enough while no disk is lost, and a desk sends a reply again until two hosts have it.
        lost = any(f.what in LOSE_A_DISK and w.since <= f.t and f.since <= reading.t for f in self.of["fault"])
        enough = not lost or (reading.last and w.kind == "reply")
        return bool(self.in_rounds and w.rows and w.t < reading.since and enough)

    def destroyed(self, w: Entry, by: float) -> bool:
        """Whether every host has gone back to a disk from before the letter. Only the scripted plans do that."""
        return any(loss.backed_up < w.since < loss.since < by for loss in self.of["total_loss"])

    def is_for(self, w: Entry, desk: str) -> bool:
        """Only a provisional tip may leave out one of the staff."""
        receipt = w.rows[-1] if w.rows else {}
        return desk in self.staff and (not receipt.get("provisional") or desk in receipt["readers"])

    def absences(self) -> Iterator[tuple[float, float]]:
        """From when every host was said to have a roster without the visitor, until one with them was signed."""
        published = [e for e in self.of["admin"] if re.search(ALL_HAVE_IT, e.out)]
        for roster in (e for e in self.of["roster"] if not e.listed):
            end = min((e.since for e in self.of["roster"] if e.t > roster.t and e.listed), default=NEVER)
            told = [e.t for e in published if roster.since <= e.since < end] + [roster.t] * bool(roster.published)
            yield min(told, default=NEVER), end

    def figures(self) -> dict[str, object]:
        safe = collections.Counter(w.kind for m, w in self.written.items() if self.safe[m] < NEVER)
        under_load = {
            "tips": f"{safe['send']}/{len(self.of['send'])}",
            "replies": f"{safe['reply']}/{len(self.of['reply'])}",
            "deleted": sum(t < NEVER for t in self.gone.values()),
            **{f"{kind}s": len(self.of[kind]) for kind in ("fault", "lost_disk", "roster")},
        }
        return {
            "seconds": round(self.entries[-1].t - self.began),
            "commands": dict(collections.Counter(e.ended for e in self.commands)),
            **(under_load if self.of["load"] else {"stories": len(self.of["told"])}),
        }
