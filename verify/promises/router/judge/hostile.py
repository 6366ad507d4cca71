"""What hostile routers must not achieve. Every other rule holds among them too, with no excuse."""

from judge.history import APP, DEAD, NET, home
from judge.rules import OUTCOME_S, RESTART_S

FORGED = "duplicate order-or-gap wrong-bytes-or-ends receipt-without-ack datagram-wrong bytes-wrong-or-cut-short stale-version expired-lease false-not-found".split()


def check_hostile(h):
    """Comes after the other rules, whose findings it reads."""
    for betrayal in h.spans["hostile", None]:
        found = {rule for rule, _ in h.bad}
        h.need(not found & set(FORGED), "hostile-forges-or-repeats", sorted(found & set(FORGED)))
        h.need("relay-holds-destination" not in found, "hostile-reads")
        for dest in {s.to for s in h.calls["send"] if (s.to or "").startswith(("plain", "box"))}:
            times = sorted(s.last.t for s in h.confirmed[dest] if s.last.t > betrayal.since)
            for since, till in zip([betrayal.since, *times], [*times, h.spans["calm", None][0].t]):
                faults = h.during(DEAD + NET + APP, home(dest), since, till)
                since = max([since, *(fault.t + RESTART_S - OUTCOME_S for fault in faults)])
                h.need(till - since < OUTCOME_S, "hostile-silences", dest, f"for {till - since:.0f}s", h.when(since))
