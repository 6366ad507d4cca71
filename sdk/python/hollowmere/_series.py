import secrets
from dataclasses import dataclass, field


@dataclass(slots=True)
class Series:
    """Numbers the messages to one peer across their streams, so that no failed one is shown after a later one."""

    id: int = field(default_factory=lambda: secrets.randbits(53))
    written: int = 0  # It counts refused ones too, so it is never too low.
    first: int = 0  # Of the present stream.
    failed: int = 0  # Just before that.
    kept: int = 0  # One more than the last that has a receipt.

    def begin_stream(self) -> None:
        self.first = self.written
        self.failed = self.written - self.kept

    def on_delivered(self, seq: int) -> None:
        self.kept = self.first + seq + 1
