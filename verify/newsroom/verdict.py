"""Applies every rule to records, and prints the violations and how much was examined."""

import collections

import sentences
from history import History
from rules import RULES
from sentences import said

SHOWN_PER_RULE = 4
COUNTED = ("TWO_COPIES", "ONE_COPY", "PROVISIONAL", "ERASED_ON_HOSTS", "MAY_BE_MORE", "MAY_HAVE_LOST")


def violations(history):
    return {rule.__name__: found for rule in RULES if (found := [what for kept, what in rule(history) if not kept])}


def report(paths):
    examined, broken, totals = collections.Counter(), collections.Counter(), collections.Counter()
    for path in paths:
        history = History.load(path)
        totals.update(activity(history))
        for rule in RULES:
            cases = list(rule(history))
            found = [what for kept, what in cases if not kept]
            examined[rule] += len(cases)
            broken[rule] += len(found)
            for what in found[:SHOWN_PER_RULE]:
                print(f"VIOLATION {path.parent.name}: {rule.__name__}: {what}")
    for rule in RULES:
        print(f"{rule.__name__.replace('_', ' '):<50}{examined[rule]:>8} examined{broken[rule]:>6} broken")
    print(", ".join(f"{count} {what}" for what, count in sorted(totals.items())))
    return not broken.total()


def activity(history):
    for fault in history.kinds["fault"]:
        yield f"fault {fault['what']}"
    yield from ("roster changes" for _ in history.kinds["roster"])
    for command in history.commands:
        yield command["kind"]
        if command["killed"]:
            yield "commands killed"
        if command["clock_days"]:
            yield "commands with a wrong clock"
        for name in COUNTED:
            if said(command, getattr(sentences, name)):
                yield f"told {name.lower()}"
