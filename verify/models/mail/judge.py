"""It sees only what senders and applications are told, and which letters honest hosts erase."""

from __future__ import annotations

import collections
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from records import EXPIRY, SETTLED_DAYS, Id, Letter
from routers import Reader
from rules import stats

if TYPE_CHECKING:
    from world import World


Showing = tuple[str, int, Any, str]  # The label, the seq, the mail and its stream.


class Broken(Exception):
    pass


class Judge:
    """docs/application-socket.md. A `mail` is a key, or the (stream, seq) of a message without one."""

    letter_of: dict[tuple[str, int], Letter]
    letters: dict[Id, Letter]
    stored: set[Id]
    showings: dict[Reader, list[Showing]]
    acks: set[tuple[str, int, frozenset[Any], int]]
    final: dict[Any, int]
    final_seq: dict[tuple[str, int], int]
    names: dict[Any, tuple[str, int]]
    lone: set[Id]
    alone: dict[Any, str]

    def __init__(self, world: World) -> None:
        self.w, self.letter_of, self.letters, self.stored = world, {}, {}, set()
        self.showings = collections.defaultdict(list)
        self.acks, self.final, self.final_seq, self.names, self.lone = set(), {}, {}, {}, set()
        self.alone = {}
        # Of each ack beyond a stream's end, its stream and seq, and the letters that hosts had had by its reply.
        self.beyond: dict[int, tuple[str, int, set[Id] | None]] = {}
        self.gone_past: set[tuple[Reader, str]] = set()

    @property
    def meant(self) -> set[Any]:
        """By the acks that were sent, and not refused."""
        covered = {
            self.mail(stream, at)
            for stream, seq, held in self.beyond.values()
            for (of, at), letter in self.letter_of.items()
            if of == stream and at <= seq and (held is None or letter.id in held)
        }
        return covered | {mail for it in self.acks for mail in it[2]}

    def check(self, holds: object, otherwise: str, subject: object) -> None:
        if not holds:
            raise Broken(f"{otherwise}: {subject}")

    def mail(self, stream: str, seq: int) -> Any:
        letter = self.letter_of[stream, seq]
        return letter.keys[seq - letter.first] or (stream, seq)

    def has_expired(self, letter: Letter) -> bool:
        return letter.by_drop and letter.id[1] + EXPIRY <= self.w.day

    def may_move(self, mail: Any) -> bool:
        """A copy of it has expired, or it or a letter before it had room at one host only."""
        lone = [self.letters[it] for it in self.lone]
        return any(
            mail in it.keys
            and (self.has_expired(it) or any(one.stream == it.stream and one.first <= it.first for one in lone))
            for it in self.letters.values()
        )

    def is_reused(self, letter: Letter) -> bool:
        return bool(letter.label) and len({it.stream for it in self.letters.values() if it.label == letter.label}) > 1

    def on_sent(self, letter: Letter) -> None:
        self.w.log("sent", letter)
        self.letters[letter.id] = letter
        self.letter_of.update({(letter.stream, seq): letter for seq, _ in letter.messages()})

    def on_no_room(self, letter: Letter) -> None:
        self.lone.add(letter.id)

    def on_shown(self, reader: Reader, label: str, seq: int, stream: str, place: int, gap: bool) -> None:
        mail, before, letter = self.mail(stream, place), self.showings[reader], self.letter_of[stream, place]
        self.w.log(reader.number, "is shown", mail, "as", label, seq, "gap" * gap)
        stats["showings"] += 1
        had = {it[2] for it in before}
        self.check(mail not in had, "shown twice", mail)
        self.check(all(it[1] < seq for it in before if it[0] == label), "out of order", mail)
        if not label.startswith("key-"):
            passed = [it[1] for it in before if it[0] == label] + [it[1] for it in self.acks if it[0] == stream]
            since = max(passed, default=-1)
            # A liar who hides a skip can hold back a keyed message that some connection has had, until the third host
            # answers.
            held = {
                it[2] for shown in self.showings.values() for it in shown if self.w.has_liar and isinstance(it[2], str)
            }
            # Where picks wait for each other, one comes after what follows its repeat.
            held |= {key for who, key in self.gone_past if who is reader}
            missing = [i for i in range(since + 1, seq) if self.mail(stream, i) not in had | self.meant | held]
            self.check(
                not missing or (gap and all(self.has_expired(self.letter_of[stream, i]) for i in missing)),
                "skipped",
                mail,
            )
            for i in range(min(since + 1, seq)):
                earlier = self.mail(stream, i)
                is_owed = isinstance(earlier, str) and earlier not in had | self.meant | held
                self.check(not is_owed or self.may_move(earlier), "overtaken", earlier)
            is_shared = letter.asker != reader.number and (self.is_reused(letter) or letter.label in reader.asked)
            self.check(not letter.label or label == letter.label or is_shared, "not under its label", mail)
        if gap:
            stats["gaps"] += 1
        if not self.w.has_liar:  # A liar, while the honest signer is silent, can cause repeats.
            if gap:
                acked = max(
                    [i for (s, i), at in self.final_seq.items() if s == stream and at < reader.number], default=-1
                )
                self.check(
                    any(self.has_expired(self.letter_of[stream, i]) for i in range(acked + 1, seq)), "false gap", mail
                )
            self.check(self.final.get(mail, 10**9) > reader.number, "shown after its ack", mail)
            name = (label if label.startswith("key-") else "in-" + stream, seq)
            self.check(self.names.setdefault(mail, name) == name or self.may_move(mail), "renamed", mail)
            if label.startswith("key-") and len(self.w.routers) == 1:
                self.check(self.alone.setdefault(mail, label) == label, "renamed again", mail)
        before.append((label, seq, mail, stream))

    def on_ack(self, source: Reader, showing: Showing, on: Reader, under: str) -> Callable[[str], None]:
        """An ack means what its reader had been shown. Of two connections at once, it also means what its own has
        shown. `under` is its label, or its stream's id.
        """
        label, seq, _, stream = showing
        mails = {it[2]: it[1] for it in self.showings[source] if it[0] == label and it[1] <= seq}
        meant = set(mails)
        if self.w.closed_at.get(source, 10**9) > on.number:
            meant.update(it[2] for it in self.showings[on] if it[0] == under and it[1] <= seq)
        ack = (stream if not label.startswith("key-") else label, seq, frozenset(meant), self.w.tick())
        self.acks.add(ack)
        is_own = under in on.asked
        failed_calls = self.w.without_quorum[on]
        self.w.log(on.number, "acks", under, seq, "from", source.number)
        stats["acks" if source is on else "carried acks"] += 1

        def on_reply(reply: str) -> None:
            self.w.log(on.number, "ack", under, seq, "is", reply)
            if reply == "unfound":  # It may have taken effect, and must be sent again.
                return self.check(self.w.without_quorum[on] > failed_calls, "unfound though all answered", under)
            if reply != "done":
                self.acks.remove(ack)  # It must count for nothing, now or later.
                users = {it.stream for it in self.letters.values() if it.label == under}
                is_fair = len(users) > 1 if reply == "ambiguous" else bool(users) and not is_own
                return self.check(is_fair, "refused", under)
            at = self.w.tick()
            if not label.startswith("key-"):
                self.final_seq.setdefault((stream, seq), at)
            for mail, place in mails.items():
                # A passing ack may leave it only if it has expired, and another reader has already gone past it.
                if place == seq or not (self.may_move(mail) and self.was_skipped(stream, place)):
                    self.final.setdefault(mail, at)

        return on_reply

    def on_ack_beyond(self, on: Reader, stream: str, seq: int) -> Callable[[str], None]:
        """It covers what its connection has been shown, and may cover whatever is stored by its reply."""
        number = self.w.tick()
        self.beyond[number] = (stream, seq, None)
        self.w.log(on.number, "acks beyond the end of", stream, seq)
        shown = {it[2]: it[1] for it in self.showings[on] if it[3] == stream and not it[0].startswith("key-")}

        def on_reply(reply: str) -> None:
            for mail, place in shown.items():
                if reply == "done" and not (self.may_move(mail) and self.was_skipped(stream, place)):
                    self.final.setdefault(mail, self.w.clock)
            settled = {it for it in self.letters if it[1] <= self.w.day - SETTLED_DAYS}
            self.beyond[number] = (stream, seq, self.w.ever_held | settled)

        return on_reply

    def was_skipped(self, stream: str, seq: int) -> bool:
        skips = (it for rid, (_, body) in self.w.written if rid[0] == "skip" for it in body)
        return any(it[0] == stream and it[1] <= seq <= it[2] for it in skips)

    def on_erased(self, letter: Letter) -> None:
        if not self.has_expired(letter):
            for seq, _ in letter.messages():
                is_owed = letter.id in self.stored and self.mail(letter.stream, seq) not in self.meant
                self.check(not is_owed, "erased without an ack", self.mail(letter.stream, seq))

    def has_seen_all(self, reader: Reader) -> None:
        had = {it[2] for it in self.showings[reader]} | self.meant
        for letter in (self.letters[it] for it in self.stored):
            for seq, _ in letter.messages():
                self.check(
                    self.has_expired(letter) or self.mail(letter.stream, seq) in had, "not shown", (letter.stream, seq)
                )
