"""Tells whether a failed run says nothing, because the whole machine was suspended under messages that were waiting.

Promise 1 requires such a message to fail, but the rules that count failures allow none between ends that stay up.
"""

from . import delivery

# The wall clock can be stepped this long after the machine has woken.
NOTICED_WITHIN_S = 15


def spans_a_suspend(history, message):
    outcome = message.outcomes[0] if message.outcomes else None
    return getattr(outcome, "reason", None) == "timeout" and any(
        message.t <= suspend.t <= outcome.t + NOTICED_WITHIN_S for suspend in history.events["suspend"]
    )


def explain(history, messages):
    """Whether some of these failed, and each of those timed out across a suspend, or came behind one that did."""
    first_failures = [
        next(each for each in history.streams[message.session, message.stream] if not each.delivered)
        for message in messages
        if not message.delivered
    ]
    return bool(first_failures) and all(spans_a_suspend(history, message) for message in first_failures)


def excuse(history, broken_rules):
    """No other rule is ever excused."""
    return set(broken_rules) == {"delivery.failing_is_rare"} and explain(history, delivery.unexcused(history))
