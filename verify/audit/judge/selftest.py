"""Shows that every rule can fail: it passes the sample record, and catches a forgery of it."""

import base64
import random
import struct

from drive.needles import Needles

from . import small, suspends
from .history import History
from .rules import RULES
from .sample import QUIET, exchange, line, sample
from .verdict import judge

UNKNOWN = dict(kind="failed", outcome="unknown", reason="timeout")
SHOWN_AGAIN = dict(like="message 4", t=52, session=4)
STARVING = line(100, "begin", what="starved", router=5)
SHORT_OF_CPU = {"surge": dict(what="starving"), "calm": dict(what="starving")}
LOW_LOAD = {f"{step} 8": None for step in ("send", "accepted", "message", "ack", "acked", "outcome")}


def frozen_in_a_write(**seen):
    lines = exchange(215, 11, "B", 2, "late", 0)
    del lines["ack 11"], lines["acked 11"]
    lines["outcome 11"] |= UNKNOWN | dict(t=267)
    lines["message 11"] |= dict(t=278.1, **seen)
    lines["freeze"] = line(215.015, "begin", what="frozen", router=1)
    lines["thaw"] = line(278, "end", what="frozen", router=1)
    return lines

FROZEN = {"freeze": line(1.5, "begin", what="frozen", router=0), "thaw": line(64, "end", what="frozen", router=0)}


def answered_at(t):
    return {f"{step} 2": dict(t=t) for step in ("accepted", "message", "ack", "acked", "outcome")} | {"closed": None}


# A forgery changes the named lines' fields, removes a line (None), or adds one (a new name).
FORGERIES = [
    ("delivery.send_is_answered", {"accepted 2": None, "outcome 2": None}),
    ("delivery.send_is_answered", FROZEN | answered_at(125.1)),
    ("delivery.numbered_in_order", {"accepted 2": dict(seq=5)}),
    ("delivery.one_outcome", {"twice": dict(like="outcome 1")}),
    ("delivery.one_outcome", {"stray": dict(like="outcome 1", seq=7)}),
    ("delivery.outcome_in_time", {"outcome 2": None}),
    ("delivery.outcome_in_time", {"outcome 2": dict(t=63.2)}),
    ("delivery.failure_ends_the_stream", {"outcome 1": UNKNOWN}),
    ("delivery.nothing_passes_a_refusal", {"accepted 1": dict(kind="rejected", error="no_capacity")}),
    ("delivery.closed_comes_last", {"closed": dict(t=2.045)}),
    ("delivery.receipt_means_acknowledged", {"ack 2": dict(t=3)}),
    ("delivery.not_delivered_is_certain", {"outcome 2": UNKNOWN | dict(outcome="not_delivered")}),
    ("delivery.not_delivered_is_certain", {"accepted 2": dict(kind="rejected", error="timeout")}),
    ("delivery.right_bytes_and_ends", {"message 1": dict(digest="x")}),
    ("delivery.right_bytes_and_ends", {"message 1": {"from": "M"}}),
    ("delivery.at_most_once", {"twice": dict(like="message 1", t=303, session=5)}),
    ("delivery.unbroken_prefix", {"message 1": None}),
    ("delivery.unbroken_prefix", {"message 1": dict(t=3)}),
    ("delivery.never_handed_over_late", {"message 2": dict(t=63.2)}),
    ("delivery.never_handed_over_late", {"message 2": dict(t=63.2, dropped=True)}),
    ("delivery.never_handed_over_late", {"message 2": dict(t=63.2, queued=True)}),
    ("delivery.never_handed_over_late", frozen_in_a_write(dropped=False)),
    ("delivery.never_handed_over_late", {"message 5": dict(t=66.2)}),
    ("delivery.failing_is_rare", {"outcome 2": UNKNOWN}),
    ("mailboxes.confirmed_is_kept", {"message 5": None}),
    ("mailboxes.confirmed_is_kept", {"ack 5": None}),
    ("mailboxes.key_is_stored_once", {"stored": dict(like="message 3", t=61, id=6, session=4)}),
    ("mailboxes.repeats_are_marked", {"repeat": SHOWN_AGAIN}),
    ("mailboxes.repeats_are_marked", {"repeat": SHOWN_AGAIN | dict(again=True, seq=0)}),
    ("mailboxes.gone_stays_gone", {"repeat": SHOWN_AGAIN | dict(again=True)}),
    ("mailboxes.gone_stays_gone", {"repeat": SHOWN_AGAIN, "wiped": dict(like="start", t=50, router=2, disk="empty")}),
    ("mailboxes.in_order_without_gaps", {"message 4": None}),
    ("mailboxes.in_order_without_gaps", {"message 4": dict(t=6)}),
    ("linkage.nothing_found", {"relay's heap": dict(found=["1/plain address as hex"])}),
    ("linkage.search_works", {"host's heap": dict(found=[])}),
    ("linkage.search_works", {"relay's heap": dict(size=0)}),
    ("freshness.no_expired_lease", {"lookup": dict(expiries=[600_000, 40_999])}),
    ("freshness.no_superseded_version", {"lookup": dict(version=1)}),
    ("freshness.versions_grow", {"published 2": dict(version=1)}),
    ("freshness.the_dead_vanish", {"dropped": dict(t=5)}),
    ("freshness.streams_open_on_fresh_records", {"outcome 7": UNKNOWN | dict(reason="peer_restarted")}),
    ("freshness.wrong_clock_is_told", {"told": dict(clock={"wall_clock_wrong": False})}),
    ("restart.within_45_s", {"outcome 10": dict(t=346.1)}),
    ("restart.within_45_s", {"outcome 10": None}),
    ("restart.wiped_relay_rejoins", {"rejoined": dict(t=365.1)}),
    ("restart.wiped_relay_rejoins", {"rejoined": dict(ready=False)}),
    ("restart.quick_when_healthy", {"outcome 10": dict(t=311.1)}),
    ("admission.nothing_reserved_is_dropped", {"told": dict(counters={"cells_dropped_in_reservation": 1})}),
    ("admission.reserved_cells_arrive", {"carried": dict(lost=[104])}),
    ("admission.reserved_cells_arrive", {"carried": dict(broken=105)}),
    ("admission.reserved_cells_arrive", {"carried": dict(lost=[104]), "hog": STARVING}),
    ("admission.reserved_cells_arrive", {"carried": dict(lost=[104], broken=130), "hog": STARVING}),
    ("admission.reserved_cells_arrive", {"carried": None}),
    ("admission.strangers_are_answered", {"build": dict(answer=None)}),
    ("admission.overload_is_refused", {"refusals": dict(counters=QUIET)}),
    ("admission.builds_are_answered", {"refusals": dict(counters={"own_builds_timed_out": 1})}),
    ("admission.short_of_cpu_refuses", {"refusals": dict(counters={"builds_accepted": 3})}),
    ("admission.goodput_holds", {"outcome 8": dict(t=120)}),
    ("admission.goodput_holds", {"outcome 8": UNKNOWN}),
    ("admission.goodput_holds", {"outcome 8": None, "accepted 8": dict(kind="rejected", error="no_capacity")}),
    ("admission.goodput_holds", LOW_LOAD | {"cut short": line(98, "given_up", to="B", unsent=5, gap=1)}),
    ("admission.goodput_holds", SHORT_OF_CPU | {"outcome 8": dict(t=120)}),
    ("admission.waits_recover", {"outcome 9": dict(t=151)}),
    ("admission.waits_recover", SHORT_OF_CPU | {"outcome 9": dict(t=151)}),
    ("admission.a_crowd_spares_others", {"send 2": dict(purpose="regular"), "outcome 2": UNKNOWN}),
    ("admission.memory_is_bounded", {"memory": dict(mib=273)}),
    ("health.no_crash", {"crash": line(9, "crash", router=5, code=3)}),
    ("health.connections_are_kept", {"reader leaves": dict(by_app=False)}),
    ("health.open_is_answered_first", {"open 2": dict(t=1.5)}),
    ("health.reasons_are_documented", {"closed": dict(reason="busy")}),
    ("health.status_says_what_it_waits_for", {"told": dict(ready=False)}),
    ("health.status_says_what_it_waits_for", {"told": dict(waiting_for="time")}),
    ("health.status_says_what_it_waits_for", {"alone": line(30, "begin", what="stranded", router=0)}),
    ("health.socket_is_private", {"socket": dict(mode=0o660)}),
    ("health.garbage_gets_no_answer", {"garbage": dict(answers=1)}),
    ("health.the_audit_ran", {"lookup": None}),
]

# What the audit's own draws can cause, and no rule may report as a violation.
MUST_PASS = [
    frozen_in_a_write(dropped=True),
    LOW_LOAD,
    {"ack 5": None, "acked 5": None, "still held": dict(like="message 5", t=52, session=4, again=True)},
    {"carried": dict(lost=[104], broken=106), "hog": STARVING},
]


def forged(forgery):
    lines = sample()
    for name, fields in forgery.items():
        if fields is None:
            del lines[name]
        else:
            lines[name] = lines.get(fields.get("like", name), {}) | fields
    return History(sorted(lines.values(), key=lambda line: line["t"]))


def complaining(forgery):
    return {rule for rule, (_, complaints) in judge(forged(forgery)).items() if complaints}


def small_problems():
    clean, spoiled = (list(small.unexcused(forged(forgery))) for forgery in ({}, {"outcome 8": UNKNOWN}))
    if small.too_many_failed(clean) or small.too_many_failed(spoiled + clean * 1000):
        yield "the bound for small networks objects to fewer than 1 failure in 1,000"
    if not small.too_many_failed(spoiled + clean * 100):
        yield "the bound for small networks misses more than 1 failure in 1,000"


def suspend_problems():
    if "delivery.send_is_answered" in complaining(FROZEN | answered_at(75)):
        yield "the time for which a request lay before a frozen router is counted against it"

    def is_void(forgery):
        return suspends.excuse(forged(forgery), complaining(forgery))

    timeout = {"outcome 2": UNKNOWN | dict(t=10), "closed": None, "suspend": line(5, "suspend")}
    if not is_void(timeout):
        yield "a timeout that spans a suspend does not make a run void"
    for other in (
        {"suspend": line(1, "suspend")},
        {"suspend": line(26, "suspend")},
        {"outcome 2": UNKNOWN | dict(t=10, reason="peer_full")},
        {"lookup": dict(version=1)},
    ):
        if is_void(timeout | other):
            yield f"a suspend excuses {other}"


def hidden_forms(secret):
    """The secret as a program might keep it, encoded here without the search's help."""
    texts = [secret.hex(), secret.hex().upper(), str(struct.unpack(">4q", secret)), str(struct.unpack("<4q", secret))]
    for whole in (b"?" * before + secret + b"??" for before in range(5)):
        texts += [encode(whole).decode() for encode in (base64.b32encode, base64.b64encode, base64.urlsafe_b64encode)]
        texts.append(base64.b32encode(whole).decode().lower())
    longs = [struct.pack(order + "q", word) + b"header" for order in "<>" for word in struct.unpack(">4q", secret)]
    return [secret, secret[::-1], *longs] + [
        text.encode(code) for text in texts for code in ("ascii", "utf-16-le", "utf-16-be")
    ]


def search_problems():
    draw = random.Random(1).randbytes
    secret = draw(32)
    needles = Needles({"secret": secret})
    if needles.found_in(draw(100_000)):
        yield "the search finds a secret in random bytes"
    for place, form in enumerate(hidden_forms(secret)):
        if not needles.found_in(draw(place) + form + draw(9)):
            yield f"the search misses {form}"


def run():
    problems = [f"{rule} wrongly objects to {change}" for change in [{}, *MUST_PASS] for rule in complaining(change)]
    problems += [f"{rule} misses {forgery}" for rule, forgery in FORGERIES if rule not in complaining(forgery)]
    problems += [f"{rule} has no forgery" for rule in RULES.keys() - dict(FORGERIES).keys()]
    problems += search_problems()
    problems += small_problems()
    problems += suspend_problems()
    print("\n".join(problems) or f"Self-test: {len(RULES)} rules caught {len(FORGERIES)} forgeries.", flush=True)
    return not problems
