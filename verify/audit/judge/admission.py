"""Promise 5: overload is refused, not accepted and dropped."""

import math

from .delivery import unexcused
from .history import describe, percentile
from .rules import rule

ON_TIME_S = 1
MEMORY_MIB = 192 + 80  # The largest heap, and all that a quiet router may use: see journal/decisions/router-footprint.md.
CREDIT_TIMEOUT_S = 20


def pressures(history):
    """When routers were short of bandwidth, or of CPU."""
    return history.spans("overload") + history.spans("starving")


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
def reserved_cells_arrive(history):
    """A starved relay can be silent until its links fail. A tunnel may then end with what was in it, if it says so."""
    for event in history.events["carried"]:
        starved = event.broken and any(
            history.during(["starved"], hop, event.broken - CREDIT_TIMEOUT_S, event.broken) for hop in event.path
        )
        lost = [sent for sent in event.lost if not (starved and sent >= event.broken - CREDIT_TIMEOUT_S)]
        yield (lost or event.broken and not starved) and (
            f"the tunnel through {event.path} lost {len(lost)} of {event.sent} datagrams; broken at: {event.broken}"
        )
    if history.events["build"]:
        yield not history.events["carried"] and "the audit got no tunnel of its own"


@rule
def strangers_are_answered(history):
    for event in history.events["build"]:
        yield not event.answer and f"no answer to the audit's build through {event.path}, at {event.asked:.0f} s"


@rule
def overload_is_refused(history):
    for begin, end in history.spans("overload"):
        for counter in ("builds_refused", "own_builds_refused"):  # As relays count it, and as owners are told.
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


def chat_fates(history):
    """Yields (when it was sent, when it ended, whether it failed) for all that the chat had to say to anyone online."""
    for message in history.messages.values():
        failure = message.rejected or next((end for end in message.outcomes if end.kind == "failed"), None)
        reason = failure and (failure.error if message.rejected else failure.reason)
        hung_up_on = message.purpose == "answer" and reason == "stream_closed"
        if message.purpose != "surge" and (not message.to or message.to in history.holders) and not hung_up_on:
            yield message.t, message.delivered or (failure.t if failure else math.inf), bool(failure)
    for event in history.events["given_up"]:  # The rest of a conversation that a failure cut short.
        if event.to in history.holders:
            for turn in range(1, event.unsent + 1):
                yield event.t + event.gap * turn, event.t + event.gap * turn, True


def missing(history, since, until):
    """The chat's messages that failed in an interval, or were overdue at its end."""
    return sum(
        (failed and since <= ended <= until) or sent + ON_TIME_S <= until < ended
        for sent, ended, failed in chat_fates(history)
    )


@rule
def goodput_holds(history):
    """The rate may fall below that before the surge only as far as the chat itself happened to offer less."""
    chat = [message for message in history.messages.values() if message.purpose != "surge"]
    for begin, end in pressures(history):
        before = confirmed_rate(history, begin - 25, begin)
        for since in range(int(begin), int(end) - 14, 15):
            until = since + 15
            served = sum(since <= (message.delivered or math.inf) <= until for message in chat)
            rate, offered = confirmed_rate(history, since, until), (served + missing(history, since, until)) / 15
            yield rate < min(before, offered) and (
                f"{rate:.1f} confirmed a second from {since} s, against {before:.1f} before, and {offered:.1f} offered"
            )


@rule
def waits_recover(history):
    """Normal is within twice the earlier p90, and a tenth of a second."""
    for begin, end in pressures(history):
        before, after = (
            percentile(waits(history, *span), 0.9) for span in ((begin - 25, begin - 5), (end + 30, end + 50))
        )
        yield (
            not after <= 2 * before + 0.1
            and f"the p90 wait was {before:.2f} s before, and {after:.2f} s half a minute after"
        )


@rule
def a_crowd_spares_others(history):
    """A stream that was open before the crowd came loses nothing, nor does one that opens 30 s after it has gone."""
    for message in history.messages.values():
        if message.purpose == "regular":
            yield not message.delivered and f"{describe(message)} got {message.rejected or message.outcomes}"


@rule
def memory_is_bounded(history):
    peaks = {event.router: event.mib for event in sorted(history.events["memory"], key=lambda event: event.mib)}
    for router, mib in peaks.items():
        yield mib > MEMORY_MIB and f"router {router} held {mib} MiB"
