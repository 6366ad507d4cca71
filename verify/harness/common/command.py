"""The command line."""

import argparse
from collections.abc import Mapping
from pathlib import Path

from common.launcher import play_inside, run_plans
from common.rules import RULES
from common.selftest import self_test
from common.settings import ROOT, args
from common.suite import Suite, known
from common.verdict import INCOMPLETE, KEPT, judge_folder, report, worst

USAGE = """usage: run SUITE [PLAN...] [OPTION...]    play plans, and judge them; by default the suite's usual ones
       run SUITE --judge FOLDER...        judge kept runs again
       run SUITE --help                   its plans and options
       run self-test                      show, with no network, that every rule can fail

Exit: 0 kept, 1 broken, 2 incomplete, 75 void because the machine was suspended.

suites:"""


def _parser(suite: Suite) -> argparse.ArgumentParser:
    def listed(plans: Mapping[str, str]) -> str:
        return "".join(f"\n  {name:18}{words}" for name, words in plans.items()) or " none"

    parser = argparse.ArgumentParser(
        f"run {suite.name}",
        description=suite.summary,
        epilog=f"usual plans:{listed(suite.plans)}\n\nonly when named:{listed(suite.named_plans)}",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("plans", nargs="*", metavar="PLAN")
    add("--judge", type=Path, nargs="+", metavar="FOLDER", help="only judge the histories under these")
    add("--out", type=Path, help="keep every run here (default: only those with a failure, in a temporary folder)")
    add(
        "--hollowmere",
        type=lambda path: Path(path).resolve(),
        default=ROOT / "hollowmere",
        help="the launcher to check",
    )
    add("--stop-at", type=float, help="a Unix time at which to stop, judge, and call it incomplete")
    add("--plan", help=argparse.SUPPRESS)
    for name, default, what in (
        ("seed", 1, "fixes the draws, but not the scheduling"),
        ("rounds", 1, "seeds for each plan"),
        ("jobs", suite.jobs, "plans at a time"),
        *suite.options,
    ):
        if default is False:
            add(f"--{name}", action="store_true", help=what)
        else:
            add(f"--{name}", type=type(default), default=default, help=what + f" (default {default})" * bool(default))
    return parser


def main(suites: dict[str, Suite], words: list[str]) -> int:
    if words == ["self-test"]:
        return worst([self_test(suite, suites.values()) for suite in suites.values() if RULES[suite.name].weights])
    if not words or words[0] not in suites:
        print(USAGE, *(f"  {name:10}{suite.summary}" for name, suite in suites.items()), sep="\n")
        return KEPT if words == ["--help"] else INCOMPLETE
    suite, given = suites[words[0]], words[1:]
    parser = _parser(suite)
    parser.parse_intermixed_args(given, args)
    if args.plan:
        play_inside(suite)
        return KEPT
    if args.judge:
        folders = [file.parent for folder in args.judge for file in sorted(folder.rglob("history.jsonl"))]
        if not folders:
            parser.error("there is no history.jsonl there")
        return report(suite, {str(folder): judge_folder(suite, folder) for folder in folders})
    try:
        known(args.plans, [*suite.plans, *suite.named_plans])
        implied = suite.choose()
        if min(args.rounds, args.jobs) < 1:
            raise ValueError("--rounds and --jobs must be at least 1")
    except ValueError as error:
        parser.error(str(error))
    tested = self_test(suite, suites.values())
    return worst([tested, run_plans(suite, args.plans or implied or list(suite.plans), given)])
