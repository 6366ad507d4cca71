"""A newsroom that 179b17f6 or bac96f4a made is upgraded by the changelog's steps."""

from asyncio import gather, sleep

from common.settings import args, rng
from newsroom.commands import cli, confirmed, joining, whole
from newsroom.files import file_of
from newsroom.room import Room
from newsroom.routers import relays
from newsroom.story import story


def change_programs() -> None:
    """From the one that is checked to the released one, or back."""
    args.hollowmere, args.released = args.released, args.hollowmere


@story("upgrade")
async def a_released_newsroom_is_upgraded(room: Room) -> None:
    one, two = await room.open(desks=("Ada", "Ben"))
    answered, junk = await gather(room.sent("s", file_of(3_000_000)), room.sent("junk"))
    inbox = await room.inbox("Ada")
    reply = await room.reply("Ada", thread := inbox.row(answered.msg)["thread"], file_of(5000))
    await room.desk("delete", "Ada", inbox.row(junk.msg)["thread"])
    await room.desk("backup", "Ada", backup := room.dir / "backup", json=False)
    letters = [answered, reply, *await gather(*(room.sent(who, file_of(700_000)) for who in "st"))]

    is_on_the_store = any(args.out.rglob("store.db"))
    change_programs()
    for router in *relays, two:
        router.restart()
    for _ in range(8):
        one.restart()
        await sleep(rng.uniform(0.4, 2.5))
    one.restart()
    await room.sign("renew" if is_on_the_store else "migrate")
    await sleep(15)
    published = await cli("admin", "newsroom", "publish", room.stick / "roster", *joining())
    room.claim("T62", not published.code and await room.settled(), "the steps open it again", published)

    (ada, ben), visit = await gather(*map(room.inbox, ("Ada", "Ben"))), await room.replies("s")
    for desk in ada, ben:
        room.claim("T62", all(whole(desk, each) for each in letters), f"{desk.who} has every letter", desk)
        room.claim("T62", not desk.row(junk.msg), f"{desk.who} has nothing that was deleted", desk)
    room.claim("T62", whole(visit, reply), "the old phrase and invitation show the old reply", visit)
    tip, answer = await gather(room.send("s"), room.reply("Ada", thread))
    inbox, visit = await gather(room.inbox("Ada"), room.replies("s"))
    goes_on = confirmed(tip) and whole(inbox, tip) and inbox.row(tip.msg)["thread"] == thread and whole(visit, answer)
    room.claim("T62", goes_on, "the conversation goes on, in its thread", tip, answer, inbox, visit)

    two.come_back()
    await room.settled()
    room.homes["Ada"] = room.dir / "restored"
    await room.desk("restore", "Ada", backup, *joining(), json=False)
    inbox = await room.inbox("Ada")
    room.claim("T62", all(whole(inbox, each) for each in letters), "the old backup gets all from one disk", inbox)
