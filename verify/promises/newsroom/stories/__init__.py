"""Fixed sequences of faults. Each story has a newsroom of its own, and records a claim for each promise that it tries."""
from world import MAYBE_MORE

STORIES = {}


def story(part):
    return lambda f: STORIES.setdefault(f.__name__, (part, f))[1]


def first_thread(inbox):
    return inbox.rows[0]["thread"]


def warned(said):
    return said.code or said.says(MAYBE_MORE)


def told_of_loss(visit, stored):
    return visit.says(f"Still stored there, with any files: {stored}.") and visit.says("may have lost")
