"""Fixed sequences of faults. Each story has a newsroom of its own, and records a claim for each promise that it tries."""
from world import MAYBE_MORE

STORIES = {}


def story(part, also_with_three=False):
    """A story has two hosts unless it asks for more."""

    def add(tell):
        async def with_three(room):
            room.size = 3
            await tell(room)

        STORIES[tell.__name__] = part, tell
        if also_with_three:
            STORIES[tell.__name__ + "_of_three"] = part, with_three
        return tell

    return add


def first_thread(inbox):
    return inbox.rows[0]["thread"]


def warned(said):
    return said.code or said.says(MAYBE_MORE)


def told_of_loss(visit, stored):
    return visit.says(f"Still stored there, with any files: {stored}.") and visit.says("may have lost")
