"""The audit's two suites."""

from audit.forgeries import AUDIT_SAMPLE, SMALL_SAMPLE
from audit.plans import PLANS, play_audit
from audit.record import AuditRecord, SmallRecord
from audit.selftests import bound_problems, search_problems, suspend_problems
from audit.small import play_small
from common.settings import args
from common.suite import Suite, Unisolated, load_all

load_all("router.rules")
load_all("audit.rules")


def _choose() -> list[str]:
    if args.routers < 16:
        raise ValueError("--routers must be at least 16")
    return []


AUDIT = Suite(
    "audit",
    "The five promises, with misbehaving applications, overload, and a search of relays' heaps",
    play_audit,
    {plan: "" for plan in PLANS if plan != "short"},
    {"short": "--routers 16"},
    [("routers", 30, "at least 16"), ("minutes", 5.0, "how long the storm lasts")],
    _choose,
    AuditRecord,
    samples=[AUDIT_SAMPLE],
    other_tests=[suspend_problems, search_problems],
    probe="nft add table ip probe",
    unisolated=Unisolated.RUNS,
)

SMALL = Suite(
    "small",
    "scenarios/small.json, with --testnet and without; an odd seed kills every floodfill",
    play_small,
    {"testnet": "", "public": ""},
    # Saves 3 minutes a round. Off because it runs less of the scenario. Turn it on for a short check, as ./check does.
    # See journal/measurements/small-network-on-real-processes.md.
    options=[("quick", False, "3.5 minutes a round, where the scenario takes 6.5")],
    record=SmallRecord,
    samples=[SMALL_SAMPLE],
    other_tests=[bound_problems],
    jobs=4,
    probe="ip tuntap add mode tun",
    unisolated=Unisolated.IS_SKIPPED,
)
