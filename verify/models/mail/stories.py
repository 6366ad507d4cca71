"""Stories that a random search seldom lines up. Most are those of journal/bugs."""

from __future__ import annotations

from collections.abc import Iterator

from hosts import Client, Place
from judge import Broken
from records import BALLOT, ERASED, IN, SETTLED_DAYS, Key, merge
from routers import File, Reader, Writer, join_labels, sweep
from world import World


class Story(World):
    """A fixed story. Host 2 is the liar, if there is one, and denies all that it has signed for."""

    streams: dict[str, Writer]

    def __init__(self, liar: bool = False) -> None:
        super().__init__(1, False)
        self.has_liar = self.hosts[2].lies = liar
        self.is_ending, self.streams = True, {}

    def post(self, stream: str, *keys: Key) -> None:
        writer = self.streams[stream] = self.streams.get(stream) or Writer(self, "sender", True)
        self.start(writer, writer.send(keys))
        self.settle()

    def answer(self, asker: Reader, label: str, *keys: Key) -> None:
        writer = Writer(self, 0, False, label, asker)
        asker.asked[label] = writer.stream
        self.start(writer, writer.send(keys))
        self.settle()

    def without(self, *hosts: int) -> None:
        places: list[Place] = [0, "sender"]
        self.cuts = {(place, host) for place in places for host in hosts}

    def meet_first(self, by_drop: bool) -> None:
        """The next connection does. Its number decides, and the last one's leaving takes a tick."""
        self.leave(0)
        self.clock += (self.clock + 1 + by_drop) % 2

    def read(self, credit: int = 99) -> Reader:
        reader = self.connect(0)
        reader.credit = credit
        self.settle(reader) if credit else self.settle()
        return reader

    def ack_last(self, source: Reader, on: Reader) -> None:
        self.judge.check(self.judge.showings[source], "not shown", "anything")
        self.acknowledge(on, source, self.judge.showings[source][-1])
        self.settle()

    def sweep(self) -> None:
        client = Client(self, 0)
        self.start(client, sweep(client))
        self.settle()

    def expect(self, count: int) -> None:
        self.without()
        reader = self.read()
        self.judge.has_seen_all(reader)
        self.judge.check(len(self.judge.showings[reader]) == count, "shown", self.judge.showings[reader])


def liar_splits_an_election() -> None:
    s = Story(liar=True)
    s.without(1)
    s.post("first", "k")
    s.without()
    s.post("again", "k", None)
    s.without(1)
    first = s.read()
    s.without(0)
    second = s.read()
    s.ack_last(first, second)
    s.sweep()
    s.expect(1)


def liar_and_full_host_hide_a_letter() -> None:
    s = Story(liar=True)
    s.hosts[1].room = "full"
    s.post("a", None)
    s.expect(1)


def lone_letter_escapes_its_ack() -> None:
    s = Story()
    s.hosts[1].room = s.hosts[2].room = "full"
    s.post("a", None)
    first = s.read()
    s.without(0)
    s.ack_last(first, s.read())
    s.without()
    s.read()
    s.day += SETTLED_DAYS
    s.without(0)
    s.ack_last(first, s.read())
    s.judge.check(s.judge.final, "never confirmed", "the ack")
    s.expect(0)


def an_ack_beyond_the_end_spares_later_mail() -> None:
    s = Story()
    s.post("a", None)
    s.acknowledge_beyond(s.read(), s.streams["a"], 99)
    s.settle()
    s.post("a", None)
    s.expect(1)


def an_ack_finds_what_another_router_has_just_shown() -> None:
    s = Story()
    on = s.connect(1)
    s.settle(on)
    s.post("a", None)
    s.acknowledge(on, first := s.read(), s.judge.showings[first][-1])
    s.settle()
    s.expect(0)


def what_follows_a_resend_waits_behind_an_ack() -> None:
    s = Story()
    s.post("first", "k")
    s.streams["again"] = Writer(s, 0, False)
    s.post("again", "k")
    s.post("again", None)
    s.meet_first(by_drop=True)
    first = s.read()
    s.ack_last(first, first)
    s.post("again", None)
    s.meet_first(by_drop=False)
    s.expect(2)


def a_resend_waits_for_an_original_that_waits() -> None:
    s = Story()
    s.post("first", "k1")
    s.read()
    s.leave(0)
    for stream, keys in (("one", ("k1", "k2")), ("other", ("k2", None))):
        s.streams[stream] = Writer(s, 0, False)
        s.post(stream, *keys)
    s.meet_first(by_drop=False)
    shown = [it[2] for it in s.judge.showings[s.read()]]
    s.judge.check(shown[:2] == ["k1", "k2"], "out of order", shown)


def late_ack_leaves_a_resend() -> None:
    s = Story()
    s.post("first", "k")
    s.day += 5
    s.post("first", None)
    s.post("again", "k")
    first = s.read()
    s.day += 26
    on = s.connect(0)
    s.acknowledge(on, first, s.judge.showings[first][-1])
    s.settle()
    s.expect(0)


def ack_beyond_a_gap_spares_the_resend() -> None:
    s = Story()
    s.post("first", "k")
    s.day += 5
    s.post("first", None)
    s.read()
    s.leave(0)
    s.day += 25
    s.without()
    s.post("again", "k")
    s.day += 1
    second = s.read()
    s.acknowledge(second, second, next(it for it in s.judge.showings[second] if it[0].startswith("in-")))
    s.settle()
    s.sweep()
    s.expect(1)


def false_gap_after_acked_letter() -> None:
    s = Story()
    s.post("first", "k")
    s.post("s", "k", None)
    first = s.read()
    s.ack_last(first, first)
    s.sweep()
    s.day += 5
    s.post("s", None)
    s.day += 28
    s.expect(1)


def full_disks_hold_back_keyed_mail() -> None:
    s = Story()
    s.post("a", "k1")
    s.post("a", "k2")
    s.post("b", "k2", "k3")
    for host in s.hosts:
        host.room = "full"
    s.expect(3)


def an_unanswered_ack_is_lost() -> None:
    s = Story()
    s.post("first", "k")
    first = s.read()
    s.without(1, 2)
    s.ack_last(first, first)
    s.without(2)
    s.read()
    s.without(0)
    s.hosts[2].store.pop(next(it for it in s.hosts[2].store if it[0] == "pick"))  # It never had the first pick.
    s.streams["again"] = Writer(s, 0, False)
    s.post("again", "k")
    s.clock += s.clock % 2  # The next connection's number is even, so it meets mail by address first.
    s.read()


def a_move_is_paused_for_days() -> None:
    s = Story()
    file, mover = File(s), Writer(s, 0, False)
    s.start(mover, file.move(mover))
    s.settle()
    s.day += 3
    s.sweep()
    s.wake()
    s.settle()
    s.start(mover, file.move(mover))
    s.settle()
    s.wake()
    s.settle()
    s.expect(3)


def the_end_of_a_move_has_no_reply() -> None:
    s = Story()
    file, mover = File(s), Writer(s, 0, False)
    s.start(mover, file.move(mover))
    s.settle()
    s.without(1, 2)
    s.wake()
    s.settle()
    file.read_and_acknowledge()
    s.expect(3)


def hide_a_labels_use(*keys: Key) -> Story:
    """An old ack then seems to name, by two hosts' word, the first of a second stream's messages."""
    s = Story(liar=True)
    s.without(1)
    first = s.read()
    s.answer(first, "q", None)
    s.settle(first)
    s.ack_last(first, first)
    s.without(0)
    s.answer(s.read(credit=0), "q", *keys)
    s.ack_last(first, s.read(credit=0))
    return s


def a_liar_hides_that_a_label_was_used() -> None:
    s = hide_a_labels_use(None)
    s.sweep()
    s.expect(1)


def what_follows_is_shown_under_another_label() -> None:
    s = hide_a_labels_use(None, None)
    reader = s.connect(0)
    reader.credit, reader.asked["q"] = 99, "unanswered"
    s.settle(reader)
    s.judge.has_seen_all(reader)
    s.sweep()
    s.expect(2)


def labels_are_joined_during_a_listing() -> None:
    """Host 1 answers before it has the joined record, and host 0 once it has copied the tombstone and no more."""
    s = Story(liar=True)
    s.without(1)
    first = s.read()
    s.answer(first, "q", None)
    s.settle(first)
    s.ack_last(first, first)
    joiner = Client(s, 0)
    s.start(joiner, joiner.read_facts())
    s.settle()
    s.without(0)
    s.answer(s.read(credit=0), "q", None)
    on = s.read(credit=0)
    s.without()
    s.acknowledge(on, first, s.judge.showings[first][-1])
    late = [it for it in s.packets if it[1] is s.hosts[0]]
    s.packets = [it for it in s.packets if it not in late]
    s.settle()
    s.without(0)
    s.start(joiner, join_labels(joiner))
    s.settle()
    for rid, record in s.hosts[1].store.items():
        if record[0] == ERASED:
            merge(s.hosts[0].store, rid, record)
    s.without()
    s.packets += late
    s.settle()
    s.expect(1)


def an_id_needs_no_third_host() -> None:
    s = Story()
    first = s.read()
    s.answer(first, "q", None)
    s.settle(first)
    s.without(0)
    s.ack_last(first, s.read(credit=0))
    s.expect(1)
    s.without(0)
    s.acknowledge(s.read(credit=0), first, s.judge.showings[first][-1], by_id=True)
    s.settle()
    s.expect(0)


def a_key_outlives_its_letter() -> None:
    s = Story()
    s.post("first", "k")
    first = s.read()
    s.ack_last(first, first)
    s.sweep()
    s.day += 5
    s.sweep()
    s.post("again", "k")
    s.expect(0)


def picks_wait_for_each_other() -> None:
    s = Story()
    s.post("one", "k1", "k2")
    s.post("other", "k2", "k1")
    client = Client(s, 0)
    for stream, mine, repeat in (("one", "k1", "k2"), ("other", "k2", "k1")):
        letter = s.streams[stream].letters[0]
        entries = ((0, mine, IN), (1, repeat, None))
        s.start(client, client.call({("pick", *letter.id[1:]): ((0, 0, 1), (letter.id, letter.stream, True, entries))}))
        s.judge.names[mine] = ("in-" + letter.stream, 0)
    s.settle()
    s.expect(2)


def a_copy_shown_alone_gives_its_name_to_the_others() -> None:
    s = Story()
    s.post("one", "k")
    s.post("other", "k")
    client, letter = Client(s, 0), s.streams["other"].letters[0]
    name = f"key-{letter.stream}-0"
    body = (letter.id, letter.stream, True, ((0, "k", name),))
    s.start(client, client.call({("pick", *letter.id[1:]): ((0, 0, 1), body)}))
    s.judge.names["k"] = (name, 0)
    s.settle()
    s.expect(1)


def a_pick_is_erased_during_a_listing() -> None:
    """One host answers before the key is done, and the other once it has copied the pick's tombstone and no more."""
    s = Story()
    s.post("by drop", "k")
    writer = Writer(s, 0, False)
    s.start(writer, writer.send(("k",)))
    s.settle()
    s.without(0)
    first, slow = s.connect(0), s.connect(1)
    first.credit = slow.credit = 9
    while not any(call.client is slow and BALLOT in call.put for call, _ in s.packets):
        s.deliver() if s.packets else s.wake()
    early, late, _ = held = [it for it in s.packets if it[0].client is slow and BALLOT in it[0].put]
    s.packets = [it for it in s.packets if it not in held]
    s.settle(first)
    s.packets.append(early)
    s.without(1)
    s.ack_last(first, first)
    s.sweep()
    for rid, record in s.hosts[0].store.items():
        if rid[0] == "pick" and record[0] == ERASED:
            merge(s.hosts[1].store, rid, record)
    s.packets.append(late)
    s.settle(slow)
    s.expect(0)


STORIES = [
    a_pick_is_erased_during_a_listing,
    a_copy_shown_alone_gives_its_name_to_the_others,
    picks_wait_for_each_other,
    labels_are_joined_during_a_listing,
    an_id_needs_no_third_host,
    a_key_outlives_its_letter,
    a_liar_hides_that_a_label_was_used,
    what_follows_is_shown_under_another_label,
    liar_splits_an_election,
    liar_and_full_host_hide_a_letter,
    lone_letter_escapes_its_ack,
    an_ack_beyond_the_end_spares_later_mail,
    an_ack_finds_what_another_router_has_just_shown,
    what_follows_a_resend_waits_behind_an_ack,
    a_resend_waits_for_an_original_that_waits,
    late_ack_leaves_a_resend,
    ack_beyond_a_gap_spares_the_resend,
    false_gap_after_acked_letter,
    full_disks_hold_back_keyed_mail,
    an_unanswered_ack_is_lost,
    a_move_is_paused_for_days,
    the_end_of_a_move_has_no_reply,
]


def failing_stories() -> Iterator[tuple[str, Broken]]:
    for story in STORIES:
        try:
            story()
        except Broken as e:
            yield story.__name__, e
