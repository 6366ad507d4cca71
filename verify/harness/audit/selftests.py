"""Tests of the audit's judge that are no forgeries: the bound over rounds, void runs, and the search for secrets."""

import base64
import contextlib
import io
import random
import struct
from collections.abc import Iterator

from audit.forgeries import AUDIT_SAMPLE, SMALL_SAMPLE, UNKNOWN, Changes, answered_after_a_freeze
from audit.record import AuditRecord, SmallRecord
from common.needles import Needles
from common.selftest import complaints
from common.suite import Forgery, Suite, line
from common.verdict import BROKEN, KEPT, VOID, judge, report


def bound_problems(suite: Suite) -> Iterator[str]:
    def status(spoiled: int, clean: int) -> int:
        bad = judge(suite, SmallRecord(SMALL_SAMPLE.forged({"outcome 8": UNKNOWN})))
        good, bad.status = judge(suite, SmallRecord(SMALL_SAMPLE.forged({}))), KEPT  # Only the bound is tested here.
        with contextlib.redirect_stdout(io.StringIO()):
            return report(suite, {str(n): each for n, each in enumerate([bad] * spoiled + [good] * clean)})

    if status(0, 1) != KEPT or status(1, 1000) != KEPT:
        yield "the bound for small networks objects to fewer than 1 failure in 1,000"
    if status(1, 100) != BROKEN:
        yield "the bound for small networks misses more than 1 failure in 1,000"


def suspend_problems(suite: Suite) -> Iterator[str]:
    def is_void(forgery: Forgery) -> bool:
        return judge(suite, AuditRecord(AUDIT_SAMPLE.forged(forgery))).status == VOID

    if "R11 send-unanswered" in complaints(suite, AUDIT_SAMPLE, answered_after_a_freeze(75)):
        yield "the time for which a request lay before a frozen router is counted against it"
    timeout: Changes = {"outcome 2": UNKNOWN | dict(t=10), "closed": None, "suspend": line("suspend", 5)}
    if not is_void(timeout):
        yield "a timeout that spans a suspend does not make a run void"
    inexcusable: list[Changes] = [
        {"suspend": line("suspend", 1)},
        {"suspend": line("suspend", 26)},
        {"outcome 2": UNKNOWN | dict(t=10, reason="peer_full")},
        {"lookup": dict(version=1)},
    ]
    yield from (f"a suspend excuses {other}" for other in inexcusable if is_void(timeout | other))


def hidden_forms(secret: bytes) -> list[bytes]:
    """The secret as a program might keep it, encoded here without the search's help."""
    texts = [secret.hex(), secret.hex().upper(), str(struct.unpack(">4q", secret)), str(struct.unpack("<4q", secret))]
    for whole in (b"?" * before + secret + b"??" for before in range(5)):
        texts += map(bytes.decode, (base64.b32encode(whole), base64.b64encode(whole), base64.urlsafe_b64encode(whole)))
        texts.append(base64.b32encode(whole).decode().lower())
    longs = [struct.pack(order + "q", word) + b"header" for order in "<>" for word in struct.unpack(">4q", secret)]
    return [secret, secret[::-1], *longs] + [
        text.encode(code) for text in texts for code in ("ascii", "utf-16-le", "utf-16-be")
    ]


def search_problems(_: Suite) -> Iterator[str]:
    draw = random.Random(1).randbytes
    secret = draw(32)
    needles = Needles({"secret": secret})
    if needles.found_in(draw(100_000)):
        yield "the search finds a secret in random bytes"
    for place, form in enumerate(hidden_forms(secret)):
        if not needles.found_in(draw(place) + form + draw(9)):
            yield f"the search misses {form!r}"
