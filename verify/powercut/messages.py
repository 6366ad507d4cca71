"""The messages, the record of what became of them, and the verdict on that record."""

import base64
import collections
import hashlib
import json


def body(key, attempt):
    """Each try at a key differs, so that a later one cannot hide the loss of one that was confirmed."""
    noise = hashlib.shake_128(f"{key} {attempt}".encode())
    return base64.b64encode(f"{key} {attempt} ".encode() + noise.digest(8 * noise.digest(1)[0])).decode()


def identify(data):
    key, attempt, _ = base64.b64decode(data).split(b" ", 2)
    return key.decode(), int(attempt)


def note(what, mailbox, key, attempt, **more):
    print(json.dumps(dict(what=what, mailbox=mailbox, key=key, attempt=attempt, **more)), flush=True)


def judge(paths):
    lines = collections.defaultdict(lambda: collections.defaultdict(list))
    back = []
    for path in paths:
        for line in map(json.loads, path.read_text().splitlines()):
            lines[line["what"]][line["mailbox"], line["key"]].append(line)
            if line["what"] == "stored" and (line["mailbox"], line["key"]) in lines["acknowledged"]:
                back.append(line)
    confirmed, unknown, stored = lines["confirmed"], lines["unknown"], lines["stored"]

    def first(records, message):
        return min((line["attempt"] for line in records.get(message, [])), default=float("inf"))

    wrong = {
        "lost": [message for message in confirmed if first(stored, message) > first(confirmed, message)],
        "stored_twice": [message for message, copies in stored.items() if len({copy["at"] for copy in copies}) > 1],
        "back_after_ack": back,
        "damaged": [message for message, copies in stored.items() if not all(copy["intact"] for copy in copies)],
        "unsettled": [message for message in {*unknown, *stored} if message not in confirmed],
    }
    figures = {
        "confirmed": len(confirmed),
        "confirmed_again": sum(len(receipts) > 1 for receipts in confirmed.values()),
        "unknown_at_first": len(unknown),
        "stored_without_a_receipt": sum(first(stored, message) < first(confirmed, message) for message in stored),
        "stored": len(stored),
        "shown_again": sum(len(copies) > 1 for copies in stored.values()),
    }
    print(json.dumps(figures | {name: len(found) for name, found in wrong.items()}))
    return bool(confirmed) and not any(wrong.values())
