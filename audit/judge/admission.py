"""Promise 5: overload is refused, not accepted and dropped."""

import math

from .delivery import unexcused
from .history import percentile
from .rules import rule


def growth(history, counter, since=0, until=math.inf):
    """How much a counter grew at each router. It starts again at each of a router's starts."""
    last, grown = {}, {}
    for event in sorted(history.events["status"] + history.events["start"], key=lambda event: event.t):
        value = event.counters.get(counter, 0) if event.kind == "status" else 0
        if since <= event.t <= until:
            grown[event.router] = grown.get(event.router, 0) + max(0, value - last.get(event.router, 0))
        last[event.router] = value
    return grown


def total(history, counter, since=0, until=math.inf):
    return sum(growth(history, counter, since, until).values())


def waits(history, since, until):
    return [
        (message.delivered or math.inf) - message.t for message in unexcused(history) if since <= message.t <= until
    ]


def confirmed_rate(history, since, until):
    return sum(since <= event.t <= until for event in history.events["delivered"]) / (until - since)


@rule
def nothing_reserved_is_dropped(history):
    for router, cells in growth(history, "cells_dropped_in_reservation").items():
        yield cells and f"router {router} dropped {cells} cells within reservations"


@rule
def overload_is_refused(history):
    for begin, end in history.spans("overload"):
        for counter in ("builds_refused", "own_builds_refused"):  # As relays count it, and as owners hear it.
            yield not total(history, counter, begin, end) and f"{counter} did not grow during the overload"


@rule
def builds_are_answered(history):
    """No router is stopped or cut off while relays are overloaded or starved, so every build must get an answer."""
    starved = [(event.since, event.t) for event in history.events["starved"][:1]]
    for begin, end in history.spans("overload") + starved:
        unanswered = total(history, "own_builds_timed_out", begin, end)
        yield unanswered and f"{unanswered} builds timed out between {begin:.0f} and {end:.0f} s"


@rule
def short_of_cpu_refuses(history):
    """A relay is short of CPU if a thread of it was ready to run, and kept waiting, for most of the time."""
    for event in history.events["starved"]:
        if event.waiting_share > 0.5:
            took, refused = (
                growth(history, name, event.since, event.t + 5).get(event.router, 0)
                for name in ("builds_accepted", "builds_refused")
            )
            yield (
                took
                and not refused
                and f"router {event.router} waited {event.waiting_share:.0%}, took {took} builds, refused none"
            )


@rule
def goodput_holds(history):
    for begin, end in history.spans("overload"):
        before = confirmed_rate(history, begin - 25, begin)
        for since in range(int(begin), int(end) - 14, 15):
            rate = confirmed_rate(history, since, since + 15)
            yield (
                rate < before and f"{rate:.0f} confirmed a second from {since} s, against {before:.0f} before the surge"
            )


@rule
def waits_recover(history):
    """Normal is within twice the earlier p90, and a tenth of a second."""
    for begin, end in history.spans("overload"):
        before, after = (
            percentile(waits(history, *span), 0.9) for span in ((begin - 25, begin - 5), (end + 30, end + 50))
        )
        yield (
            not after <= 2 * before + 0.1
            and f"the p90 wait was {before:.2f} s before, and {after:.2f} s half a minute after"
        )
