"""What may be done on the word of one host."""

from asyncio import gather, sleep

from newsroom.commands import whole
from newsroom.room import Room
from newsroom.sentences import NOT_SENT
from newsroom.story import first_thread, story, warned


@story("hosts")
async def replies_wait_for_a_second_host(room: Room) -> None:
    _, two = await room.open()
    await room.sent("s")
    thread = first_thread(await room.inbox("Ada"))
    earlier, unfetched = await room.reply("Ada", thread), await room.sent("t")
    two.kill()
    inbox, visit = await room.inbox("Ada"), await room.replies("s")
    room.claim("T64", whole(inbox, unfetched) and warned(inbox), "a desk fetches tips, with a warning", inbox)
    room.claim("T64", not visit.row(earlier.msg) and warned(visit), "no reply is shown, nor called absent", visit)
    for refused in await gather(*(room.send(f"u{no}", options=[f"--{no}send-unchecked"]) for no in ("no-", ""))):
        room.claim("T57", refused.code and refused.says(*NOT_SENT), "no tip is sent, even with consent", refused)
    later = await room.reply("Ada", thread)
    room.claim("T64", later.code, "no reply is sent", later)
    two.start()
    await room.settled()
    await room.desk("list", "Ada")
    visit = await room.replies("s")
    room.claim("T3", whole(visit, earlier), "the earlier reply is shown once both are back", visit)
    room.claim("T4", whole(visit, later) == later.says("has been kept"), "the later one only if kept", later, visit)


@story("hosts")
async def a_source_consents_to_an_old_roster(room: Room) -> None:
    one, two = await room.open(desks=("Ada", "Ben"))
    old = one.snapshot()
    await room.sign("remove-journalist", "Ben")
    await room.publish()
    two.kill()
    one.come_back(old)
    await sleep(25)
    refused = await gather(*(room.send(f"s{no}", options=[f"--{no}send-unchecked"]) for no in ("no-", "")))
    for promise in "T33", "T57":
        nothing = all(tip.code and tip.says(*NOT_SENT) for tip in refused)
        room.claim(promise, nothing, "no tip is sealed, even with consent", *refused)
    two.start()
    await room.settled()
    tip = await room.sent("s")
    room.claim("T33", tip.rows[-1]["readers"] == ["Ada"], "once both are back, it is sealed to his colleague", tip)
    former, inbox = await room.inbox("Ben"), await room.inbox("Ada")
    room.claim("T64", not former.row(tip.msg), "no honest host gives it to him", former)
    alone = whole(inbox, tip) and not any(inbox.row(each.msg) for each in refused)
    room.claim("T1", alone, "his colleague reads it, and none that was refused", tip, inbox)


@story("hosts")
async def a_source_consents_to_two_old_rosters(room: Room) -> None:
    one, two, three = await room.open(3, desks=("Ada", "Ben"))
    old = one.snapshot(), two.snapshot()
    await room.sign("remove-journalist", "Ben")
    await room.publish()
    for host in three, two, one:
        host.kill()
    for host, disk in zip((one, two), old):
        host.come_back(disk)
    await sleep(25)
    refused, tip = await gather(*(room.send(f"s{no}", options=[f"--{no}send-unchecked"]) for no in ("no-", "")))
    room.claim("T33", refused.code and refused.says(*NOT_SENT), "without consent no tip is sealed", refused)
    room.claim("T20", not tip.code and tip.says("cannot check"), "with consent it is, after a warning", tip)
    marked = not tip.code and tip.rows[-1]["provisional"] and tip.rows[-1]["readers"] == ["Ada", "Ben"]
    room.claim("T20", marked, "the receipt names the one who has left, and says that the list is unchecked", tip)
    early = await room.inbox("Ben")
    three.start()
    await room.settled()
    late, inbox = await room.inbox("Ben"), await room.inbox("Ada")
    room.claim("T64", not early.row(tip.msg) and not late.row(tip.msg), "no honest host gives it to him", early, late)
    room.claim("T20", whole(inbox, tip), "his colleague reads it", tip, inbox)
