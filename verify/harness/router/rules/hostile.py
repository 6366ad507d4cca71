"""What hostile routers must not achieve. Every other rule holds among them too, with no excuse."""

from common.rules import Cases
from router.record import APP, DEAD, NET, OUTCOME_S, RESTART_S, RouterRecord, home, rule

FORGED = (
    "duplicate order-or-gap wrong-bytes-or-ends receipt-without-ack datagram-wrong bytes-wrong-or-cut-short "
    "stale-version expired-lease false-not-found"
).split()
rule.facts("R60 sends-to-private-address", "R60 amplifies")


@rule("R60 hostile-forges-or-repeats", "R60 hostile-reads", last=True)
def other_rules_hold_among_liars(h: RouterRecord) -> Cases:
    found = {name.split()[1] for name in h.broken}
    for _ in h.spans["hostile", None]:
        yield "R60 hostile-forges-or-repeats", found.isdisjoint(FORGED), sorted(found.intersection(FORGED))
        yield "R60 hostile-reads", "relay-holds-destination" not in found


@rule("R60 hostile-silences")
def no_address_is_silenced(h: RouterRecord) -> Cases:
    for betrayal in h.spans["hostile", None]:
        for dest in {s.to for s in h.calls["send"] if (s.to or "").startswith(("plain", "box"))}:
            times = sorted(s.last.t for s in h.confirmed[dest] if s.last.t > betrayal.since)
            for since, till in zip([betrayal.since, *times], [*times, h.spans["calm", None][0].t]):
                faults = h.during(DEAD + NET + APP, home(dest), since, till)
                since = max([since, *(fault.t + RESTART_S - OUTCOME_S for fault in faults)])
                yield till - since < OUTCOME_S, dest, f"for {till - since:.0f}s from {since - h.began:.0f}s"
