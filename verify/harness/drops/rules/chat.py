"""What `hollowmere chat` promises, judged by what it printed, and by everyone's history at the end."""

import itertools
import re
from collections.abc import Iterator

from common.history import Entry
from common.record import Index, index
from common.rules import Cases
from drops.hosts import MARK
from drops.record import DropsRecord, rule

BACKLOG_S = 20
MESSAGE = re.compile(
    r"\[(?P<number>\d+)] \S+ \S+ (?P<by>[\w-]+)(?: to (?P<to>#?\w+))?(?:, a file)?: (?P<msg>m\d+)(?P<rest>.*)"
)


def _kept(h: DropsRecord) -> Index:
    """The messages in each person's history of each conversation."""
    found = ((e, MESSAGE.match(text)) for e in h.of["history"] for text in e.lines)
    return index((Entry(e | m.groupdict(), place=e.to) for e, m in found if m), lambda m: (m.who, m.place))


def _conversations(h: DropsRecord) -> Iterator[tuple[str, str, list[Entry], list[Entry]]]:
    """A writer, a reader, what the writer's history says was written, and what the reader's has from that writer."""
    kept = _kept(h)
    for writer, to in {(e.who, e.to) for e in h.of["typed"]}:
        for reader in [name for name in h.start.chatters if name != writer] if to[0] == "#" else [to]:
            arrived = [m for m in kept[reader, to if to[0] == "#" else writer] if m.by == writer]
            yield writer, reader, [m for m in kept[writer, to] if m.by == "you"], arrived


@rule("R88 chat-lost", "R88 chat-doubled-or-unsent", "R88 chat-out-of-order")
def histories_agree(h: DropsRecord) -> Cases:
    for writer, reader, written, arrived in _conversations(h):
        sent, got, ends = [m.msg for m in written], [m.msg for m in arrived], f"from {writer} to {reader}"
        yield from (("R88 chat-lost", msg in got, msg, ends) for msg in sent)
        yield from (("R88 chat-doubled-or-unsent", got.count(msg) == sent.count(msg) == 1, msg, ends) for msg in got)
        swapped = [(a, b) for a, b in zip((m for m in sent if m in got), (m for m in got if m in sent)) if a != b]
        yield "R88 chat-out-of-order", not swapped, ends, swapped[:4]


@rule("R88 chat-forgot", "R88 chat-failed")
def a_chat_that_ends_well_has_kept_all(h: DropsRecord) -> Cases:
    """So has one that was killed, of what it had shown or called stored."""
    kept = [m for messages in _kept(h).values() for m in messages]
    names, numbers = {(m.who, m.msg) for m in kept}, {(m.who, m.number) for m in kept}
    for e in h.of["typed"]:
        if next((x.code for x in h.of["exited"] if x.who == e.who and x.at > e.at), None) == 0:
            yield "R88 chat-forgot", (e.who, e.msg) in names, e
    for e in h.of["said"]:
        if e.t > h.began and (m := MESSAGE.match(e.text) or re.match(r"\[(?P<number>\d+)] Stored", e.text)):
            yield "R88 chat-forgot", (e.who, m["number"]) in numbers, e, e.text
    for e in h.of["exited"]:
        if e.ending == "quit" and e.since > h.of["healed"][0].t:
            yield "R88 chat-failed", e.code == 0, e, e.code


@rule("R90 chat-fetches-slowly")
def a_chat_fetches_its_backlog_in_time(h: DropsRecord) -> Cases:
    """What a run prints after its card is its history, and no arrival."""
    runs = index(h.of["said"], lambda x: x.run).values()
    news = [x for run in runs for x in itertools.takewhile(lambda said: "hollowmere:drop:" not in said.text, run)]
    for e in (e for e in h.of["fell_quiet"] if e.since > h.of["healed"][0].t):
        late = [x for x in news if x.who == e.who and x.t > e.since + BACKLOG_S and MESSAGE.match(x.text)]
        yield not late, e, "showed", len(late), "late, until", *(f"{x.t - e.since:.0f} s" for x in late[-1:])


@rule("R89 chat-not-intact")
def texts_and_files_are_intact(h: DropsRecord) -> Cases:
    typed, saved = {e.msg: e for e in h.of["typed"]}, {(e.who, e.msg): e.sum for e in h.of["saved"]}
    for m in (m for messages in _kept(h).values() for m in messages):
        e = typed.get(m.msg, Entry())
        intact = saved.get((m.who, m.msg)) == e.sum if e.sum else m.rest == f" {MARK.decode()}"
        yield intact and e.who == (m.who if m.by == "you" else m.by), m
