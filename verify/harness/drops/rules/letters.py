"""What drops promise, beside the rules of promise 1 that slots/rules.py lists."""

import itertools

from common.history import Entry
from common.record import index
from common.rules import Cases, Weight
from drops.record import DropsRecord, rule
from router.record import OUTCOME_S, RECOVER_S
from router.rules import mailboxes

DAY_S, BACKLOG_S = 86_400, 128
rule("R24 repeat-unmarked")(mailboxes.repeats_are_marked)
rule.facts("R79 wrong-expiry")


@rule("R79 stored-but-lost")
def stored_is_read(h: DropsRecord) -> Cases:
    """Each owner acknowledges all that a last, new machine shows."""
    return ((any(h.acked(s)), s, "shown:", s.msg in h.gots) for s in h.accepted if s.delivered)


@rule("R90 backlog-read-slowly")
def a_backlog_is_read_in_time(h: DropsRecord) -> Cases:
    for reading, count, took in h.backlogs():
        yield took <= BACKLOG_S, reading, f"was shown {count} in {took:.0f} s"


@rule("R79 wrong-receipt")
def receipts_say_how_long(h: DropsRecord) -> Cases:
    for s in (s for s in h.accepted if s.delivered):
        until = (s.last.until or 0) / 1000
        yield s.last.get("as") == "stored" and s.asked + 30 * DAY_S - 3 <= until <= s.last.t + 31 * DAY_S + 3, s, until


@rule("R80 back-after-ack")
def an_answered_ack_is_final(h: DropsRecord) -> Cases:
    for s in h.arrived:
        for got in h.gots[s.msg]:
            earlier = [ack for ack in h.acked(s) if ack.ok and ack.at < got.at]
            yield not earlier, got, "after", *earlier


@rule("R80 key-shown-twice")
def a_key_is_shown_once(h: DropsRecord) -> Cases:
    """While neither is acknowledged, a later run may show the other of a message and its resend, marked `again`."""
    for copies in h.stored.values():
        shown = sorted((got for s in copies for got in h.gots[s.msg]), key=lambda got: int(got.at))
        yield len({got.conn for got in shown}) == len(shown) and all(got.again for got in shown[1:]), *shown


@rule("R81 out-of-order", "R81 label-changed", "R81 false-gap")
def streams_are_in_order(h: DropsRecord) -> Cases:
    """On each connection. It may skip only what was acknowledged, or whose key it has shown."""
    for name, arrived in index(h.arrived, lambda s: (s.conn, s.stream)).items():
        shown = sorted((got for s in arrived for got in h.gots[s.msg]), key=lambda got: int(got.at))
        yield "R81 label-changed", len({got.stream for got in shown}) == 1, shown[0]
        yield "R81 false-gap", not any(got.gap for got in shown), shown[0]
        for seen in index(shown, lambda got: got.conn).values():
            for before, got in itertools.pairwise([Entry(seq=-1), *seen]):
                skipped = [s for s in h.streams[name] if before.seq < s.i < got.seq and not _had(h, s, got)]
                yield "R81 out-of-order", before.seq < got.seq and not skipped, got, "after", before.seq, *skipped


def _had(h: DropsRecord, send: Entry, got: Entry) -> bool:
    copies = (e for copy in h.stored.get(h.key(send), ()) for e in h.gots[copy.msg])
    return any(e.conn == got.conn and e.at < got.at for e in copies) or any(a.asked < got.t for a in h.acked(send))


@rule("R82 false-reply-to")
def reply_to_is_the_senders_drop(h: DropsRecord) -> Cases:
    """Its text changes only in the hosts that it names, which follow its first 81 bytes."""
    for s in h.arrived:
        own = h.sessions[s.conn].drop or ""
        yield from (((got.reply_to or "")[:145] == own[:145], s, got) for got in h.gots[s.msg])


@rule("R82 address-changed")
def an_owner_is_the_same_on_any_machine(h: DropsRecord) -> Cases:
    for opens in h.holders.values():
        yield len({(c.address, (c.drop or "")[:145]) for c in opens if c.ok}) == 1, opens[0]


@rule("R83 failing-is-common", "R83 false-reason")
def one_host_may_fail(h: DropsRecord) -> Cases:
    """A stream counts once. On a router that sleeps, one ends with each call."""
    ends = [next((s for s in stream if not s.delivered), stream[-1]) for stream in h.streams.values()]
    ends = [s for s in ends if s.result != "eof" and (s.ok or s.error not in ("stream_closed", None))]
    spared = [s for s in ends if not h.during("closed", None, s.asked - OUTCOME_S, s.last.t)]
    failed = [s for s in spared if not s.delivered]
    yield "R83 failing-is-common", 100 * len(failed) <= len(spared), len(failed), "of", len(spared), *failed[:3]
    yield from (("R83 false-reason", s.result != "mailbox_unavailable", s, s.last) for s in spared)
    yield from (("R83 false-reason", s.result != "not_found", s, s.last) for s in ends)


@rule("R83 hosts-stay-out")
def hosts_recover(h: DropsRecord) -> Cases:
    return ((e.t - e.since < RECOVER_S, e) for e in h.of["recovered"])


@rule("R84 secret-found")
def hosts_learn_nothing(h: DropsRecord) -> Cases:
    return ((not e.found, e.place, e.found) for e in h.of["searched"])


@rule("R47 internal-error")
def logs_have_no_errors(h: DropsRecord) -> Cases:
    return ((not e.errors, e, e.errors) for e in h.of["logged"])


@rule("R79 nothing-happened", weight=Weight.PRECONDITION)
def the_run_shows_something(h: DropsRecord) -> Cases:
    yield any(e.found for e in h.of["control"]), "the search is blind"
    yield h.confirmed or h.of["typed"], "nothing was stored"
    for dest in h.confirmed:
        yield any(e.to == dest for e in h.of["read_all"]), dest, "did not open on its last machine"
