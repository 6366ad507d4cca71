"""Fixed sequences of faults.

Each story has a newsroom of its own, and records a claim for each promise that it tries."""

from collections.abc import Awaitable, Callable
from typing import Any

from newsroom.commands import Said
from newsroom.room import Room
from newsroom.sentences import MAYBE_MORE

Story = Callable[[Room], Awaitable[None]]
STORIES: dict[str, tuple[str, Story]] = {}  # By name, each with its plan.


def story(part: str, also_with_three: bool = False) -> Callable[[Story], Story]:
    """A story has two hosts unless it asks for more."""

    def add(tell: Story) -> Story:
        async def with_three(room: Room) -> None:
            room.size = 3
            await tell(room)

        STORIES[tell.__name__] = part, tell
        if also_with_three:
            STORIES[tell.__name__ + "_of_three"] = part, with_three
        return tell

    return add


def first_thread(inbox: Said) -> Any:
    return inbox.rows[0]["thread"]


def warned(said: Said) -> Any:
    return said.code or said.says(MAYBE_MORE)


def told_of_loss(visit: Said, stored: int) -> Any:
    return visit.says(f"Still stored there, with any files: {stored}.") and visit.says("may have lost")
