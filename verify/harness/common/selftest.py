"""Shows that every rule can fail: it passes a correct history, and catches a forgery of it."""

from collections.abc import Iterable, Iterator

from common.rules import RULES
from common.suite import Forgery, Line, Sample, Suite, line
from common.verdict import INCOMPLETE, KEPT, judge


def complaints(suite: Suite, sample: Sample, forgery: Forgery) -> set[str]:
    return set(judge(suite, suite.record(sample.forged(forgery))).broken)


def forgeries_of(suite: Suite) -> list[tuple[Sample, str, Forgery]]:
    """Its own, and a wrong answer for each rule that judges facts."""
    found = [(sample, rule, forgery) for sample in suite.samples for rule, forgery in sample.forgeries]
    first = suite.samples[0] if suite.samples else Sample({}, [])
    for rule in RULES[suite.name].facts:
        found.append((first, rule, [line("fact", 20, rule=rule.split()[1], what="forged", got=1, allowed=[2])]))
    return found


def _problems(suite: Suite, forged_anywhere: set[str]) -> Iterator[str]:
    for sample in suite.samples:
        for harmless in [list[Line](), *sample.harmless]:
            yield from (f"{rule} wrongly objects to {harmless}" for rule in complaints(suite, sample, harmless))
    for sample, rule, forgery in forgeries_of(suite):
        if rule not in complaints(suite, sample, forgery):
            yield f"{rule} misses {forgery}"
    yield from (f"{rule} has no forgery" for rule in RULES[suite.name].weights.keys() - forged_anywhere)
    for test in suite.other_tests:
        yield from test(suite)


def self_test(suite: Suite, suites: Iterable[Suite]) -> int:
    """A rule that several suites share needs a forgery in one of them."""
    problems = list(_problems(suite, {rule for each in suites for _, rule, _ in forgeries_of(each)}))
    fine = f"{len(RULES[suite.name].weights)} rules, and all {len(forgeries_of(suite))} forgeries are caught"
    print(f"Self-test of {suite.name}:", "\n    ".join(["FAILED", *problems]) if problems else fine, flush=True)
    return INCOMPLETE if problems else KEPT
