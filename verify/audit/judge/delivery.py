"""Promise 1: exactly once and in order, or an explicit failure within 60 s."""

import collections

from .history import DEADLINE_S, OUT_OF_ACTION, describe
from .rules import rule


def accepted(history):
    return [message for message in history.messages.values() if message.accepted is not None]


@rule
def send_is_answered(history):
    answered_until = {}
    for message in history.messages.values():
        # A request that is pipelined behind another on its stream may not be looked at until that one is answered.
        place = message.session, message.stream
        read = history.readable(message.sender.router, max(message.t, answered_until.get(place, 0)))
        due = history.due(message.sender.router, read + DEADLINE_S)
        answered = (
            message.rejected.t if message.rejected else message.accepted or min(message.sender.until, history.end)
        )
        answered_until[place] = answered
        yield answered > due and f"{describe(message)} had no reply for {answered - message.t:.1f} s"


@rule
def numbered_in_order(history):
    for messages in history.streams.values():
        numbered = [message for message in messages if message.accepted is not None]
        wrong = next((message for seq, message in enumerate(numbered) if message.seq != seq), None)
        yield wrong and f"{describe(wrong)} was accepted as number {numbered.index(wrong)} of its stream"


@rule
def one_outcome(history):
    for outcome in history.stray_outcomes:
        yield f"an outcome for nothing that was accepted: {outcome}"
    for message in accepted(history):
        yield len(message.outcomes) > 1 and f"{describe(message)} had {len(message.outcomes)} outcomes"


@rule
def outcome_in_time(history):
    for message in accepted(history):
        ended = message.outcomes[0].t if message.outcomes else min(message.sender.until, history.end)
        late = ended > history.due(message.sender.router, message.accepted + DEADLINE_S)
        yield late and f"{describe(message)} had no outcome for {ended - message.accepted:.1f} s"


@rule
def failure_ends_the_stream(history):
    for messages in history.streams.values():
        failed = None
        for message in messages:
            if failed:
                yield message.delivered and f"{describe(message)} was delivered, though #{failed.seq} failed"
            elif message.outcomes and not message.delivered:
                failed = message


@rule
def nothing_passes_a_refusal(history):
    for messages in history.streams.values():
        for refused, *later in (messages[place:] for place, message in enumerate(messages) if message.rejected):
            passed = next((message for message in later if message.accepted is not None), None)
            yield passed and f"{describe(passed)} was accepted, though {refused.id} got {refused.rejected.error}"


@rule
def closed_comes_last(history):
    """Only a mailbox's stored messages may follow it."""
    closed = {(event.session, event.stream): event.t for event in reversed(history.events["closed"])}
    for event in (event for kind in ("message", "delivered", "failed", "closed") for event in history.events[kind]):
        if (event.session, event.stream) in closed and not (event.kind == "message" and event.reader.mailbox):
            late = event.t > closed[event.session, event.stream]
            yield late and f"`{event.kind}` came after `closed` on {event.stream}, at {event.t:.1f} s"


@rule
def receipt_means_acknowledged(history):
    for message in accepted(history):
        if message.delivered and not history.mailbox_at(message.to):
            acked = any(ack.t <= message.delivered for seen in message.sightings for ack in history.acks(seen))
            yield not acked and f"{describe(message)} was confirmed before any application acknowledged it"


@rule
def not_delivered_is_certain(history):
    for message in history.messages.values():
        if message.rejected or any(getattr(outcome, "outcome", "") == "not_delivered" for outcome in message.outcomes):
            yield (
                message.sightings and f"{describe(message)} arrived, despite {message.rejected or message.outcomes[0]}"
            )


@rule
def right_bytes_and_ends(history):
    askers = {(seen.session, seen.stream): getattr(seen, "from") for seen in history.events["message"]}
    for seen in history.events["message"]:
        message = seen.message
        if not message:
            yield f"nobody sent {seen}"
            continue
        sent = message.digest, message.sender.address, message.to or askers.get((message.session, message.stream))
        got = seen.digest, getattr(seen, "from"), seen.reader.address
        yield sent != got and f"{describe(message)}: digest, from and to were {sent}, but it arrived as {got}"


@rule
def at_most_once(history):
    for message in history.messages.values():
        if message.sightings and not message.sightings[0].reader.mailbox:
            yield (
                len(message.sightings) > 1
                and f"{describe(message)} was handed over at {[seen.t for seen in message.sightings]}"
            )


@rule
def unbroken_prefix(history):
    shown = collections.defaultdict(list)
    for seen in history.events["message"]:
        if seen.message and not seen.reader.mailbox:
            shown[history.place(seen)].append(seen)
    for sightings in shown.values():
        first = sightings[0].message
        sent = [message.id for message in history.streams[first.session, first.stream] if not message.rejected]
        got = [(seen.seq, seen.id) for seen in sightings]
        yield got != list(enumerate(sent))[: len(got)] and f"the stream of {describe(first)} arrived as {got[:40]}"


@rule
def never_handed_over_late(history):
    for message in accepted(history):
        if not message.sightings:
            continue
        seen, deadline = message.sightings[0], message.accepted + DEADLINE_S
        if seen.reader.mailbox and (seen.queued or not _shown_as_it_was_stored(history, seen, deadline)):
            continue
        # The application can tell by the event's `deadline`. That excuses only a line that the router could not stop.
        if getattr(seen, "dropped", False) and _frozen_across(history, seen, deadline):
            continue
        if seen.queued and (getattr(seen, "dropped", False) or _clock_was_set(history, seen)):
            continue
        yield seen.t > history.seen_by(deadline) and (
            f"{describe(message)} was handed to router {seen.reader.router} after {seen.t - message.accepted:.1f} s"
        )


def _shown_as_it_was_stored(history, seen, deadline):
    """A mailbox may store a message in time and show it late, if its reader was away, slow, or frozen in between."""
    waiting = seen.reader.behaviour == "prompt" and seen.reader.opened < seen.message.t
    return waiting and not _frozen_across(history, seen, deadline)


def _clock_was_set(history, seen):
    """The deadline in a line that has been written is by the clock as it was then."""
    settings = history.events["clock"]
    return any(it.router == seen.reader.router and seen.message.t - 3 < it.t < seen.t for it in settings)


def _frozen_across(history, seen, deadline):
    return any(seen.message.t < begin < deadline < end for begin, end in history.spans("frozen", seen.reader.router))


def unexcused(history):
    """Ordinary messages to a prompt reader, with neither end disturbed from 45 s before the stream until 60 s after."""
    for messages in history.streams.values():
        for message in messages:
            holders = history.holders.get(message.to) if message.purpose == "talk" else None
            if not holders or holders[0].behaviour != "prompt":
                continue
            since, until = messages[0].t - 45, min(message.t + DEADLINE_S, history.end)
            ends = message.sender, holders[0]
            if not any(history.during((*OUT_OF_ACTION, "crowded"), end.router, since, until) for end in ends):
                if all(history.online_throughout(end.address, since, until) for end in ends):
                    yield message


@rule
def failing_is_rare(history):
    """Failing everything would keep the promise. One in a hundred is what the project allows in chaos."""
    messages = list(unexcused(history))
    failed = [message for message in messages if not message.delivered]
    if messages:
        reasons = collections.Counter(
            message.rejected.error
            if message.rejected
            else message.outcomes[0].reason
            if message.outcomes
            else "no outcome"
            for message in failed
        )
        yield len(failed) * 100 > len(messages) and (
            f"{len(failed)} of {len(messages)} unexcused failed, {dict(reasons)}; first {describe(failed[0])}"
        )
