"""Applies every rule, and prints a verdict for each plan and each promise."""

import collections
import json

from judge.delivery import check_arrivals, check_outcomes
from judge.health import check_processes, check_recovery, check_restarts
from judge.history import History
from judge.hostile import check_hostile
from judge.lookups import check_lookups
from judge.requests import check_requests
from judge.rules import RULES, STATED_LIMITS
from judge.visits import check_datagrams, check_visits


def judge(events):
    """Returns what was broken, how many cases each rule examined, and a summary."""
    h = History(events)
    check_arrivals(h)
    check_outcomes(h)
    check_requests(h)
    check_lookups(h)
    check_restarts(h)
    check_recovery(h)
    check_visits(h)
    check_datagrams(h)
    check_processes(h)
    check_hostile(h)
    waits = sorted(s.last.t - s.asked for s in h.late) or [0]
    return (
        h.bad,
        h.looked,
        (
            f"accepted={sum(bool(s.ok) for s in h.calls['send'])} confirmed={len(h.heard['delivered'])} failed={len(h.heard['failed'])} "
            f"slowest={h.slowest:.1f}s restarts={len(h.restarts)} slowest_restart={max(h.restarts, default=0):.1f}s calm_p90={waits[len(waits) * 9 // 10]:.1f}s "
            f"lookups={sum(bool(c.ok) for c in h.calls['lookup'])} visits={len(h.of['visit'])} datagrams={len(h.of['datagram'])} "
            f"most_memory={max((e.mib for e in h.of['memory']), default=0)}MiB"
        ),
    )


def report(folders, judged):
    broken, examined = collections.defaultdict(lambda: collections.defaultdict(list)), collections.Counter()
    for folder, (bad, looked) in zip(folders, judged):
        examined.update(looked)
        for rule, evidence in bad:
            broken[rule][folder.name].append(evidence)
    print()
    for number in sorted({*range(1, 61), *RULES.values()}):
        rules = [rule for rule, n in RULES.items() if n == number]
        found = [
            f"{rule}{' (a stated limit)' * (rule in STATED_LIMITS)} in "
            + ", ".join(f"{plan} x{len(cases)}" for plan, cases in broken[rule].items())
            for rule in rules
            if broken.get(rule)
        ]
        count = sum(examined[rule] for rule in rules)
        print(
            f"R{number:<3}",
            "BROKEN: " + "; ".join(found) if found else f"kept ({count:,} cases)" if count else "not checked",
        )
    return (
        2
        if "checker-error" in broken
        else int(any(cases for rule, cases in broken.items() if rule not in STATED_LIMITS))
    )


def judge_folder(folder):
    try:
        events = [json.loads(line) for line in (folder / "history.jsonl").read_text().splitlines()]
    except OSError as error:
        events = [{"kind": "checker_error", "what": repr(error)}]
    errors = [("checker-error", e["what"]) for e in events if e["kind"] == "checker_error"]
    bad, looked, summary = (errors, {}, "") if errors else judge(events)
    lines = [
        f"{folder.name}: {'COULD NOT RUN' if errors else 'BROKEN' if {rule for rule, _ in bad} - STATED_LIMITS else 'kept'} {summary}"
    ]
    lines += [f"    {e['what']}" for e in events if e["kind"] == "measured"]
    for rule, count in collections.Counter(rule for rule, _ in bad).items():
        lines.append(
            f"    R{RULES.get(rule, '?')} {rule}{' (a stated limit)' * (rule in STATED_LIMITS)} x{count}: "
            + "; ".join([evidence for r, evidence in bad if r == rule][:3])
        )
    print("\n".join(lines), flush=True)
    return bad, looked
