import logging
from typing import Literal

LOG = logging.getLogger("hollowmere")

Outcome = Literal["not_delivered", "unknown"]


class HollowmereError(Exception):
    """`code` is one of the application socket's errors, or `disconnected`."""

    def __init__(self, code: str, hint: str) -> None:
        super().__init__(f"{code}: {hint}")
        self.code = code
        self.hint = hint


class Failed(HollowmereError):
    """A message has no receipt. Its `outcome` is `not_delivered` only when that is certain."""

    def __init__(self, code: str, outcome: Outcome, hint: str = "") -> None:
        fate = "The message was not delivered." if outcome == "not_delivered" else "The message may have arrived."
        super().__init__(code, f"{fate} {hint}".rstrip())
        self.outcome = outcome
