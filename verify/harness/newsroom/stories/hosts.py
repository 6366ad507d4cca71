"""Hosts that die, fill up, or come back with other disks."""

import asyncio
import contextlib
import shutil
from asyncio import sleep
from typing import Any

from common.disks import fill, free, mount
from common.network import firewall
from common.processes import sh
from common.tasks import until
from newsroom.commands import confirmed, joining, on_two_disks, whole
from newsroom.files import file_of, named
from newsroom.room import Room
from newsroom.routers import Router
from newsroom.sentences import FILES_LOST, MAY_HAVE_LOST, NOT_BELIEVED, ONE_ROSTER, UNCHECKED_ROSTER
from newsroom.story import first_thread, story, told_of_loss, warned


@story("hosts")
async def two_hosts_one_down_one_restarted(room: Room) -> None:
    one, two = await room.open()
    before = await room.sent("s")
    two.kill()
    one.restart()
    await sleep(25)
    listing, visit, refused, agreed = await asyncio.gather(
        room.inbox("Ada"),
        room.replies("s"),
        room.send("t", options=["--no-send-unchecked"]),
        room.send("u", options=["--send-unchecked"]),
    )
    room.claim("T13", warned(listing) and warned(visit), "a restarted host is not believed alone", listing, visit)
    nothing = all(tip.code and tip.says("nothing was sent", "Nothing was sent") for tip in (refused, agreed))
    room.claim("T57", nothing, "nothing is sealed on a restarted host's word, even with consent", refused, agreed)
    two.start()
    await room.settled()
    inbox = await room.inbox("Ada")
    room.claim("T1", whole(inbox, before), "the earlier tip arrives once both are back", inbox)
    room.claim("T57", not inbox.row(agreed.msg) and not inbox.row(refused.msg), "the refused ones do not", inbox)


@story("hosts")
async def three_hosts_one_down_both_restarted(room: Room) -> None:
    one, two, three = await room.open(3)
    before = await room.sent("s")
    three.kill()
    one.restart()
    two.restart()
    await sleep(25)
    listing, visit, refused, agreed = await asyncio.gather(
        room.inbox("Ada"),
        room.replies("s"),
        room.send("t", options=["--no-send-unchecked"]),
        room.send("u", options=["--send-unchecked"]),
    )
    room.claim("T13", warned(listing) and warned(visit), "restarted hosts are not believed", listing, visit)
    nothing = refused.code and refused.says("nothing was sent", "Nothing was sent")
    room.claim("T20", nothing, "without consent nothing is sent", refused)
    room.claim(
        "T20",
        not agreed.code and agreed.says("cannot check", "could not be checked"),
        "with consent it is sent, after a warning",
        agreed,
    )
    three.start()
    await room.settled()
    inbox = await room.inbox("Ada")
    room.claim("T1", whole(inbox, before), "the earlier tip arrives once all are back", inbox)
    room.claim(
        "T20",
        whole(inbox, agreed) and not inbox.row(refused.msg),
        "the provisional tip arrives, and the refused one does not",
        inbox,
    )


@story("hosts")
async def three_hosts_one_down_others_restart(room: Room) -> None:
    one, two, three = await room.open(3)
    three.kill()
    tips = []
    for host, who in (one, "another has"), (two, "both others have"):
        host.restart()
        await sleep(40)
        tips.append(tip := await room.send("s", file_of(300_000)))
        inbox = await room.inbox("Ada")
        exact = on_two_disks(tip) and tip.rows[-1]["provisional"] and tip.says(UNCHECKED_ROSTER, ONE_ROSTER)
        room.claim("T19", exact, f"when {who} restarted, a source writes, and is told exactly what is known", tip)
        room.claim("T19", whole(inbox, tip), f"when {who} restarted, a desk reads", tip, inbox)
        room.claim("T9", warned(inbox), "and is told that there may be more", inbox)
    three.start()
    await room.settled()
    inbox = await room.inbox("Ada")
    room.claim(
        "T17",
        not warned(inbox) and all(whole(inbox, tip) for tip in tips),
        "the warnings end when the third is back",
        inbox,
    )


@story("hosts")
async def three_hosts_one_down_routers_restart(room: Room) -> None:
    """Their machines stay up."""
    one, two, three = await room.open(3)
    one.reboots = two.reboots = False
    old = one.snapshot()
    three.kill()
    for some in [one], [one, two]:
        for host in some:
            host.restart()
        await sleep(40)
        tip, inbox = await room.send("s", options=["--no-send-unchecked"]), await room.inbox("Ada")
        room.claim("T19", confirmed(tip) and whole(inbox, tip), "a tip is confirmed, and a desk reads it", tip, inbox)
        room.claim("T16", not inbox.says(MAY_HAVE_LOST), "nobody is warned of a loss", inbox)
    one.come_back(old)
    await sleep(40)
    refused = await room.send("t", options=["--no-send-unchecked"])
    room.claim("T13", refused.code, "but a disk that has gone back is not believed", refused)
    three.start()
    await room.settled()
    room.claim("T1", whole(inbox := await room.inbox("Ada"), tip), "the tip outlasts that", inbox)


async def lose_one_of_two_disks(room: Room, seat: int) -> None:
    one, _, three = hosts = await room.open(3)
    three.kill()
    one.restart()
    await sleep(40)
    tip = await room.send("s", file_of(300_000))
    hosts[seat].come_back()
    three.start()
    await room.settled()
    inbox = await room.inbox("Ada")
    room.claim("T19", on_two_disks(tip) and whole(inbox, tip), "a tip on two disks outlives either", tip, inbox)


@story("hosts")
async def an_unconfirmed_tip_loses_the_restarted_disk(room: Room) -> None:
    await lose_one_of_two_disks(room, 0)


@story("hosts")
async def an_unconfirmed_tip_loses_the_serving_disk(room: Room) -> None:
    await lose_one_of_two_disks(room, 1)


@story("hosts", also_with_three=True)
async def old_disk_while_the_other_is_paused(room: Room) -> None:
    one, two, *_ = await room.open(desks=("Ada", "Ben", "Cy"))
    junk = await room.sent("junk", file_of(5000))
    old, thread = one.snapshot(), first_thread(await room.inbox("Ada"))
    erased = await room.desk("delete", "Ada", thread)
    await room.sign("remove-journalist", "Ben")
    await room.publish()
    tip = await room.sent("s")
    two.pause()
    one.come_back(old)
    await sleep(25)
    unwilling = room.send("t", options=["--no-send-unchecked"])
    early, visit, late = await asyncio.gather(room.inbox("Cy"), room.replies("s"), unwilling)
    two.resume()
    await room.settled()
    inbox = await room.inbox("Cy")
    room.claim(
        "T25",
        erased.rows[-1]["confirmed"] and not early.row(junk.msg) and not inbox.row(junk.msg),
        "what was erased does not come back",
        erased,
        early,
        inbox,
    )
    room.claim(
        "T13",
        warned(early) and warned(visit) and not visit.says("Nothing is stored"),
        "the old disk is not believed",
        early,
        visit,
    )
    room.claim("T33", late.code or "Ben" not in late.rows[-1]["readers"], "the old roster is not used", late)
    room.claim("T1", whole(inbox, tip), "the newer tip arrives", inbox)
    room.claim(
        "T26", not (ada := await room.inbox("Ada")).row(junk.msg), "the desk that erased it does not take it again", ada
    )


@story("hosts", also_with_three=True)
async def one_host_at_a_time(room: Room) -> None:
    """Restarts, and then loses the disk of, each host in turn, waiting for `status` as the guide says."""
    hosts = await room.open(desks=("Ada", "Ben"))
    tip = await room.sent("s", file_of(20_000_000), file_of(0), file_of(262_144))
    reply = await room.reply("Ada", first_thread(await room.inbox("Ada")), file_of(700_000))
    for keeps_its_disk in True, False:
        for host in hosts:
            host.restart() if keeps_its_disk else host.come_back()
            room.claim("T17", await host.caught_up(), "the host catches up")
    ada, ben, visit = await asyncio.gather(room.desk("list", "Ada"), room.inbox("Ben"), room.replies("s"))
    room.claim(
        "T14",
        whole(ben, tip) and whole(ben, reply) and whole(visit, reply),
        "all is there after both disks were replaced in turn",
        ben,
        visit,
    )
    room.claim("T9", warned(ben) or whole(ben, tip), "a listing without a warning is complete", ben)
    room.claim("T10", warned(visit) or whole(visit, reply), "and so is a visit", visit)
    room.claim(
        "T16",
        not any(said.says(MAY_HAVE_LOST, FILES_LOST) for said in (ada, ben, visit)),
        "nobody is warned of a loss",
        ada,
        ben,
        visit,
    )
    room.claim("T6", ada.rows[0]["thread"] == ben.threads[0]["thread"], "colleagues see one name", ada, ben)


@story("hosts")
async def copy_of_a_disk_that_took_a_while(room: Room) -> None:
    """A file-by-file backup of a running host.

    Its folder of files was copied before a tip came, and its database after."""
    one, two = await room.open()
    earlier = one.snapshot()
    tip = await room.sent("s", file_of(700_000))
    later = one.snapshot()
    shutil.rmtree(later / "newsroom/chunks")
    shutil.copytree(earlier / "newsroom/chunks", later / "newsroom/chunks")
    one.come_back(later)
    said = await one.caught_up()
    two.come_back()
    await two.caught_up(40)
    inbox = await room.inbox("Ada")
    room.claim(
        "T14",
        not said or whole(inbox, tip),
        "a host that says it has caught up has the files",
        f"host 1 holds {one.stored()} bytes of files.",
        inbox,
    )


@story("hosts")
async def a_damaged_file_on_one_host(room: Room) -> None:
    one, two = await room.open(desks=("Ada", "Ben"))
    tip = await room.sent("s", file_of(700_000))
    one.kill()
    with open(next(one.dir.glob("newsroom/chunks/*")), "r+b") as file:
        file.seek(300_000)
        file.write(bytes(4096))
    one.start()
    await one.caught_up()
    room.claim("T2", whole(inbox := await room.inbox("Ada"), tip), "a desk gets the good copy", inbox)


@story("hosts", also_with_three=True)
async def every_disk_goes_back(room: Room) -> None:
    room.homes["Ben"] = mount(room.dir / "Ben", "2m")
    hosts = await room.open(desks=("Ada", "Ben"))
    await room.sent("s")
    await room.desk("list", "Ada")
    old = [host.snapshot() for host in hosts]
    await room.sent("s", file_of(3_000_000))
    await room.sent("t")
    await room.desk("list", "Ben")  # Ben has no room for the file.
    for host in hosts:
        host.kill()
    for host, disk in zip(hosts, old):
        host.come_back(disk)
    await room.settled()
    sh("mount", "-o", "remount,size=2g", room.home("Ben"))
    ada, ben, s, t = await asyncio.gather(
        room.desk("list", "Ada"), room.desk("list", "Ben"), room.replies("s"), room.replies("t")
    )
    room.claim("T15", all(desk.says(MAY_HAVE_LOST) for desk in (ada, ben)), "desks are warned", ada, ben)
    room.claim("T15", told_of_loss(s, 1) and t.says("Nothing is stored"), "sources are warned", s, t)
    again = await room.desk("list", "Ben")
    room.claim(
        "T17",
        not again.says("or a host may be down"),
        "lost files are not blamed on a deletion or on a host that is down",
        again,
    )


@story("hosts")
async def full_hosts(room: Room) -> None:
    one, two = await room.open(options=("--newsroom-quota-mib", 20), disk="250m")
    fill(two.dir)
    half = await room.send("s", file_of(700_000))
    room.claim("T21", not half.code and not confirmed(half), "a full host gives no receipt, and the other does", half)
    fill(one.dir)
    none, listing = await asyncio.gather(room.send("t"), room.inbox("Ada"))
    room.claim(
        "T21", none.code and (whole(listing, half) or warned(listing)), "two full hosts confirm nothing", none, listing
    )
    free(one.dir)
    free(two.dir)
    room.claim(
        "T21", await until(lambda: two.stored() >= 700_000, 90), "a host copies what it missed as soon as it has room"
    )
    big = await room.send("u", file_of(14_000_000))
    listing, too_big = await room.desk("list", "Ada"), await room.send("v", file_of(9_000_000))
    room.claim(
        "T21", confirmed(big) and listing.says("% full"), "desks are warned of a host that is filling", big, listing
    )
    text = await room.send("v")
    room.claim(
        "T21",
        too_big.says("no room for these files") and confirmed(text),
        "files are refused, and text is still taken",
        too_big,
        text,
    )
    await room.inbox("Ada")  # For the rule on what was not sent.


@story("hosts")
async def large_file_with_everyone_killed(room: Room) -> None:
    hosts = await room.open(3)
    files = file_of(60_000_000), file_of(18)

    def most() -> int:
        return max(host.stored() for host in hosts)

    await room.send("s", *files, kill=lambda: most() > 15_000_000)
    room.claim("T24", not (listing := await room.desk("list", "Ada")).rows, "an unfinished tip reaches nobody", listing)
    sending = asyncio.ensure_future(room.send("s", *files))
    await until(lambda: most() > 35_000_000 or sending.done(), 200, 0.02)
    (busy := max(hosts, key=Router.stored)).kill()
    tip = await sending
    room.claim("T23", confirmed(tip), "an upload outlasts its host", tip)
    room.claim("T22", most() < 68_000_000, "the upload was resumed, and not begun again", most())
    busy.start()

    def fetched() -> Any:
        with contextlib.suppress(OSError):
            return sum(f.stat().st_size for f in room.home("Ada").glob("*/*")) > 20_000_000

    await room.desk("list", "Ada", kill=fetched)
    part = await room.inbox("Ada", "--offline")
    room.claim(
        "T2",
        part.rows and part.rows[0]["files"] == named(files[1:]),
        "the small file can be saved first, and no part of the large one",
        part,
    )
    room.claim("T23", whole(inbox := await room.inbox("Ada"), tip), "the download goes on, and is intact", inbox)


@story("hosts")
async def wrong_clocks(room: Room) -> None:
    one, two = await room.open(desks=("Ada", "Ben"))
    tip = await room.sent("s", file_of(5000))
    wrong = await asyncio.gather(
        room.send("t", days=3), room.send("u", days=-3), room.desk("list", "Ben", "--offline", days=100)
    )
    room.claim(
        "T43",
        all(said.code and said.says("Nothing was sent") for said in wrong[:2]),
        "nobody sends under a wrong date",
        *wrong[:2],
    )
    await room.desk("list", "Ada", days=100)
    for host in one, two:
        host.restart(days=100)
        await sleep(30)
        host.restart()
        await host.caught_up()
    later = await room.send("v")
    for who in "Ada", "Ben":
        room.claim(
            "T43",
            whole(inbox := await room.inbox(who), tip) and whole(inbox, later),
            "one wrong clock erases nothing",
            later,
            inbox,
        )


@story("hosts")
async def a_file_that_nobody_has_read_is_damaged(room: Room) -> None:
    one, two = await room.open()
    tip = await room.sent("s", file_of(700_000))
    with open(next(one.dir.glob("newsroom/chunks/*")), "r+b") as file:
        file.seek(300_000)
        file.write(bytes(16))
    moved = await room.finish_move(two, await room.replace(2))
    two.kill()
    inbox = await room.inbox("Ada")
    room.claim("T38", moved and whole(inbox, tip), "the good copy is copied before its host leaves", inbox)


@story("hosts")
async def the_newsroom_moves_after_a_host_has_died(room: Room) -> None:
    one, two = await room.open()
    tip = await room.sent("s", file_of(300_000))
    one.kill()
    two.restart()
    await room.settled(two, await room.replace(1))
    await room.publish()
    moved = await room.finish_move(two, await room.replace(2))
    two.kill()
    inbox = await room.inbox("Ada", "--invitation", room.stick / "invitation")
    room.claim("T38", moved and whole(inbox, tip), "only the dead host is abandoned", moved, inbox)


async def abandon_both(room: Room) -> list[Router]:
    """What the guide says to do when two disks are lost with their keys."""
    for host in room.hosts:
        host.kill()
    new = [await room.replace(1), await room.replace(2, "--lost")]
    closed = await room.admin("publish", *joining())
    room.claim("T58", closed.code and closed.says("--accept-loss"), "two empty disks open nothing", closed)
    await room.publish(accept_loss=True)
    await room.sign("invite")
    inbox = await room.inbox("Ada", "--invitation", room.stick / "invitation")
    room.claim("T58", not inbox.code and inbox.says(MAY_HAVE_LOST), "an accepted loss opens it, with a warning", inbox)
    return new


@story("hosts")
async def abandoned_hosts_come_back(room: Room) -> None:
    old = list(await room.open())
    await abandon_both(room)
    for host in old:
        host.start()
    await sleep(130)  # Two tries of the new hosts at telling them.
    tip = await room.sent("s")
    inbox = await room.inbox("Ada")
    room.claim("T38", whole(inbox, tip), "the first invitation leads on to the new hosts", tip, inbox)


@story("hosts")
async def abandoned_hosts_confirm_a_tip_before_they_are_told(room: Room) -> None:
    old = list(await room.open())
    new = await abandon_both(room)
    for host in new:
        host.pause()
    for host in old:
        host.start()
    await room.settled(*old)
    tip = await room.sent("s", file_of(700_000))
    for host in new:
        host.resume()
    await old[0].drained()
    for host in old:
        host.kill()
    inbox = await room.inbox("Ada")
    room.claim("T1", whole(inbox, tip), "they forward it to the new hosts", tip, inbox)


@story("hosts")
async def a_group_splits_and_its_older_twins_are_switched_off(room: Room) -> None:
    """The two halves take turns on the network until they meet."""
    *old, third = await room.open(3)
    disks = [host.snapshot() for host in old]
    with firewall(*(f"ip {end} {host.ip}" for host in old for end in ("saddr", "daddr"))):
        new = [room.host(host.seat) for host in old]
        for host, disk in zip(new, disks):
            host.kill()
            shutil.rmtree(host.dir / "newsroom", ignore_errors=True)
            shutil.copytree(disk / "newsroom", host.dir / "newsroom")
            host.start()
        await room.settled(*new)
        for host in *new, third:
            host.pause()
        await sleep(65)  # Until their last calls have expired.
    await sleep(45)
    tip = await room.sent("s", file_of(700_000))
    for host in *new, third:
        host.resume()
    await sleep(20)
    said = await asyncio.gather(*(host.handed_over() for host in old))
    for host in old:
        host.kill()
    await room.settled(*new, third)
    inbox = await room.inbox("Ada")
    room.claim("T1", all(said) and whole(inbox, tip), "the group has what the older twins confirmed", tip, inbox)


@story("hosts")
async def the_last_host_comes_back_with_a_disk_from_before_another(room: Room) -> None:
    one, two = await room.open(desks=("Ada", "Ben"))
    old = one.snapshot()
    await room.sign("add-host")
    await (three := room.host(3)).online()
    await room.sign("remove-journalist", "Ben")
    await room.publish()
    await room.settled()
    two.kill()
    three.kill()
    one.come_back(old)
    await sleep(110)
    refused, listing = await asyncio.gather(room.send("s", options=["--no-send-unchecked"]), room.desk("list", "Ben"))
    told = refused.code and refused.says("cannot check") and listing.code and listing.says(*NOT_BELIEVED)
    room.claim("T13", told, "it is not believed alone", refused, listing)
    await room.replace(2)
    await room.replace(3, "--lost")
    await room.publish(accept_loss=True)
    await room.settled()
    tip = await room.send("s", options=["--no-send-unchecked"])
    room.claim("T19", not tip.code and tip.rows[-1]["readers"] == ["Ada"], "publish opens the newsroom again", tip)
