"""What routers do. The rules are those of docs/protocol/mail.md, and the code is in mail.facts."""

from __future__ import annotations

import collections
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

import rules
from hosts import Client, Pause, Place, Task, Unavailable
from records import BALLOT, ERASED, FLOOR, IN, NEVER, SETTLED_DAYS, V0, Facts, Id, Key, Letter, Store
from rules import stats

if TYPE_CHECKING:
    from world import World


class Reader(Client):
    """One connection. `shown` and the like are its memory, and end with it."""

    ballot: tuple[int, int] | None
    checked: set[Any]
    next: dict[str, int]
    gap: set[str]
    taken: set[tuple[str, int]]
    shown_keys: set[Key]
    shown: list[tuple[str, int, Key, bool]]
    labels: dict[str, str]
    asked: dict[str, str]

    def __init__(self, world: World, place: Place) -> None:
        super().__init__(world, place)
        self.number, self.opened = world.tick(), False
        self.ballot, self.picks, self.checked = None, 0, set()
        self.next, self.gap, self.taken = collections.defaultdict(int), set(), set()
        self.shown_keys, self.shown, self.labels, self.asked = set(), [], {}, {}
        self.credit, self.is_idle = 0, False
        self.waits_for_picks: set[str] = set()

    def run(self) -> Task[None]:
        yield from self.read_facts()
        self.opened = True
        while True:
            try:
                if not (yield from self.step(frozenset())):
                    # Rule 3. Absence counts only if the letters were listed after the pick was met, and the facts after
                    # them.
                    overdue, began = frozenset(self.facts.top.values()) | {"gaps"}, self.w.day
                    yield from self.call(kinds=("letter",))
                    yield from self.read_facts()
                    if rules.mutation != "TWO_HOSTS_ONLY":
                        for host in self.w.hosts:  # Rule 2
                            try:
                                yield from self.call(
                                    kinds=("letter", "ack", "done", "skip", "label"), need=1, only=host
                                )
                            except Unavailable:
                                pass
                    # First the picks whose letters are gone, and only then those that wait for each other.
                    gone = frozenset(it for it in overdue if it == "gaps" or it[4] not in self.facts.letters)
                    self.waits_for_picks.clear()
                    for stage in (frozenset(), overdue if rules.mutation == "GIVE_UP_IN_ANY_ORDER" else gone, overdue):
                        self.is_idle = began == self.w.day and not (yield from self.step(stage))
                        if not self.is_idle:
                            break
                    yield Pause(self)
            except Unavailable:
                self.is_idle = False
                yield Pause(self)

    def plan(self, overdue: frozenset[Any]) -> list[Any]:
        """Rules 3 and 4, for a page. It has no effects. Returns (letter, skips before it, gap, verdicts) for each."""
        f, page = self.facts, []
        position, keys, taken = dict(self.next), set(self.shown_keys), set(self.taken)
        met: list[Letter] = []
        for letter in sorted(f.letters.values(), key=lambda it: (it.by_drop ^ self.number % 2, it.id)):
            is_picked = any(top[4] == letter.id for top in f.top.values())
            if (letter.stream, letter.first) in taken or (self.w.failed_at.get(letter.id) is self and not is_picked):
                continue
            met.append(letter)
            if self.waits_behind_ack(letter, position, keys, taken, overdue):
                continue
            stream, before, gap, acked = letter.stream, [], False, f.acked(letter.stream, letter.id[1])
            at = max(position.get(stream, 0), f.start_of(letter))
            if at < letter.first and rules.mutation != "NO_PREDECESSOR":
                if not overdue or not f.has_expired(letter.previous, letter.by_drop):
                    continue
                gap = any(
                    f.copies.get((stream, seq)) not in (f.named | keys) - {None} for seq in range(at, letter.first)
                )
                if rules.mutation != "NO_GAP_SKIP":
                    before.append((stream, at, letter.first - 1))
            verdicts: list[tuple[int, Key, str | None]] = []
            here = set(keys)
            for seq, key in letter.messages():
                top = None if rules.mutation == "NO_ADOPT" else f.top.get(key)
                is_out = seq <= acked or ((stream, seq) in f.skips and rules.mutation != "SKIP_REJOINS")
                if key is None:
                    how = None if seq <= acked else IN
                elif key in f.named or key in here:
                    how = None
                elif top is None and not overdue and self.has_earlier_copy(letter, key, met, taken):
                    break
                elif top is None or top[1:4] == (IN, stream, seq):
                    how = f"key-{stream}-{seq}" if is_out else IN
                elif top[1] == IN and top in overdue and self.will_come(top, position):
                    self.w.judge.gone_past.add((self, key))
                    verdicts.append((seq, key, None))
                    continue
                elif top[1] != IN or top in overdue or rules.mutation == "NO_WAIT_FOR_PICK":
                    how = top[1] if top[1] != IN and rules.mutation != "NEW_NAME_ALONE" else f"key-{stream}-{seq}"
                    if rules.mutation == "SKIP_REJOINS" and not is_out:
                        how = IN
                else:
                    self.waits_for_picks.add(stream)
                    break
                here.add(key)
                verdicts.append((seq, key, how))
            else:
                page.append((letter, before, gap, verdicts))
                taken.add((stream, letter.first))
                position[stream], keys = max(position.get(stream, 0), letter.first + len(letter.keys)), here
                if overdue or self.w.rng.random() < 0.4:
                    break
        return page

    def waits_behind_ack(
        self,
        letter: Letter,
        position: dict[str, int],
        keys: set[Key],
        taken: set[tuple[str, int]],
        overdue: frozenset[Any],
    ) -> bool:
        """Rule 3. An ack may have passed a repeat whose original is unread."""
        f = self.facts
        for seq in range(position.get(letter.stream, 0), letter.first):
            key = f.copies.get((letter.stream, seq))
            if not key or (letter.stream, seq) not in f.skips or key in f.named | keys:
                continue
            earlier = f.letters.get(f.letter_of[letter.stream, seq])
            if (earlier.stream, earlier.first) not in taken if earlier else not overdue:
                return rules.mutation != "NO_WAIT_BEHIND_ACK"
        return False

    def has_earlier_copy(self, letter: Letter, key: Key, met: list[Letter], taken: set[tuple[str, int]]) -> bool:
        """Rule 4. It has been met, and waits."""
        return rules.mutation != "NO_WAIT_FOR_EARLIER_COPY" and any(
            key in it.keys and it.id < letter.id and it.stream != letter.stream and (it.stream, it.first) not in taken
            for it in met
        )

    def will_come(self, pick: Any, position: dict[str, int]) -> bool:
        """Rule 4. A picked copy that only waits for other picks keeps its name, and the reader goes past its repeat."""
        _, _, stream, seq, letter, _ = pick
        is_ahead = letter in self.facts.letters and position.get(stream, 0) <= seq
        return is_ahead and stream in self.waits_for_picks and rules.mutation != "RENAME_IN_DEADLOCK"

    def doubts(self) -> set[Any]:
        return self.facts.named - self.facts.sure

    def step(self, overdue: frozenset[Any]) -> Task[bool]:
        # Rule 5: a passing ack counts only against skips that were listed after it.
        while self.doubts() - self.checked:
            doubtful = self.doubts()
            yield from self.list_at_all(("skip",))
            self.checked |= doubtful & self.doubts()
        page = self.plan(overdue)
        if not page:
            return False
        self.is_idle = False
        if self.ballot is None and any(key for it in page for key in it[0].keys):
            seen = self.store.get(BALLOT, (V0,))[0]
            ballot = (seen[0] + 1, self.number)
            yield from self.call({BALLOT: (ballot, None)}, kinds=("pick", "skip", "ack", "done"))
            self.ballot = ballot
            return True
        first: Store = {}
        entries = collections.defaultdict(list)
        for letter, _, _, verdicts in page:
            for seq, key, how in (it for it in verdicts if it[1]):
                top = self.facts.top.get(key)
                if (
                    key in self.facts.named
                    and top
                    and top[2:4] == (letter.stream, seq)
                    and rules.mutation != "PICK_FORGETS"
                ):
                    how = top[1]  # That ack may have had no reply, and be lost.
                entries[letter.id].append((seq, key, how))
        for letter, _, _, verdicts in page:
            if len(self.holders[letter.id] - {None}) < 2 and rules.mutation != "NO_WRITE_BACK":
                answers = yield from self.call({letter.id: (V0, letter)}, must_take=False)
                if not all(it.took for it in answers):
                    self.w.judge.on_no_room(letter)
            if any(letter.keys):
                assert self.ballot
                self.picks += 1
                body = (letter.id, letter.stream, letter.by_drop, tuple(entries[letter.id]))
                first["pick", *letter.id[1:]] = ((*self.ballot, self.picks), body)
            is_shown = any(it[2] == IN for it in verdicts)
            if is_shown and self.label_for(letter) == letter.label and rules.mutation != "NO_LABEL_FACT":
                first["label", *letter.id[1:], self.w.clock] = (V0, (letter.label, letter.stream))
        if first and rules.mutation == "NO_PICK":
            self.w.start(self, self.call(first))
        elif first:
            yield from self.call(first)
            if self.ballot and self.store[BALLOT][0] > self.ballot and rules.mutation != "NO_BALLOT_CHECK":
                self.ballot = None
                stats["outbid"] += 1
                return True
        # Rule 4. Skips follow the picks, and come before anything behind them is shown.
        second: Store = {}
        for letter, before, _, verdicts in page:
            passed = [
                (letter.stream, seq, seq)
                for seq, key, how in verdicts
                if key and how != IN and key not in self.facts.sure
            ]
            acked = self.facts.acked(letter.stream, letter.id[1])
            skips = tuple(before + [it for it in passed if it[1] > acked and rules.mutation != "NO_SKIP"])
            if skips:
                second["skip", *letter.id[1:], skips] = (V0, skips)
        if second:
            yield from self.call(second)
            stats["skips"] += 1
        for letter, _, gap, verdicts in page:
            if gap:
                self.gap.add(letter.stream)
            for seq, key, how in verdicts:
                while how and self.credit == 0:
                    yield Pause(self)
                if how:
                    self.show(letter, seq, key, how)
            self.taken.add((letter.stream, letter.first))
            self.next[letter.stream] = max(self.next[letter.stream], letter.first + len(letter.keys))
        return True

    def label_for(self, letter: Letter) -> str:
        """Rule 7."""
        own = letter.label
        if letter.stream not in self.labels.values():
            is_free = (
                own and own not in self.asked and own not in self.labels and self.facts.users[own] <= {letter.stream}
            )
            self.labels[own if own and (letter.asker == self.number or is_free) else "in-" + letter.stream] = (
                letter.stream
            )
        return next(label for label, stream in self.labels.items() if stream == letter.stream)

    def show(self, letter: Letter, seq: int, key: Key, how: str) -> None:
        self.credit -= 1
        self.shown_keys.add(key)
        if how != IN:
            stats["shown alone"] += 1
            self.shown.append((how, 0, key, False))
            return self.w.judge.on_shown(self, how, 0, letter.stream, seq, False)
        self.shown.append((letter.stream, seq, key, letter.id[2] > self.number))
        self.w.judge.on_shown(self, self.label_for(letter), seq, letter.stream, seq, letter.stream in self.gap)
        self.gap.discard(letter.stream)

    def ack(self, label: str, seq: int, on_reply: Callable[[str], None]) -> Task[None]:
        """Rules 5 and 7. It erases nothing, and reaches no mail that is stored later."""
        stream = label if label.startswith("key-") else label[3:] if label.startswith("in-") else self.asked.get(label)
        if stream is None:
            is_of_all = rules.mutation == "STALE_LABEL" or (yield from self.list_at_all(("label",)))
            users = self.facts.users[label] | ({self.labels[label]} if label in self.labels else set())
            if rules.mutation == "NO_LABEL_FACT":
                users = {it.stream for it in self.facts.letters.values() if it.label == label}
            if len(users) != 1 or not (is_of_all or rules.mutation == "LABEL_ON_TWO"):
                reply = "ambiguous" if len(users) > 1 or is_of_all else "unproven"
                stats[reply + " acks"] += 1
                return on_reply(reply)
            (stream,) = users
        done = tuple(
            key
            for s, i, key, is_new in self.shown
            if key and s == stream and (i == seq or (i < seq and (is_new or rules.mutation == "OWN_ACK_IS_SURE")))
        )
        if rules.mutation == "ACK_NEEDS_LETTER" and not label.startswith("key-"):
            yield from self.call(kinds=("letter",))
            if not any(it.stream == stream and seq in dict(it.messages()) for it in self.facts.letters.values()):
                return on_reply("done")
        is_sure = yield from self.seek(stream, seq)
        records = self.by_time("done", done) if done else {}
        if self.knows_of(stream, seq) or rules.mutation == "ACK_REACHES_LATER_MAIL":
            records, is_sure = records | self.by_time("ack", (stream, seq, True, NEVER)), True
        else:
            settled = self.w.day - SETTLED_DAYS
            tries = self.facts.acks[stream]
            is_sure |= any(it >= seq and sent_by + SETTLED_DAYS <= settled for it, _, sent_by in tries)
            records |= self.by_time("ack", (stream, seq, True, settled))
            last = max([self.facts.last_stored(stream)] + [it[1] for it in self.shown if it[0] == stream])
            records |= self.by_time("ack", (stream, last, False, NEVER)) if last >= 0 else {}
            stats["acks of what is not found"] += 1
        yield from self.call(records)
        on_reply("done" if is_sure else "unfound")

    def knows_of(self, stream: str, seq: int) -> bool:
        return self.facts.has_been_stored(stream, seq) or any(it[0] == stream and it[1] >= seq for it in self.shown)

    def seek(self, stream: str, seq: int) -> Task[bool]:
        """Rule 5. False if it has not found that message, and a host is unheard."""
        if self.knows_of(stream, seq) or rules.mutation == "ACK_DOES_NOT_SEEK":
            return True
        yield from self.read_facts()
        yield from self.call(kinds=("letter",))
        if self.knows_of(stream, seq) or rules.mutation == "UNFOUND_ON_TWO":
            return True
        return (yield from self.list_at_all(("letter", "pick", "ack")))


def sweep(c: Client) -> Task[None]:
    """Rules 6 and 8. Any router may run it at any time, beside any other."""
    began = c.w.day
    yield from c.read_facts()
    acks_before = {rid for rid in c.store if rid[0] == "ack"}
    yield from c.call(kinds=("letter",))
    try:
        yield from c.call(kinds=("letter",), need=2 if rules.mutation == "FLOOR_ON_TWO" else 3)
        has_all_letters = True
    except Unavailable:
        has_all_letters = False
    try:
        yield from c.call(kinds=("skip", "pick"), need=2 if rules.mutation == "ERASE_ON_TWO" else 3)
        proven = Facts({rid: it for rid, it in c.store.items() if rid[0] != "ack" or rid in acks_before}, c.w.day)
        settled = proven.named
    except Unavailable:
        settled = c.facts.sure
    stats["keys left for the third host"] += len(c.facts.named - settled)
    needed = {key for it in c.facts.letters.values() for key in it.keys} | (settled - c.facts.done)
    c.learn(c.by_time("done", tuple(sorted(settled & needed))))
    for letter in sorted(c.facts.letters.values()):
        if c.facts.has_only_spent_repeats(letter):
            c.learn(c.by_time("ack", (letter.stream, letter.last, False, NEVER)))
    spent = [it for it in c.facts.letters.values() if c.facts.may_erase(it)]
    # What the erasure rests on is first put on two hosts.
    grounds = {
        rid: it
        for rid, it in c.store.items()
        if rid[0] in ("ack", "done") and it[1] and len(c.holders[rid] - {None}) < 2
    }
    if grounds and rules.mutation != "ERASE_BEFORE_DONE":
        yield from c.call(grounds)
    if spent:
        yield from c.call({it.id: (ERASED, None) for it in spent})
    floor = min([began - 2] + [it.id[1] for it in c.facts.letters.values()])
    if has_all_letters and floor > c.facts.floor and c.facts.named <= c.facts.done:
        yield from c.call({FLOOR: ((floor, 0), None)})
        stats["floors"] += 1
    yield from erase_picks(c)
    yield from join_labels(c)


def join_labels(c: Client) -> Task[None]:
    """Rule 7. Any host that has lost a single one must have the joined record."""
    singles = {rid: body for rid, (_, body) in c.store.items() if rid[0] == "label" and body and "joined" not in rid}
    spent = sorted(rid for rid in singles if c.facts.acked(singles[rid][1], NEVER) >= 0)
    if not spent:
        return
    joined_id = ("label", spent[-1][1], c.w.tick(), "joined")
    joined = (V0, tuple(it for rid in spent for it in singles[rid]))
    yield from c.call({joined_id: joined}, need=2 if rules.mutation == "JOIN_ON_TWO" else 3)
    yield from c.call({rid: (ERASED, None) for rid in spent})
    stats["labels joined"] += len(spent)


def erase_picks(c: Client) -> Task[None]:
    """Rule 8, once the done keys are on two hosts. A reader that has listed neither is outbid, and so lists again."""
    keys = {rid: {it[1] for it in body[3]} for rid, (_, body) in c.store.items() if rid[0] == "pick" and body}
    spent = [rid for rid in keys if keys[rid] <= c.facts.done or rules.mutation == "ERASE_ANY_PICK"]
    if not spent:
        return
    if rules.mutation != "PICKS_GO_WITHOUT_BALLOT":
        ballot = (c.store.get(BALLOT, (V0,))[0][0] + 1, c.w.tick())
        yield from c.call({BALLOT: (ballot, None)})
        if c.store[BALLOT][0] > ballot:
            return
    yield from c.call({rid: (ERASED, None) for rid in spent})
    stats["picks erased"] += len(spent)


class Writer(Client):
    """A stream's writer: the sender's router for a drop, or else the mailbox's. Rule 1."""

    is_writer = True

    letters: list[Letter]
    confirmed: set[Id]

    def __init__(
        self, world: World, place: Place, by_drop: bool, label: str | None = None, asker: Reader | None = None
    ) -> None:
        super().__init__(world, place)
        self.stream, self.by_drop, self.label, self.asker = f"s{world.tick()}", by_drop, label, asker
        self.letters, self.confirmed, self.has_failed = [], set(), False

    def may_send(self) -> bool:
        is_idle = self.by_drop and self.letters and self.w.day - self.letters[-1].id[1] > 7
        is_busy = not self.by_drop and len(self.confirmed) < len(self.letters)
        return self.alive and not (self.has_failed or is_idle or is_busy or (self.asker and not self.asker.alive))

    def send(self, keys: tuple[Key, ...]) -> Task[None]:
        last = self.letters[-1] if self.letters else None
        first, previous = (last.first + len(last.keys), last.id) if last else (0, None)
        asker = self.asker.number if self.asker else None
        letter = Letter(
            ("letter", self.w.day, self.w.tick()), self.stream, first, keys, previous, self.by_drop, self.label, asker
        )
        self.letters.append(letter)
        self.w.judge.on_sent(letter)
        return self.write(letter)

    def write(self, letter: Letter) -> Task[None]:
        records: Store = {letter.id: (V0, letter)}
        if self.asker and rules.mutation != "NO_LABEL_FACT":
            records["label", *letter.id[1:]] = (V0, (self.label, self.stream))
        try:
            yield from self.call(records)
        except Unavailable:
            self.has_failed = True
            if not self.by_drop:
                self.w.failed_at[letter.id] = self.w.readers.get(self.place)
            return
        self.confirmed.add(letter.id)
        for it in self.letters:
            if it.id not in self.confirmed:
                break
            self.w.judge.stored.add(it.id)


class File:
    """A mailbox with one copy, of one stream without keys. Rule 9."""

    mover: Writer | None

    def __init__(self, world: World) -> None:
        self.w, self.first, self.is_frozen, self.mover = world, 0, False, None
        self.letters = [
            Letter(("letter", world.day, world.tick()), "file", seq, (None,), None, False, None, None)
            for seq in range(3)
        ]
        for letter in self.letters:
            world.judge.on_sent(letter)

    def is_busy(self) -> bool:
        return self.mover is not None and self.mover.alive

    def read_and_acknowledge(self) -> None:
        if self.letters and not self.is_busy() and (not self.is_frozen or rules.mutation == "MOVE_THAWS"):
            mail = ("file", self.letters.pop(0).first)
            self.w.judge.acks.add((*mail, frozenset([mail]), self.w.clock))
            self.w.judge.final[mail] = self.w.tick()

    def move(self, c: Client) -> Task[None]:
        move, day = self.w.tick(), self.w.day
        copies: list[Letter] = []
        for it in self.letters:
            copies.append(
                it._replace(id=("letter", day, self.w.tick()), previous=copies[-1].id if copies else None, move=move)
            )
            self.w.judge.letters[copies[-1].id] = copies[-1]
        try:
            for it in copies:
                yield from c.call({it.id: (V0, it)})
            self.is_frozen = True
            yield Pause(c)
            yield from c.call({("moved", NEVER, move): (V0, day)})
            self.letters = []
            self.w.judge.stored.update(it.id for it in copies)
            stats["moves"] += 1
        except Unavailable:
            stats["moves refused"] += 1
        self.mover = None
