import time
from collections import OrderedDict
from dataclasses import dataclass

from hollowmere._connection import Line
from hollowmere._letter import Letter

MAX_BYTES = 64 << 20
MAX_MAILBOXES = 4096
KEEP_SECONDS = 6 * 86_400  # A mailbox knows a key for seven days.


@dataclass(frozen=True, slots=True)
class Doubt:
    number: int
    until: float
    fields: Line
    content: bytes
    size: int


class Resends:
    """Keyed letters to mailboxes that failed as `unknown`. A host may have one, and show it after later mail.

    So a copy of each leads the peer's next stream: a mailbox shows only one of the two, and before what follows either.
    Any other receiver would show both.
    """

    def __init__(self) -> None:
        self._mailboxes: OrderedDict[str, None] = OrderedDict()
        self._doubts: dict[str, dict[str, Doubt]] = {}  # By peer and key.
        self._bytes = 0

    def on_receipt(self, peer: str, letter: Letter, kind: str) -> None:
        self._mailboxes.pop(peer, None)
        if kind != "acknowledged":
            self._mailboxes[peer] = None
            if len(self._mailboxes) > MAX_MAILBOXES:
                self._mailboxes.popitem(last=False)
        if letter.fields.get("key") in self._doubts.get(peer, ()):
            self._forget(peer, letter.fields["key"])

    def on_unknown(self, peer: str, letter: Letter) -> None:
        key = letter.fields.get("key")
        is_mailbox = peer in self._mailboxes or peer.startswith("hollowmere:drop:")
        if key is None or not is_mailbox or key in self._doubts.get(peer, ()):
            return
        doubt = Doubt(letter.number, letter.made_at + KEEP_SECONDS, letter.fields, letter.content, letter.size)
        self._doubts.setdefault(peer, {})[key] = doubt
        self._bytes += doubt.size
        while self._bytes > MAX_BYTES:
            oldest = next(iter(self._doubts))
            self._forget(oldest, next(iter(self._doubts[oldest])))

    def copies_for(self, peer: str) -> list[Letter]:
        copies = []
        for key, doubt in sorted(self._doubts.get(peer, {}).items(), key=lambda item: item[1].number):
            if doubt.until < time.time():
                self._forget(peer, key)
            else:
                copies.append(Letter(doubt.content, doubt.fields))
                copies[-1].receipt.add_done_callback(lambda receipt: receipt.exception())
        return copies

    def _forget(self, peer: str, key: str) -> None:
        self._bytes -= self._doubts[peer].pop(key).size
        if not self._doubts[peer]:
            del self._doubts[peer]
