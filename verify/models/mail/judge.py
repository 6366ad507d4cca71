"""It sees only what senders and applications are told, and which letters honest hosts erase."""

from __future__ import annotations

import collections
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from records import CLOCK_ERROR, EXPIRY, Id, Letter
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
    sent_seq: dict[str, int]
    meant: set[Any]
    final: dict[Any, int]
    final_seq: dict[tuple[str, int], int]
    names: dict[Any, tuple[str, int, str]]
    lone: set[Id]
    alone: dict[Any, str]
    racing: list[tuple[str, str, Reader, int]]

    def __init__(self, world: World) -> None:
        self.w, self.letter_of, self.letters, self.stored = world, {}, {}, set()
        self.showings, self.sent_seq = collections.defaultdict(list), {}
        self.meant, self.final, self.final_seq, self.names, self.lone = set(), {}, {}, {}, set()
        self.alone, self.racing = {}, []
        self.gone_past: set[tuple[Reader, str]] = set()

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

    def has_raced(self) -> bool:
        """The one repeat without a liar: while a host was silent, another open connection used a label as its ack was
        made.
        """
        return any(
            it.label == label
            and it.stream != stream
            and it.asker != on.number
            and (it.asker or 0) < at
            and it.id[2] <= at + CLOCK_ERROR
            for label, stream, on, at in self.racing
            for it in self.letters.values()
        )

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
            since = max([it[1] for it in before if it[0] == label] + [self.sent_seq.get(stream, -1)])
            # A liar who hides a skip can hold back a keyed message that some connection has had, until the third host
            # answers.
            held = {
                it[2] for shown in self.showings.values() for it in shown if self.w.has_liar and isinstance(it[2], str)
            }
            # And one who hides a label's use can hold back what an old ack of that label seems to name.
            held |= {self.mail(stream, i) for i in range(seq) if self.w.has_liar and self.is_reused(letter)}
            # Where picks wait for each other, one comes after what follows its repeat.
            held |= {key for who, key in self.gone_past if who is reader}
            missing = [i for i in range(since + 1, seq) if self.mail(stream, i) not in had | self.meant | held]
            self.check(
                not missing or (gap and all(self.has_expired(self.letter_of[stream, i]) for i in missing)),
                "skipped",
                mail,
            )
            self.check(letter.asker != reader.number or label == letter.label, "not under its label", mail)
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
            self.check(self.final.get(mail, 10**9) > reader.number or self.has_raced(), "shown after its ack", mail)
            was = self.names.setdefault(mail, (label, seq, stream))
            is_same = was[:2] == (label, seq) or (self.is_reused(letter) and was[1:] == (seq, stream))
            self.check(is_same or self.may_move(mail), "renamed", mail)
            if label.startswith("key-") and len(self.w.routers) == 1:
                self.check(self.alone.setdefault(mail, label) == label, "renamed again", mail)
        before.append((label, seq, mail, stream))

    def on_ack(self, source: Reader, showing: Showing, on: Reader) -> Callable[[bool], None]:
        """An ack means what its reader had been shown. Of two connections at once, it also means what its own has
        shown.
        """
        label, seq, _, stream = showing
        mails = {it[2]: it[1] for it in self.showings[source] if it[0] == label and it[1] <= seq}
        self.meant.update(mails)
        if not label.startswith("key-"):
            self.sent_seq[stream] = max(self.sent_seq.get(stream, -1), seq)
        if self.w.closed_at.get(source, 10**9) > on.number:
            self.meant.update(it[2] for it in self.showings[on] if it[0] == label and it[1] <= seq)
        self.w.log(on.number, "acks", label, seq, "from", source.number)
        stats["acks" if source is on else "carried acks"] += 1

        def on_reply(is_done: bool) -> None:
            self.w.log(on.number, "ack", label, seq, "is done" if is_done else "is refused")
            if not is_done:
                users = {it.stream for it in self.letters.values() if it.label == label}
                return self.check(len(users) > 1 or self.w.has_liar, "refused", label)
            if label in on.labels and on.labels[label] != stream:
                return
            at = self.w.tick()
            if on.has_unproven_ack:
                self.racing.append((label, stream, on, at))
            if not label.startswith("key-"):
                self.final_seq.setdefault((stream, seq), at)
            for mail, place in mails.items():
                # A passing ack may leave it only if it has expired, and another reader has already gone past it.
                if place == seq or not (self.may_move(mail) and self.was_skipped(stream, place)):
                    self.final.setdefault(mail, at)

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
        # What follows an ack under a label that has been used again waits for the third host.
        waiting = {it[0] for it in reader.facts.unproven if len(reader.facts.users[it[3][0]]) > 1}
        for letter in (self.letters[it] for it in self.stored):
            if letter.stream in waiting and not all(it.up for it in self.w.hosts):
                continue
            for seq, _ in letter.messages():
                self.check(
                    self.has_expired(letter) or self.mail(letter.stream, seq) in had, "not shown", (letter.stream, seq)
                )
