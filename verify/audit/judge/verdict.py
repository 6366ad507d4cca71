"""Applies every rule to a record, and prints the result."""

import collections
import json

from . import admission, delivery, freshness, health, linkage, mailboxes, restart, suspends  # noqa: F401 (rules)
from .history import History, percentile
from .rules import RULES

PASSED, FAILED = 0, 1
VOID = 75  # EX_TEMPFAIL: the run failed only because the machine was suspended, and shows nothing.


def worst(statuses):
    return max(statuses, key=(PASSED, VOID, FAILED).index)


def judge(history):
    """Returns {rule: (cases examined, complaints)}."""
    left_out = tuple(f"{event.rules}." for event in history.events["not_judged"])
    results = {name: list(check(history)) for name, check in RULES.items() if not name.startswith(left_out)}
    return {name: (len(cases), [case for case in cases if case]) for name, cases in results.items()}


def spread(values):
    p50, p99 = percentile(values, 0.5), percentile(values, 0.99)
    return f"{len(values)}, p50 {p50:.2f} s, p99 {p99:.2f} s, max {max(values):.2f} s"


def figures(history):
    events, searches, count = history.events, history.events["search"], collections.Counter
    yield (
        "faults",
        dict(count(event.what for event in events["begin"]) + count(f"{event.disk} disk" for event in events["start"])),
    )
    yield "sent", f"{len(history.messages)}, {sum(message.size for message in history.messages.values()) >> 20} MiB"
    yield "delivered", len(events["delivered"])
    yield "failed", dict(count(f"{event.outcome}/{event.reason}" for event in events["failed"]))
    yield "rejected", dict(count(event.error for event in events["rejected"]))
    if waits := admission.waits(history, 0, history.end):
        yield "between undisturbed ends", f"{spread(waits)}, {waits.count(float('inf'))} failed"
    yield (
        "lookups",
        f"{len(events['lookup'])} answered, {dict(count(event.error for event in events['lookup_failed']))}",
    )
    for within, label in ((None, "all restarts"), ("healthy", "healthy restarts"), ("half", "restarts with half dead")):
        if seconds := [seconds for _, _, seconds in restart.times(history, within)]:
            yield label, spread(seconds)
    yield (
        "builds",
        {
            name: admission.total(history, f"own_builds_{name}")
            for name in ("built", "refused", "unreachable", "timed_out")
        },
    )
    if events["build"]:
        sent, lost = (sum(counts) for counts in zip((0, 0), *((at.sent, len(at.lost)) for at in events["carried"])))
        answers = dict(count(event.answer for event in events["build"]))
        yield "the audit's own tunnels", f"{answers}, {lost} of {sent} datagrams lost"
    yield "most memory", f"{max((event.mib for event in events['memory']), default=0)} MiB"
    for event in events["starved"]:
        yield f"starved router {event.router}", f"kept waiting {event.waiting_share:.0%} of the time"
    yield (
        "searched",
        f"{sum(search.size for search in searches) >> 20} MiB in {dict(count(at.place for at in searches))}",
    )
    yield "the audit's longest lag", f"{max((lag.t - lag.since for lag in events['lag']), default=0):.2f} s"
    for event in events["skipped"]:
        yield "SKIPPED", event.what
    for event in events["not_judged"]:
        yield "NOT JUDGED", f"{event.rules}: {event.why}"


def report(path):
    """Returns the exit status."""
    with open(path) as lines:
        history = History(map(json.loads, lines))
    for name, value in figures(history):
        print(f"  {name}: {value}")
    results = judge(history)
    for name, (cases, complaints) in results.items():
        if cases:
            print(f"{'FAIL' if complaints else 'ok':4} {name}: {len(complaints)} of {cases}")
        for complaint in complaints[:4]:
            print(f"       {complaint}")
    broken = [name for name, (_, complaints) in results.items() if complaints]
    status = PASSED if not broken else VOID if suspends.excuse(history, broken) else FAILED
    words = {VOID: "VOID: the machine was suspended.", FAILED: "FAILED."}
    print(f"{words[status]} The record is {path}" if broken else "Every promise held.", flush=True)
    return status
