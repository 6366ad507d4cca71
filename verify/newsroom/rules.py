"""The promises. Each rule yields one (kept, description) for each case that it examined."""

import collections
import itertools
import math
import re

import sentences
from history import describe, shown
from sentences import said

RULES = []


def rule(function):
    RULES.append(function)
    return function


def final(history, readings):
    return [reading for reading in readings if reading["began"] > history.settled]


def missing_on_desks(history, listings):
    for listing in listings:
        held = set(shown(listing))
        for text, letter in history.letters.items():
            if history.is_for(letter, listing["who"]) and history.must_exist(letter, listing):
                yield text in held, f"{describe(listing)} lacks {describe(letter)}"


def missing_at_sources(history, visits):
    for visit in visits:
        for reply in history.about(visit, "reply"):
            if history.must_exist(reply, visit):
                yield reply["text"] in shown(visit), f"{describe(visit)} lacks {describe(reply)}"


def unwarned(readings):
    return [reading for reading in readings if reading["code"] == 0 and not said(reading, sentences.MAY_BE_MORE)]


@rule
def confirmed_letters_reach_desks(history):
    yield from missing_on_desks(history, final(history, history.listings))


@rule
def confirmed_replies_reach_sources(history):
    yield from missing_at_sources(history, final(history, history.kinds["replies"]))


@rule
def files_arrive_or_are_warned_of(history):
    for listing in history.listings:
        for held in listing["letters"]:
            letter = history.letters.get(held["text"])
            if letter and letter["files"] and listing["who"] in history.staff and history.must_exist(letter, listing):
                warned = said(listing, sentences.FILES_MISSING) and listing["began"] < history.settled
                yield not held["files_missing"] or warned, f"{describe(listing)} lacks files of {describe(letter)}"


@rule
def letters_are_shown_once(history):
    for reading in history.readings:
        for text, count in collections.Counter(shown(reading)).items():
            yield count == 1, f"{describe(reading)} shows {text} {count} times"


@rule
def letters_are_intact(history):
    for listing in history.listings:
        threads = {}
        for held in listing["letters"]:
            letter = history.letters.get(held["text"])
            yield (
                letter is not None
                and held["from"] == ("source" if letter["kind"] == "send" else letter["who"])
                and threads.setdefault(held["thread"], letter["conversation"]) == letter["conversation"]
                and set(held["files"]) <= set(letter["files"])
                and len(held["files"]) + held["files_missing"] == len(letter["files"])
            ), f"{describe(listing)} has {held['text']} altered"
    for visit in history.kinds["replies"]:
        replies = {reply["text"]: reply for reply in history.about(visit, "reply")}
        authors = re.findall(r"^(\w+), .*\n  (\S.*)$", visit["out"], re.MULTILINE)
        for author, text in authors:
            yield text in replies and replies[text]["who"] == author, f"{describe(visit)} has {text} altered"
        if visit["code"] == 0 and authors:
            sent = [replies[text] for _, text in authors if text in replies]
            told = said(visit, sentences.FILES_DELETED)
            kept = [reply for reply in sent if not (told and history.may_be_deleted(reply, visit["ended"]))]
            least, most = ({file for reply in some for file in reply["files"]} for some in (kept, sent))
            yield least <= set(visit["saved"]) <= most, f"{describe(visit)} saved other files than were sent"


@rule
def receipts_name_the_readers(history):
    for tip in history.kinds["send"]:
        if tip["code"] == 0:
            readers = set(history.readers(tip))
            opened = {listing["who"] for listing in history.listings if tip["text"] in shown(listing)}
            owed = {desk for desk in history.staff if history.is_for(tip, desk)}
            yield bool(readers) and opened | owed <= readers, f"{describe(tip)} names only {sorted(readers)}"


@rule
def what_was_not_sent_never_arrives(history):
    everything = {text for reading in history.readings for text in shown(reading)}
    for text, letter in history.letters.items():
        if said(letter, sentences.NOT_SENT):
            yield text not in everything, f"{describe(letter)} arrived"


@rule
def what_may_arrive_is_said_to(history):
    everything = {text for reading in history.readings for text in shown(reading)}
    for text, letter in history.letters.items():
        if letter["code"] == 1:
            admitted = said(letter, sentences.MAY_HAVE_ARRIVED + sentences.REPLY_KEPT)
            yield admitted or text not in everything, f"{describe(letter)} failed without saying so, and arrived"


@rule
def a_listing_without_a_warning_is_complete(history):
    yield from missing_on_desks(history, unwarned(history.listings))


@rule
def replies_without_a_warning_are_complete(history):
    yield from missing_at_sources(history, unwarned(history.kinds["replies"]))


@rule
def a_source_is_told_how_many_tips_arrived(history):
    for visit in history.kinds["replies"]:
        tips = history.about(visit, "send")
        count = re.search(sentences.TIP_COUNT[0] + r"(\d+)", visit["err"])
        if count or said(visit, sentences.NOTHING_STORED):
            most = sum(tip["began"] < visit["ended"] and not said(tip, sentences.NOT_SENT) for tip in tips)
            least = 0 if said(visit, sentences.MAY_BE_MORE) else sum(history.must_exist(tip, visit) for tip in tips)
            told = int(count[1]) if count else 0
            yield least <= told <= most, f"{describe(visit)} counts {told}, not {least} to {most}"


def erasures(history):
    """Each letter that somebody was told is gone from the hosts, with the command that said so."""
    for command in history.kinds["delete"]:
        if said(command, sentences.ERASED_ON_HOSTS):
            # The thread is erased, and not merely what this desk happened to have fetched.
            start = {"began": command["began"], "ended": command["began"]}
            letters = (letter for kind in ("send", "reply") for letter in history.about(command, kind))
            confirmed = (letter["text"] for letter in letters if history.must_exist(letter, start))
            for text in {*command["seen"], *confirmed}:
                yield text, command
    for visit in history.kinds["replies"]:
        if visit["delete"] and visit["code"] == 0:
            for text in shown(visit):
                yield text, visit


def split_listings(history, desk, instant):
    """The listing that shows all that a desk may have held at an instant, and the listings after it."""
    before = [listing for listing in history.listings_of(desk) if listing["ended"] <= instant]
    later = [listing for listing in history.listings_of(desk) if listing["ended"] > instant]
    since = before[-1]["ended"] if before else -math.inf
    fetched_since = any(c["who"] == desk and since < c["ended"] and c["began"] < instant for c in history.commands)
    return (later[:1], later[1:]) if fetched_since else (before[-1:], later)


@rule
def what_the_hosts_erased_is_never_fetched(history):
    for text, command in erasures(history):
        for visit in history.about(command, "replies"):
            if visit["began"] > command["ended"]:
                yield text not in shown(visit), f"{describe(visit)} shows {text} after {describe(command)}"
        for desk in history.desks:
            known, later = split_listings(history, desk, command["ended"])
            if later and not any(text in shown(listing) for listing in known):
                kept = not any(text in shown(listing) for listing in later)
                yield kept, f"{desk} fetched {text} after {describe(command)}"


@rule
def what_a_desk_erased_stays_gone(history):
    for command in history.kinds["delete"]:
        if said(command, sentences.ERASED_HERE):
            for listing in history.listings_of(command["who"]):
                if listing["began"] > command["ended"]:
                    back = set(command["seen"]) & set(shown(listing))
                    yield not back, f"{describe(listing)} shows {sorted(back)} after {describe(command)}"


@rule
def only_its_owner_erases_from_a_desk(history):
    for desk in history.desks:
        for before, after in itertools.pairwise(history.listings_of(desk)):
            if before.get("desk") != after.get("desk"):
                continue
            gone = set(shown(before)) - set(shown(after))
            for command in history.kinds["delete"]:
                between = command["who"] == desk and before["ended"] < command["began"] < after["began"]
                if between and not said(command, sentences.NOTHING_DELETED):
                    gone -= set(command["seen"])
            yield not gone, f"{describe(after)} no longer has {sorted(gone)}"


@rule
def a_removed_journalist_is_not_sealed_to_or_heard(history):
    for start, end in history.absences():
        for command in history.kinds["send"] + history.kinds["replies"]:
            if start < command["began"] and command["ended"] < end and command["code"] == 0:
                named = re.search(rf"\b{history.visitor}\b", command["out"])
                if not said(command, sentences.PROVISIONAL):
                    yield not named, f"{describe(command)} names {history.visitor}"


@rule
def a_provisional_tip_needs_consent_and_a_warning(history):
    for tip in history.kinds["send"]:
        if said(tip, sentences.PROVISIONAL):
            yield tip["agreed"], f"{describe(tip)} is provisional without consent"
            warned = said(tip, sentences.UNCHECKED_ROSTER + sentences.ONE_ROSTER)
            yield warned, f"{describe(tip)} is provisional without a warning"


@rule
def a_removed_journalist_never_fetches_a_later_tip(history):
    for start, end in history.absences():
        for tip in history.kinds["send"]:
            for listing in history.listings_of(history.visitor):
                if start < tip["began"] < listing["ended"] < end:
                    yield tip["text"] not in shown(listing), f"{describe(listing)} shows {describe(tip)}"


@rule
def a_source_is_told_how_many_tips_are_stored(history):
    for visit in history.kinds["replies"]:
        count = re.search(sentences.STORED_COUNT[0] + r"(\d+)", visit["err"])
        if count:
            tips = [tip for tip in history.about(visit, "send") if not history.destroyed(tip, visit["began"])]
            erased = {text for text, command in erasures(history) if command["ended"] < visit["began"]}
            begun = [tip for tip in tips if tip["began"] < visit["ended"] and not said(tip, sentences.NOT_SENT)]
            most = sum(tip["text"] not in erased for tip in begun)
            least = sum(history.must_exist(tip, visit) for tip in tips)
            yield least <= int(count[1]) <= most, f"{describe(visit)} counts {count[1]}, not {least} to {most}"
        elif visit["code"] == 0 and said(visit, sentences.TIP_COUNT):
            yield said(visit, sentences.MAY_BE_MORE), f"{describe(visit)} does not say how many tips are stored"


@rule
def the_loss_of_every_copy_is_warned_of(history):
    for loss in history.total_losses[:1]:
        for desk in history.desks:
            after = [listing for listing in unwarned(history.listings_of(desk)) if listing["began"] > loss["ended"]]
            if after:
                since = [it for it in history.listings_of(desk) if loss["began"] < it["ended"] <= after[0]["ended"]]
                warned = any(said(listing, sentences.MAY_HAVE_LOST) for listing in since)
                yield warned, f"{describe(after[0])} does not warn of the loss"
        for visit in unwarned(history.kinds["replies"]):
            letters = history.about(visit, "send") + history.about(visit, "reply")
            if any(history.destroyed(letter, visit["began"]) for letter in letters):
                warned = said(visit, sentences.MAY_HAVE_LOST + sentences.NOTHING_STORED)
                yield warned, f"{describe(visit)} does not warn of the loss"


@rule
def small_files_are_fetched_first(history):
    for listing in history.listings + history.kinds["interrupted_list"]:
        for held in listing["letters"]:
            if held["files_missing"] and held["text"] in history.letters:
                sizes = history.letters[held["text"]].get("sizes", {})
                lacking = [size for file, size in sizes.items() if file not in held["files"]]
                kept = all(sizes[file] <= min(lacking) for file in held["files"] if file in sizes)
                # That listing was killed after a megabyte had arrived.
                kept &= listing["kind"] == "list" or min(lacking) > 1 << 20
                yield kept, f"{describe(listing)} lacks a small file of {held['text']}"


@rule
def the_notice_lasts_until_the_files_are_fetched(history):
    for notice in history.kinds["notice"]:
        earlier = [listing for listing in history.listings if listing["ended"] < notice["began"]]
        whole = {held["text"] for listing in earlier for held in listing["letters"] if not held["files_missing"]}
        sent = {tip["text"] for tip in history.kinds["send"] if tip["code"] == 0 and tip["ended"] < notice["began"]}
        waiting = bool(sent - whole)
        yield (sentences.NOTICE[0] in notice["text"]) == waiting, f"the notice at {notice['t']:.1f} s is wrong"


@rule
def an_upload_outlasts_its_host(history):
    for fault in history.kinds["fault"]:
        for tip in history.kinds["send"]:
            if fault["what"] == "pause_in_upload" and tip["began"] < fault["began"] < tip["ended"]:
                yield tip["code"] == 0, f"{describe(tip)} failed, though only one host was paused"


@rule
def alarms_are_true(history):
    for command in history.commands:
        false = said(command, sentences.NEVER_TRUE) and not command["clock_days"]
        false |= said(command, sentences.NOT_A_READER) and command["who"] in history.staff
        false |= said(command, sentences.WRONG_DATE) and not command["clock_days"]
        false |= said(command, sentences.MAY_HAVE_LOST) and not history.may_have_overlapped(command["ended"])
        if said(command, sentences.REPLIES_HIDDEN):
            false |= all(reply["who"] != history.visitor for reply in history.about(command, "reply"))
        yield not false, f"{describe(command)} says {command['err'][-200:]!r}"


@rule
def nobody_sends_under_a_wrong_date(history):
    for letter in history.letters.values():
        if letter["clock_days"] and not letter["killed"]:
            yield letter["code"] == 1, f"{describe(letter)} was sent with a clock {letter['clock_days']} days off"


@rule
def warnings_clear(history):
    for status in history.kinds["status"]:
        clear = status["code"] == 0 and "newsroom" not in (status["out"] + status["err"]).lower()
        yield clear, f"{describe(status)}: {status['out']!r}"
    for command in history.commands:
        if command["calm"] and command["kind"] == "send":
            yield said(command, sentences.TWO_COPIES), f"{describe(command)} has no two receipts"
        elif command["began"] > history.settled and command["who"] != history.visitor:
            clear = command["code"] == 0 and not said(command, sentences.PASSING_WARNINGS)
            yield clear, f"{describe(command)} still says {command['err'][-200:]!r}"


@rule
def failures_are_explicit(history):
    for command in history.commands:
        if not command["killed"]:
            explained = command["code"] == 0 or (command["code"] == 1 and "hollowmere: " in command["err"])
            explained &= "Exception" not in command["err"]
            yield explained, f"{describe(command)} ended with {command['err'][-200:]!r}"
    for event in history.kinds["host_exited"]:
        yield False, f"host {event['host']} had ended by itself at {event['t']:.1f} s"
    yield bool(history.kinds["finished"]), "the run did not finish"


@rule
def disks_hold_no_plaintext(history):
    for search in history.kinds["disks"]:
        yield not search["plaintext"], f"plaintext in {search['plaintext']}"
        yield not search["left_by_sources"], f"a source left {search['left_by_sources']}"
