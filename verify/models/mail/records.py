"""A mailbox's records, and all that a router concludes from those it has met. The code is mail.facts.Facts."""

from __future__ import annotations

import collections
from collections.abc import Iterable
from typing import Any, NamedTuple

import rules

Id = tuple[Any, ...]
Record = tuple[tuple[int, ...], Any]
Store = dict[Id, Record]
Key = str | None


SETTLED_DAYS = 2  # No host takes a writer's letter that is so old.
ERASED, EXPIRY, RESEND_DAYS = (10**9, 0), 31, 30
DAYS_BEHIND_FLOOR = {"letter": 0, "ack": 8, "done": 32, "pick": 32, "skip": 32, "label": 8}
IN = "in its stream"  # How a pick shows a copy. Otherwise it has the label under which that is shown alone, or None.


class Letter(NamedTuple):
    id: Id  # ("letter", day, serial)
    stream: str
    first: int
    keys: tuple[Key, ...]  # None for a message without one
    previous: Id | None
    by_drop: bool
    label: str | None  # a reader's own
    asker: int | None
    move: int | None = None

    def messages(self) -> Iterable[tuple[int, Key]]:
        return enumerate(self.keys, self.first)

    @property
    def last(self) -> int:
        return self.first + len(self.keys) - 1


# A store maps an id to (version, body). An id is (kind, day, ...).
#   ballot  version: the ballot
#   pick    version: (ballot, count).  body: (letter id, stream, by drop, ((seq, key, IN | a label | None), ...))
#   skip    body: ((stream, first seq, last seq), ...)
#   label   body: (label, stream), and more such pairs if it has joined others
#   ack     body: (stream, seq, whether it is exact, the last day whose letters it reaches)
#   done    body: the keys
#   moved   body: the day of its letters
#   floor   version: a day
NEVER = 10**9
BALLOT, FLOOR, V0 = ("ballot", NEVER), ("floor", NEVER), (0, 0)


def floor_of(store: Store) -> int:
    return store[FLOOR][0][0] if FLOOR in store else 0


def is_below(rid: Id, floor: int) -> bool:
    day: int = rid[1]
    return day < floor - (0 if rules.mutation == "FACTS_GO_WITH_MAIL" else DAYS_BEHIND_FLOOR.get(rid[0], 0))


def merge(store: Store, rid: Id, record: Record) -> None:
    if is_below(rid, floor_of(store)) or (rid in store and store[rid][0] >= record[0]):
        return
    store[rid] = record
    if rid == FLOOR:
        for old in [it for it in store if is_below(it, record[0][0])]:
            del store[old]


class Facts:
    """All that a router concludes is this function of the records that it has met."""

    acks: dict[str, list[tuple[int, bool, int]]]
    top: dict[Key, Any]

    def __init__(self, store: Store, today: int) -> None:
        self.today, self.floor = today, floor_of(store)
        self.acks, self.done, self.letter_of = collections.defaultdict(list), set(), {}
        self.skips, self.top, self.copies, self.letters = set(), {}, {}, {}
        self.users = collections.defaultdict(set)
        self.erased = {rid for rid, (version, _) in store.items() if version == ERASED}
        for rid, (version, body) in store.items():
            if rid[0] == "ack":
                self.acks[body[0]].append(body[1:])
            elif rid[0] == "done":
                self.done.update(body)
            elif rid[0] == "skip":
                self.skips |= {(stream, seq) for stream, first, last in body for seq in range(first, last + 1)}
            elif rid[0] == "pick" and body:
                letter, stream, by_drop, entries = body
                for seq, key, how in entries:
                    self.copies[stream, seq], self.letter_of[stream, seq] = key, letter
                    if how not in (IN, None):
                        self.copies[how, 0], self.letter_of[how, 0] = key, letter
                    if how and (key not in self.top or version > self.top[key][0]):
                        self.top[key] = (version, how, stream, seq, letter, by_drop)
            elif rid[0] == "label" and body:
                for label, stream in zip(body[::2], body[1::2]):
                    self.users[label].add(stream)
            elif rid[0] == "letter" and body and not self.has_expired(rid, body.by_drop):
                if not body.move or ("moved", NEVER, body.move) in store or rules.mutation == "MOVE_SHOWS_AT_ONCE":
                    self.letters[rid] = body
        # Rule 5. An ack names its own message, and those before it that nobody has skipped.
        self.sure, self.named = set(self.done), set(self.done)
        for (stream, seq), key in self.copies.items():
            day = self.letter_of[stream, seq][1]
            if any(it == seq and is_exact and day <= sent_by for it, is_exact, sent_by in self.acks[stream]):
                self.sure.add(key)
            if key in self.sure or (seq <= self.acked(stream, day) and (stream, seq) not in self.skips):
                self.named.add(key)

    def acked(self, stream: str, day: int) -> int:
        """The highest seq that an ack reaches in a letter of that day."""
        return max((seq for seq, _, sent_by in self.acks[stream] if day <= sent_by), default=-1)

    def last_stored(self, stream: str) -> int:
        return max((it.last for it in self.letters.values() if it.stream == stream), default=-1)

    def has_been_stored(self, stream: str, seq: int) -> bool:
        """Rule 5. That message, or a later one of its stream."""
        is_picked = any(it[0] == stream and it[1] >= seq for it in self.copies)
        return is_picked or seq <= max(self.last_stored(stream), self.acked(stream, NEVER))

    def has_expired(self, letter_id: Id, by_drop: bool) -> bool:
        return by_drop and letter_id[1] + EXPIRY <= self.today

    def may_erase(self, letter: Letter) -> bool:
        """Rule 6. Nothing else erases confirmed mail but its expiry."""
        is_acked = letter.last <= self.acked(letter.stream, letter.id[1])
        if rules.mutation == "ERASE_OUT_OF_ORDER" and not is_acked:
            is_acked = all(letter.keys)
        return is_acked and all(key in self.done for key in letter.keys if key)

    def start_of(self, letter: Letter) -> int:
        """The first seq of its stream that no ack has reached. Mail by address goes below the floor only once
        acknowledged.
        """
        is_old = not letter.previous or (not letter.by_drop and letter.previous[1] < self.floor)
        before = self.acked(letter.stream, (letter.previous or letter.id)[1])
        reached = max(min(before, letter.first - 1), self.acked(letter.stream, letter.id[1]))
        return max(reached + 1, letter.first if is_old or letter.previous in self.erased else 0)

    def has_only_spent_repeats(self, letter: Letter) -> bool:
        at = self.start_of(letter)
        return letter.first <= at <= letter.last and all(
            key in self.done for seq, key in letter.messages() if seq >= at
        )
