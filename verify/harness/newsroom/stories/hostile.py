"""One host runs an altered program, which keeps all that it is sent, and tells the lies of the lab's `LyingHost`."""

import functools
from asyncio import sleep
from collections.abc import Awaitable, Callable, Sequence

from common.processes import build_hostile
from newsroom.commands import Said, whole
from newsroom.files import file_of
from newsroom.room import Room
from newsroom.routers import Router
from newsroom.sentences import FILES_LOST, FILES_MISSING, MAY_HAVE_LOST
from newsroom.story import STORIES, Story, first_thread, story, warned


def among_three_and_two(tell: Story) -> Story:
    """The plan `hostile` tells it with three hosts, and `hostile-of-two` with two."""

    @functools.wraps(tell)
    async def with_three(room: Room) -> None:
        room.size = 3
        await tell(room)

    STORIES[tell.__name__ + "_of_two"] = "hostile-of-two", tell
    return story("hostile")(with_three)


async def open_with_a_liar(room: Room, hosts: int = 0, desks: Sequence[str] = ("Ada",)) -> list[Router]:
    """The liar comes first, and is honest until it is told otherwise.

    Closing the room searches all that it was sent."""
    liar, *others = await room.open(hosts, desks)
    liar.environment["HOLLOWMERE_JAVA_OPTS"] = f"{build_hostile('host')} -Dhostile.folder={liar.dir}"
    liar.restart()
    if not await room.settled() or not (liar.dir / "seen").exists():
        raise RuntimeError("the altered host never came up")
    return [liar, *others]


def lie(host: Router, *lies: str) -> None:
    (host.dir / "next").write_text("".join(f"{name}\n" for name in lies))
    (host.dir / "next").rename(host.dir / "orders")


async def patiently(look: Callable[[], Awaitable[Said]], letter: Said) -> Said:
    """A reader who is warned that there may be more, or that files are missing, looks again."""
    for _ in range(3):
        shown = await look()
        if whole(shown, letter) or not (warned(shown) or shown.row(letter.msg)):
            break
    return shown


def noticed(letter: Said, reading: Said) -> object:
    """Whether its writer was told that it failed, or its reader that something may be missing."""
    return letter.code or warned(reading) or (reading.row(letter.msg) and reading.says(*FILES_MISSING))


async def converse_through(room: Room, *rounds: list[str]) -> None:
    """In each round the liar tells these lies, while a tip and its reply pass, each with a file.

    Two hosts need each other for everything, so there the liar may stop mail, but never unnoticed or for good."""
    liar, *_ = await open_with_a_liar(room)
    letters, may_stop = [], room.size == 2
    for lies in rounds:
        lie(liar, *lies)
        letters.append(tip := await room.send("s", file_of(100_000)))
        inbox = await patiently(lambda: room.inbox("Ada"), tip)
        passed = not tip.code and whole(inbox, tip)
        room.claim("T54", passed or (may_stop and noticed(tip, inbox)), f"{lies} hides no tip", tip, inbox)
        if not passed:
            continue
        letters.append(reply := await room.reply("Ada", first_thread(inbox), file_of(100_000)))
        visit = await patiently(lambda: room.replies("s"), reply)
        unhidden = whole(visit, reply) or (may_stop and noticed(reply, visit))
        room.claim("T54", unhidden, f"{lies} hides no reply", reply, visit)
        written = {each.msg: each.sum for each in letters}
        for shown in inbox, visit:
            names = [row["msg"] for row in shown.rows if "msg" in row]
            true = all(written.get(row["msg"]) == row["sum"] for row in shown.rows if "msg" in row)
            room.claim("T54", true and len(set(names)) == len(names), f"{lies} forges and repeats nothing", shown)
        room.claim("T54", not inbox.says(MAY_HAVE_LOST, FILES_LOST), f"{lies} raises no warning of loss", inbox)
    if may_stop:
        lie(liar)
        inbox, visit = await room.inbox("Ada"), await room.replies("s")
        for sent in (each for each in letters if not each.code):
            shown = inbox if sent.kind == "send" else visit
            room.claim("T54", whole(shown, sent), "what was called sent arrives once the lies end", sent, shown)


@among_three_and_two
async def a_host_alters_and_repeats_answers(room: Room) -> None:
    await converse_through(room, ["FLIPPED_BIT"], ["LAST_ANSWER"], ["FIRST_ANSWER"])


@among_three_and_two
async def a_host_signs_for_mail_and_denies_it(room: Room) -> None:
    await converse_through(room, ["FALSE_RECEIPT"], ["DENIAL"], ["FALSE_RESTART"])


@among_three_and_two
async def a_host_answers_at_the_last_moment(room: Room) -> None:
    await converse_through(room, ["DELAY"])


@among_three_and_two
async def a_host_lists_nothing_or_for_ever(room: Room) -> None:
    await converse_through(room, ["HIDING"], ["ENDLESS_LISTING"])


@story("hostile")
async def one_of_only_two_hosts_lies(room: Room) -> None:
    """Two hosts need each other for everything, so the liar can stop mail. It must not hide any unnoticed."""
    liar, _ = await open_with_a_liar(room, hosts=2)
    tips = []
    for name in "HIDING", "FALSE_RECEIPT", "DENIAL":
        lie(liar, name)
        tip, inbox = await room.send("s"), await room.inbox("Ada")
        room.claim("T54", tip.code or whole(inbox, tip) or warned(inbox), f"{name} hides no tip unnoticed", tip, inbox)
        tips += [tip] * (not tip.code)
    lie(liar)
    inbox = await room.inbox("Ada")
    room.claim("T54", all(whole(inbox, tip) for tip in tips), "all that was called sent arrives", inbox)


@among_three_and_two
async def a_host_keeps_what_was_deleted(room: Room) -> None:
    liar, *_ = await open_with_a_liar(room, desks=("Ada", "Ben"))
    tip = await room.sent("s")
    thread = first_thread(await room.inbox("Ada"))
    lie(liar, "FALSE_DELETION")
    erased = await room.desk("delete", "Ada", thread)
    await sleep(20)
    for who in "Ada", "Ben":
        inbox = await room.inbox(who)
        room.claim("T54", not erased.code and not inbox.row(tip.msg), f"{who} is not served it again", erased, inbox)


@among_three_and_two
async def a_host_shows_an_old_roster(room: Room) -> None:
    liar, *honest = await open_with_a_liar(room, desks=("Ada", "Ben"))
    await room.sent("s")
    await room.sign("remove-journalist", "Ben")
    await room.publish()
    lie(liar, "FIRST_ANSWER")
    both = await room.send("t")
    newer = both.rows[-1]["readers"] == ["Ada"] if not both.code else room.size == 2
    room.claim("T54", newer, "the newer roster wins", both)
    for host in honest[:-1]:
        host.pause()
        two = await room.send("v")
        room.claim("T54", two.code or two.rows[-1]["readers"] == ["Ada"], "and so it does beside one honest host", two)
    honest[-1].pause()
    alone = await room.send("u")
    for host in honest:
        host.resume()
    told = (
        alone.code
        or "Ben" not in alone.rows[-1]["readers"]
        or alone.says("Not all of the newsroom’s servers", "could not be checked")
    )
    room.claim("T54", told, "alone, it cannot show the old one without a warning", alone)


@story("hostile")
async def a_host_hides_that_the_others_lost_mail(room: Room) -> None:
    liar, *honest = await open_with_a_liar(room, hosts=3)
    await room.desk("list", "Ada")
    old = [host.snapshot() for host in room.hosts]
    tip = await room.sent("s")
    for host in room.hosts:
        host.kill()
    for host, disk in zip(room.hosts, old):
        host.replace_disk(disk)
    lie(liar, "FALSE_CONTINUITY")
    for host in room.hosts:
        host.start()
    await room.settled(*honest)
    inbox = await room.inbox("Ada")
    room.claim("T54", not inbox.row(tip.msg) and inbox.says(MAY_HAVE_LOST), "the desk is warned all the same", inbox)
