"""Shows that the judge can fail: a correct record passes, and for each rule a forged one does not."""

import re
from pathlib import Path

import sentences
from history import History
from rules import RULES
from verdict import violations

ROOT = Path(__file__).resolve().parents[2]
TEXTS = ROOT / "newsroom/src/main/resources/org/hollowmere/newsroom/text/text.properties"
HOST_WARNINGS = ROOT / "newsroom/src/main/java/org/hollowmere/newsroom/host/OperatorWarnings.java"
RECEIPT = f"{sentences.TWO_COPIES[0]}, and {sentences.READERS[0]}Ada, Dee."
PROVISIONAL = f"{RECEIPT} {sentences.PROVISIONAL[0]}."
COUNTS = f"{sentences.TIP_COUNT[0]}1. {sentences.STORED_COUNT[0]}1."
ANSWER = "Ada, January 5\n  reply\n"


def held(text, thread="a", author="source", files=()):
    return {"text": text, "thread": thread, "from": author, "files": list(files), "files_missing": 0}


def sample():
    """Conversation a is answered and kept, b is deleted, and c is never sent."""
    tip, junk, reply = held("tip", files=["f"]), held("junk", "b"), held("reply", author="Ada")
    visit = {"conversation": "a", "delete": False, "saved": [], "out": ANSWER, "err": COUNTS}
    refusal = "hollowmere: " + sentences.NOT_SENT[0]
    erased = sentences.ERASED_HERE[0] + sentences.ERASED_ON_HOSTS[0]
    steps = {
        "plan": ("plan", None, {"staff": ["Ada", "Dee"], "visitor": "Cy"}),
        "removal": ("roster", None, {"visitor_listed": False}),
        "publish": ("publish", "administrator", {"out": "2 of 2 hosts"}),
        "tip": ("send", "s", {"conversation": "a", "text": "tip", "files": ["f"], "out": RECEIPT}),
        "junk": ("send", "s", {"conversation": "b", "text": "junk", "files": [], "out": RECEIPT}),
        "unsent": ("send", "s", {"conversation": "c", "text": "unsent", "files": [], "code": 1, "err": refusal}),
        "notice": ("notice", None, {"text": sentences.NOTICE[0]}),
        "visitor's list": ("list", "Cy", {"letters": []}),
        "first list": ("list", "Ada", {"letters": [dict(tip), junk]}),
        "reply": ("reply", "Ada", {"conversation": "a", "text": "reply", "files": [], "out": sentences.TWO_COPIES[1]}),
        "first visit": ("replies", "s", visit),
        "delete": ("delete", "Ada", {"conversation": "b", "seen": ["junk"], "out": erased}),
        "status": ("status", "host 1", {}),
        "settled": ("settled", None, {}),
        "last list": ("list", "Ada", {"letters": [dict(tip), reply]}),
        "late list": ("list", "Dee", {"letters": [dict(tip), reply]}),
        "last visit": ("replies", "s", visit),
        "disks": ("disks", None, {"plaintext": [], "left_by_sources": []}),
        "finished": ("finished", None, {}),
    }
    command = {"code": 0, "killed": False, "calm": False, "clock_days": 0, "out": "", "err": ""}
    record = {}
    for index, (name, (kind, who, fields)) in enumerate(steps.items()):
        times = {"began": 2 * index, "ended": 2 * index + 1, "t": 2 * index + 1}
        record[name] = {"kind": kind} | times | (command | {"who": who} if who else {}) | fields
    return record


def change(step, **fields):
    return lambda record: record[step].update(fields)


def add(step, letter):
    return lambda record: record[step]["letters"].append(letter)


def change_tip(step, **fields):
    return lambda record: record[step]["letters"][0].update(fields)


def fault(what, **fields):
    """A fault that begins while the tip is being sent, unless the fields say otherwise."""
    event = {"kind": "fault", "what": what, "host": 1, "began": 6.5, "ended": 7} | fields
    return lambda record: record.update(fault=event)


def both(*forgeries):
    return lambda record: [forge(record) for forge in forgeries]


FORGERIES = [
    ("confirmed_letters_reach_desks", change("late list", letters=[])),
    ("confirmed_replies_reach_sources", change("last visit", out="")),
    ("files_arrive_or_are_warned_of", change_tip("first list", files=[], files_missing=1)),
    ("letters_are_shown_once", change("first visit", out=ANSWER * 2)),
    ("letters_are_intact", change_tip("late list", files=["other"])),
    ("letters_are_intact", change("first visit", out=ANSWER.replace("Ada", "Dee"))),
    ("letters_are_intact", change("reply", files=["never saved"])),
    ("receipts_name_the_readers", change("tip", out=RECEIPT.replace(", Dee", ""))),
    ("receipts_name_the_readers", change("junk", out=sentences.TWO_COPIES[0])),
    ("what_was_not_sent_never_arrives", add("late list", held("unsent", "c"))),
    ("what_may_arrive_is_said_to", change("tip", code=1, out="", err="hollowmere: No servers.")),
    ("a_listing_without_a_warning_is_complete", change("first list", letters=[])),
    ("replies_without_a_warning_are_complete", change("first visit", out="")),
    ("a_source_is_told_how_many_tips_arrived", change("first visit", err=sentences.NOTHING_STORED[0])),
    ("a_source_is_told_how_many_tips_arrived", change("first visit", err=sentences.TIP_COUNT[0] + "2.")),
    ("what_the_hosts_erased_is_never_fetched", add("late list", held("junk", "b"))),
    ("what_the_hosts_erased_is_never_fetched", change("first visit", delete=True)),
    ("what_the_hosts_erased_is_never_fetched", change("delete", conversation="a", seen=[])),
    ("what_a_desk_erased_stays_gone", add("last list", held("junk", "b"))),
    ("only_its_owner_erases_from_a_desk", change("last list", letters=[])),
    ("a_removed_journalist_is_not_sealed_to_or_heard", change("tip", out=RECEIPT.replace("Ada", "Ada, Cy"))),
    ("a_provisional_tip_needs_consent_and_a_warning", change("tip", out=PROVISIONAL, agreed=True)),
    (
        "a_provisional_tip_needs_consent_and_a_warning",
        change("tip", out=PROVISIONAL, agreed=False, err=sentences.UNCHECKED_ROSTER[0]),
    ),
    ("a_removed_journalist_never_fetches_a_later_tip", add("visitor's list", held("junk", "b"))),
    ("a_source_is_told_how_many_tips_are_stored", change("first visit", err=sentences.STORED_COUNT[0] + "0.")),
    ("a_source_is_told_how_many_tips_are_stored", change("first visit", err=sentences.STORED_COUNT[0] + "2.")),
    ("a_source_is_told_how_many_tips_are_stored", change("first visit", err=sentences.TIP_COUNT[0] + "1.")),
    ("the_loss_of_every_copy_is_warned_of", fault("every_disk_old", backed_up=0, began=11.2, ended=11.4)),
    (
        "small_files_are_fetched_first",
        both(change("tip", sizes={"f": 9, "small": 1}), change_tip("first list", files_missing=1)),
    ),
    ("the_notice_lasts_until_the_files_are_fetched", change("notice", text="")),
    ("the_notice_lasts_until_the_files_are_fetched", change("notice", began=99)),
    ("an_upload_outlasts_its_host", both(fault("pause_in_upload"), change("tip", code=1))),
    ("alarms_are_true", both(fault("restart"), change("last list", err=sentences.MAY_HAVE_LOST[0]))),
    ("alarms_are_true", change("unsent", err=sentences.NEVER_TRUE[0])),
    ("alarms_are_true", change("first visit", err=sentences.REPLIES_HIDDEN[0])),
    ("nobody_sends_under_a_wrong_date", change("tip", clock_days=3)),
    ("warnings_clear", change("last list", err=sentences.MAY_BE_MORE[0])),
    ("warnings_clear", change("status", out="The newsroom host has not caught up")),
    ("failures_are_explicit", change("unsent", code=-9)),
    ("disks_hold_no_plaintext", change("disks", plaintext=["host.db"])),
]


def run():
    faults = [f"the true record breaks {name}" for name in violations(History(list(sample().values())))]
    for name, forge in FORGERIES:
        record = sample()
        forge(record)
        if name not in violations(History(list(record.values()))):
            faults.append(f"{name} accepts a forged record")
    faults += [f"{rule.__name__} has no forged record" for rule in RULES if rule.__name__ not in dict(FORGERIES)]
    texts = re.sub(r"\\\n\s*", "", TEXTS.read_text()) + HOST_WARNINGS.read_text()
    known = [sentence for name, group in vars(sentences).items() if name.isupper() for sentence in group]
    faults += [f"the programs no longer say {sentence!r}" for sentence in known if sentence not in texts]
    print("\n".join(faults) or f"The judge accepts a correct record, and rejects each of {len(FORGERIES)} forged ones.")
    return not faults
