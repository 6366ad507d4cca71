"""Applies a suite's rules to a history, and prints a verdict for each run and each promise."""

import collections
import dataclasses
import itertools
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from common.history import load_history
from common.record import Record
from common.rules import RULES, Rules, Weight
from common.suite import Suite

KEPT, BROKEN, INCOMPLETE = 0, 1, 2
VOID = 75  # EX_TEMPFAIL: the run failed only because the machine was suspended, and shows nothing.
WORDS = {KEPT: "kept", VOID: "VOID: the machine was suspended", INCOMPLETE: "INCOMPLETE", BROKEN: "BROKEN"}


def worst(statuses: Iterable[int]) -> int:
    return max(statuses, key=list(WORDS).index)


def over_one_in_1000(failed: int, cases: int) -> bool:
    """With no cases nothing was shown, which is a failure too."""
    return not cases or 1000 * failed > cases


@dataclasses.dataclass
class Verdict:
    plan: str = ""
    status: int = KEPT
    examined: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)
    broken: dict[str, list[str]] = dataclasses.field(default_factory=dict)  # The evidence, by rule.


def _cases(rules: Rules, record: Record) -> Iterator[tuple[Any, ...]]:
    for check in rules.checks:
        yield from check(record)
    by_name = {rule.split()[1]: rule for rule in rules.facts}
    for e in record.of["fact"]:
        yield by_name[e.rule], e.got in e.allowed, f"{e.what}: {e.got}, not {' or '.join(map(str, e.allowed))}"
    for e in record.of["claim"]:
        yield f"{e.promise} {e.room}: {e.what}", e.kept, e.evidence


def judge(suite: Suite, record: Record) -> Verdict:
    rules, verdict = RULES[suite.name], Verdict(record.entries[0].plan or "", broken=record.broken)
    for rule, kept, *evidence in _cases(rules, record):
        verdict.examined[rule] += 1
        if not kept:
            verdict.broken.setdefault(rule, []).append(" ".join(map(record.describe, evidence)))
    weights = {rules.weights.get(rule, Weight.PROMISE) for rule in verdict.broken}
    if weights and record.is_void(set(verdict.broken)):
        verdict.status = VOID
    elif Weight.PROMISE in weights:
        verdict.status = BROKEN
    if Weight.PRECONDITION in weights or record.of["checker_error"]:
        verdict.status = worst([verdict.status, INCOMPLETE])
    return verdict


def judge_folder(suite: Suite, folder: Path) -> Verdict:
    lines: list[dict[str, Any]] = []
    try:
        record = suite.record(lines := load_history(folder))
        verdict, summary = judge(suite, record), " ".join(f"{k}={v}" for k, v in record.figures().items())
    except (OSError, ValueError, LookupError) as error:  # The plan broke off before there was enough to judge.
        verdict, summary = Verdict(status=INCOMPLETE), f"it cannot be judged: {error!r}"
    said = [f"{folder.name}: {WORDS[verdict.status]} {summary}"]
    for kind, label in ("measured", "   "), ("skipped", "SKIPPED:"), ("checker_error", "    ERROR"):
        said += [f"{label} {line['what']}" for line in lines if line["kind"] == kind][:40]
    for rule, evidence in sorted(verdict.broken.items()):
        said.append(f"    {_title(suite, rule)} x{len(evidence)}: " + "; ".join(evidence[:3])[:900])
    print("\n".join(said) + "\n", end="", flush=True)  # In one write, since runs end together.
    return verdict


def _title(suite: Suite, rule: str) -> str:
    return rule + str(RULES[suite.name].weights.get(rule, Weight.PROMISE).value)


def report(suite: Suite, verdicts: dict[str, Verdict]) -> int:
    """Prints a line for each promise, and gives the exit status."""
    examined = sum((verdict.examined for verdict in verdicts.values()), collections.Counter[str]())
    promises = {*suite.promises, *(rule.split()[0] for rule in [*RULES[suite.name].weights, *examined])}
    unchecked = []
    for promise in sorted(promises, key=lambda promise: (promise[0], int(promise[1:]))):
        rules = [rule for rule in examined if rule.split()[0] == promise]
        found = [
            f"{_title(suite, rule).partition(' ')[2]} in {name} x{len(verdict.broken[rule])}"
            for rule in rules
            for name, verdict in verdicts.items()
            if rule in verdict.broken
        ]
        if count := sum(examined[rule] for rule in rules):
            print(f"{promise:4}", "BROKEN: " + "; ".join(found) if found else f"kept ({count:,} cases)")
        else:
            unchecked.append(promise)
    if unchecked:
        print("Not checked:", *unchecked)
    status = worst([*(verdict.status for verdict in verdicts.values()), *_pooled(suite, list(verdicts.values()))])
    print(WORDS[status].upper())
    return status


def _pooled(suite: Suite, verdicts: list[Verdict]) -> Iterator[int]:
    valid = [verdict for verdict in verdicts if verdict.status != VOID]
    rules = [rule for rule, weight in RULES[suite.name].weights.items() if weight is Weight.PER_MILLE]
    for rule, plan in itertools.product(rules, sorted({verdict.plan for verdict in valid})):
        rounds = [verdict for verdict in valid if verdict.plan == plan]
        failed, cases = sum(len(v.broken.get(rule, ())) for v in rounds), sum(v.examined[rule] for v in rounds)
        print(f"{_title(suite, rule)}: {failed} of {cases} in all rounds of {plan}")
        yield BROKEN if over_one_in_1000(failed, cases) else KEPT
