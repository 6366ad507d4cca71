"""Erasure through a colleague's desk."""

from newsroom.commands import whole
from newsroom.room import Room
from newsroom.story import first_thread, story


@story("desks")
async def a_newcomer_deletes_an_older_thread(room: Room) -> None:
    one, *_ = await room.open(3, desks=("Ada", "Cy"))
    before = await room.sent("s")
    old = one.snapshot()
    await room.new_desk("Ben")
    await room.sign("add-journalist", room.cards["Ben"])
    await room.publish()
    await room.desk("list", "Ben")
    after = await room.sent("s")
    thread = first_thread(await room.inbox("Ben"))
    deleted = await room.desk("delete", "Ben", thread)
    room.claim("T65", deleted.says("cannot erase"), "he is told that some of it stays", deleted)
    asked, inbox = await room.desk("list", "Ada"), await room.inbox("Ada")
    told = whole(inbox, before) and asked.says("A colleague has deleted a thread")
    room.claim("T65", told, "a colleague is shown the unread tip, and the request", asked, inbox)
    await room.desk("list", "Ada")
    one.come_back(old)
    await room.settled()
    third = await room.inbox("Cy")
    gone = not third.code and not third.row(before.msg) and not third.row(after.msg)
    room.claim("T65", gone, "once she has read it nobody fetches it, even from an old disk", third)
    room.claim("T26", whole(kept := await room.inbox("Ada"), before), "she keeps her own copy", kept)
