"""The administrator changes journalists and hosts."""

import asyncio
import contextlib
import itertools
import shutil
import time
from asyncio import sleep
from typing import Any

from common.disks import fill, free, mount
from common.tasks import until
from newsroom.commands import Said, cli, confirmed, joining, whole
from newsroom.files import file_of
from newsroom.room import Room
from newsroom.routers import Router
from newsroom.sentences import MAY_HAVE_LOST, UNOPENED
from newsroom.story import first_thread, story, told_of_loss, warned


@story("roster")
async def the_spare_stick(room: Room) -> None:
    """The guide says to keep a copy of the stick. Ben is removed with the stick, which is then lost."""
    await room.open(desks=("Ada", "Ben", "Cy"))
    spare = shutil.copytree(room.stick, room.dir / "spare")
    await room.sign("remove-journalist", "Ben")
    await room.publish()
    await room.admin("remove-journalist", "Cy", stick=spare)
    published, tip = await room.admin("publish", *joining(), stick=spare), await room.sent("s")
    room.claim(
        "T36",
        published.code or "Cy" not in tip.rows[-1]["readers"],
        "publish does not confirm a roster that the hosts have not taken",
        published,
        tip,
    )
    await room.admin("renew", stick=spare)  # So that its number is the higher.
    again, _, tip = (
        await room.admin("publish", *joining(), stick=spare),
        await room.desk("list", "Ben"),
        await room.sent("s"),
    )
    room.claim("T36", tip.rows[-1]["readers"] == ["Ada"], "after a renewal, both removals hold", published, again, tip)
    (bare := room.dir / "bare").mkdir(0o700)
    shutil.copy(spare / "root.key", bare)
    guide: list[list[object]] = [["fetch", room.invitation, *joining()], ["renew"], ["publish", *joining()]]
    steps = [await room.admin(*words, stick=bare) for words in guide]
    tip = await room.sent("s")
    kept = not any(step.code for step in steps) and tip.rows[-1]["readers"] == ["Ada"]
    room.claim("T59", kept, "the root key alone renews the roster, and both removals hold", *steps, tip)


@story("roster")
async def the_stick_under_faults(room: Room) -> None:
    room.stick = mount(room.dir / "usb", "1m") / "stick"
    await room.open(desks=("Ada", "Ben", "Cy"))

    async def shown() -> Said:
        return await room.admin("show")

    for words, step in itertools.product(
        [("add-host",), ("replace-host", 1, "--lost"), ("invite",)],
        ["fsync:signal=KILL:when=1", "rename:signal=KILL:when=2", "fsync:signal=KILL:when=4"],
    ):
        await room.admin(*words, fault=step)
        if (show := await shown()).code:
            break
    room.claim("T37", not show.code, "the folder outlasts killed commands", show)
    before = (room.stick / "invitation").read_bytes()
    fill(room.stick.parent)
    tried = [await room.admin(*words) for words in (("renew",), ("replace-host", 2, "--lost"), ("invite",))]
    free(room.stick.parent)
    room.claim(
        "T37",
        not (show := await shown()).code and len((room.stick / "invitation").read_bytes()) >= len(before),
        "and a full stick",
        *tried,
        show,
    )
    began = time.time()
    slow = asyncio.ensure_future(room.admin("renew", fault="rename:delay_enter=12s"))  # A slow stick.

    def drafted() -> Any:
        with contextlib.suppress(OSError):
            return any(f.name.startswith("roster.") and f.stat().st_mtime > began for f in room.stick.iterdir())

    await until(lambda: slow.done() or drafted(), 60, 0.05)
    removed, _ = await room.admin("remove-journalist", "Ben"), await slow
    room.claim(
        "T37",
        removed.code or not (show := await shown()).says("Ben"),
        "of two commands at once, neither undoes the other",
        removed,
        await slow,
        show,
    )


@story("roster")
async def a_journalist_leaves_and_one_joins(room: Room) -> None:
    await room.open(desks=("Ada", "Ben"))
    first = await room.sent("s")
    thread = first_thread(await room.inbox("Ben"))
    early = await room.reply("Ben", thread)
    await room.desk("list", "Ada")
    await room.new_desk("Cy")
    await room.sign("remove-journalist", "Ben")
    await room.sign("add-journalist", room.cards["Cy"])
    await room.publish()
    joined = await room.desk("list", "Cy")
    tip, late = await room.sent("s"), await room.reply("Ben", thread)
    ada, ben, cy, visit = await asyncio.gather(
        room.inbox("Ada"), room.desk("list", "Ben"), room.inbox("Cy"), room.replies("s")
    )
    room.claim(
        "T33",
        sorted(tip.rows[-1]["readers"]) == ["Ada", "Cy"] and ben.says("not in the newsroom’s roster"),
        "a new tip is for those who remain",
        tip,
        ben,
    )
    room.claim(
        "T34",
        late.code and not visit.rows and visit.says("Some replies are not shown") and ada.row(early.msg),
        "replies are hidden, and the source is told",
        late,
        visit,
    )
    room.claim(
        "T35",
        whole(cy, tip) and not cy.row(first.msg) and joined.says(UNOPENED),
        "the newcomer reads what came after, and hears of the rest",
        joined,
        cy,
    )
    answer = await room.reply("Cy", thread)
    room.claim("T3", whole(visit := await room.replies("s"), answer), "the newcomer's reply arrives", answer, visit)


@story("roster")
async def a_journalist_leaves_during_an_upload(room: Room) -> None:
    hosts = await room.open(desks=("Ada", "Ben"))
    sending = asyncio.ensure_future(room.send("s", file_of(5_000_000), options=["--up-kbit", 1000]))
    await until(lambda: any(host.stored() for host in hosts), 60)
    await room.sign("remove-journalist", "Ben")
    published, sent_by_then = await room.publish(), max(host.stored() for host in hosts)
    tip = await sending
    if not published or sent_by_then > 4_000_000:
        raise RuntimeError("the roster was not published during the upload")
    room.claim(
        "T33",
        "Ben" not in tip.rows[-1]["readers"],
        "a tip that is sealed after publish has confirmed leaves him out",
        f"publish ended {tip.t - published.t:.0f} s before the receipt.",
        published,
        tip,
    )


async def replace_second_host(room: Room) -> Router:
    three = await room.replace(2)
    moved = await room.finish_move(room.hosts[1], three)
    room.claim("T38", moved, "a host is replaced as the guide says")
    return three


@story("roster", also_with_three=True)
async def every_host_is_replaced(room: Room) -> None:
    one, two, *_ = await room.open(desks=("Ada", "Ben"))
    tip = await room.sent("s", file_of(700_000))
    reply = await room.reply("Ada", first_thread(await room.inbox("Ada")))
    three = await replace_second_host(room)
    two.kill()
    visit, ada = await asyncio.gather(room.replies("s"), room.desk("list", "Ada"))
    room.claim("T38", whole(visit, reply), "the old invitation works while one of its hosts remains", visit)
    room.claim(
        "T16",
        not visit.says(MAY_HAVE_LOST) and not ada.says(MAY_HAVE_LOST),
        "replacing one host as the guide says raises no alarm",
        visit,
        ada,
    )
    await room.finish_move(one, four := await room.replace(1))
    await room.settled(three, four)
    one.kill()
    if room.size == 3:
        await room.finish_move(room.hosts[2], await room.replace(3))
        room.hosts[2].kill()
    visit, ada, ben = await asyncio.gather(
        room.replies("s", invitation=room.stick / "invitation"), room.desk("list", "Ada"), room.inbox("Ben")
    )
    room.claim("T38", whole(visit, reply) and not ada.code, "mail outlasts all of its first hosts", visit, ada)
    usage = await cli("help", "desk", "--help")
    tip, renewed = (
        await room.sent("t", invitation=room.stick / "invitation"),
        await room.desk("init", "Ben", room.stick / "invitation", "--name", "Ben", *joining()),
    )
    room.claim(
        "T38",
        not ben.code or not renewed.code or usage.says("invitation"),
        "a desk that was away meanwhile finds the new hosts, or can be given the new invitation",
        ben,
        renewed,
        tip,
    )
    room.claim(
        "T38",
        whole(ben := await room.inbox("Ben", "--invitation", room.stick / "invitation"), tip),
        "and then it reads the new tip",
        ben,
    )


@story("roster")
async def both_hosts_are_replaced_at_once(room: Room) -> None:
    """A move to another provider. The old hosts are honest and are left running, but their lines are slow."""
    one, two = await room.open(options=("--up-kbit", 2000))
    tip = await room.sent("s", file_of(8_000_000))
    three = await room.replace(1)
    early = await room.admin("replace-host", 2)
    room.claim("T38", early.code and early.says("caught up"), "the second must wait for the first", early)
    moved = await room.finish_move(one, three) and await room.finish_move(two, four := await room.replace(2))
    if not room.claim("T38", moved, "the move can be made"):
        return
    held = [host.stored() for host in (three, four)]
    inbox = await room.inbox("Ada")
    room.claim(
        "T38",
        min(held) >= 8_000_000 and whole(inbox, tip),
        "once publish has confirmed, and the new hosts say that they have caught up, they have the files",
        f"They hold {held} bytes.",
        inbox,
    )


@story("roster")
async def the_dead_host_is_replaced_and_the_other_has_an_old_disk(room: Room) -> None:
    one, two = await room.open()
    await room.sent("s")
    await room.desk("list", "Ada")
    old = one.snapshot()
    await room.sent("s")
    two.kill()
    one.come_back(old)
    await room.replace(2)
    await room.publish()
    room.claim("T19", await room.settled(), "replacing the dead host opens the newsroom again")
    ada, visit = await asyncio.gather(room.desk("list", "Ada"), room.replies("s"))
    room.claim(
        "T15",
        ada.says(MAY_HAVE_LOST) and told_of_loss(visit, 1),
        "and all are warned of what the old disk lacks",
        ada,
        visit,
    )


@story("roster")
async def a_silent_host_has_the_last_copy(room: Room) -> None:
    one, two = await room.open(desks=("Ada", "Ben"))
    old = one.snapshot()
    tip = await room.sent("s")
    two.pause()
    one.come_back(old)
    three = await room.replace(2)
    await room.admin("publish", *joining())
    early = await room.inbox("Ben")
    told = warned(early) or early.says(MAY_HAVE_LOST)
    room.claim("T38", told, "while it is silent, no desk is told that all is there", early)
    two.resume()
    moved = await room.finish_move(two, three)
    two.kill()
    for who in "Ada", "Ben":
        inbox = await room.inbox(who)
        room.claim("T38", moved and whole(inbox, tip), "once it is back, it is drained and nothing is lost", inbox)


@story("roster")
async def the_spare_stick_meets_an_old_disk(room: Room) -> None:
    one, two = await room.open(desks=("Ada", "Ben", "Cy"))
    spare, old = shutil.copytree(room.stick, room.dir / "spare"), one.snapshot()
    await room.sign("remove-journalist", "Ben")
    await room.publish()
    two.pause()
    one.come_back(old)
    await room.admin("renew", stick=spare)
    await room.admin("remove-journalist", "Cy", stick=spare)
    await sleep(10)
    refused = await room.admin("publish", *joining(), stick=spare)
    room.claim("T36", refused.code and refused.says("Too few hosts"), "a stale host vouches for nothing", refused)
    two.resume()
    await room.settled(one, two)
    tip = await room.sent("s")
    room.claim("T36", tip.rows[-1]["readers"] == ["Ada"], "both sticks' removals hold", refused, tip)


@story("roster")
async def the_spare_stick_meets_a_disk_that_is_older_still(room: Room) -> None:
    one, two = await room.open(desks=("Ada", "Ben", "Cy"))
    old = one.snapshot()
    await room.sign("remove-journalist", "Cy")
    spare = shutil.copytree(room.stick, room.dir / "spare")
    await room.sign("remove-journalist", "Ben")
    await room.publish()
    two.pause()
    one.come_back(old)
    for _ in range(2):
        await room.admin("renew", stick=spare)
    await sleep(10)
    refused = await room.admin("publish", *joining(), stick=spare)
    two.resume()
    await room.settled(one, two)
    tip = await room.sent("s")
    room.claim("T36", refused.code and tip.rows[-1]["readers"] == ["Ada"], "a refusal changes nothing", refused, tip)


@story("roster")
async def two_silent_hosts_are_replaced_one_at_a_time(room: Room) -> None:
    old = list(await room.open())
    tip = await room.sent("s", file_of(700_000))
    for host in old:
        host.pause()
    new = []
    for words in ["1"], ["2", "--lost"]:
        new.append(await room.replace(*words))
        refused = await room.admin("publish", *joining())
        room.claim("T38", refused.code and refused.says("Too few hosts"), "neither is taken for dead", refused)
    await room.sign("invite")
    for host in old:
        host.resume()
    published = await room.publish(2) or await room.publish(accept_loss=True)  # As it advises.
    drained = all(await asyncio.gather(*(host.drained() for host in old)))
    for host in old:
        host.kill()
    await room.settled(*new)
    visit = await room.replies("s", invitation=room.stick / "invitation")
    kept = published and drained and visit.says("Still stored there, with any files: 1.")
    room.claim("T38", kept, "once they are back, their mail is moved", f"drained: {drained}", tip, visit)


@story("roster")
async def a_host_is_added_while_one_of_two_is_down(room: Room) -> None:
    _, two = await room.open()
    two.kill()
    await room.sign("add-host")
    await room.host(3).online()
    await room.admin("publish", *joining())
    tip = await room.send("s")
    room.claim("T19", not tip.code, "a source writes to the old host and the new one", tip)


@story("roster")
async def a_silent_host_is_forgotten_and_then_replaced(room: Room) -> None:
    one, two = await room.open()
    old = one.snapshot(), two.snapshot()
    await room.sign("add-host")
    await (three := room.host(3)).online()
    await room.publish()
    await room.settled()
    two.kill()
    tip = await room.sent("s")
    three.kill()
    for host, disk in zip((one, two), old):
        host.come_back(disk)
    await room.settled(one, two)
    four = await room.replace(3)
    await room.publish()
    three.start()
    moved = await room.finish_move(three, four)
    three.kill()
    inbox = await room.inbox("Ada")
    room.claim("T38", moved and whole(inbox, tip), "once it is back, it is drained and nothing is lost", inbox)


@story("roster")
async def the_only_host_that_signed_is_replaced(room: Room) -> None:
    one, two = await room.open(options=("--up-kbit", 2000, "--newsroom-quota-mib", 200), disk="250m")
    fill(one.dir)
    tip = await room.send("s", file_of(6_000_000))
    three = await room.replace(2)
    free(one.dir)
    moved = await room.finish_move(two, three)
    two.kill()
    inbox = await room.inbox("Ada")
    room.claim("T38", moved and whole(inbox, tip), "its files are copied first", tip, inbox)


@story("roster")
async def a_full_host_heeds_a_removal(room: Room) -> None:
    one, two, _ = await room.open(3, desks=("Ada", "Ben"), disk="250m")
    tip = await room.sent("s")
    fill(one.dir)
    await room.sign("remove-journalist", "Ben")
    await room.admin("publish", *joining())
    one.restart()
    await room.settled(one)
    two.kill()
    ada, ben = await asyncio.gather(room.inbox("Ada"), room.desk("list", "Ben"))
    room.claim("T21", whole(ada, tip), "it can be read after a restart", ada)
    room.claim("T13", ben.code and ben.says("not in the newsroom’s roster"), "but not by one who has left", ben)


@story("roster")
async def a_host_is_added_after_restarts(room: Room) -> None:
    for host in await room.open():
        host.come_back()
        await room.settled(host)
    await room.sign("add-host")
    await (three := room.host(3)).online()
    await room.publish()
    await room.settled(three)
    ada = await room.desk("list", "Ada")
    room.claim("T16", not ada.code and not ada.says(MAY_HAVE_LOST), "a desk that missed it all is not alarmed", ada)


@story("roster")
async def a_removed_host_runs_on(room: Room) -> None:
    """Host 2 is honest, but nobody has switched it off.

    Sources hold the first invitation, which names hosts 1 and 2."""
    one, two = await room.open(desks=("Ada", "Ben"))
    three = await replace_second_host(room)
    await room.sign("remove-journalist", "Ben")
    await room.publish()
    await sleep(10)
    one.pause()
    tip = await room.send("s")
    one.resume()
    await sleep(20)
    inbox = await room.inbox("Ada")
    room.claim(
        "T38", tip.code or whole(inbox, tip), "a tip that is called sent while host 1 is paused arrives", tip, inbox
    )
    three.pause()
    one.come_back()
    await sleep(30)
    tip = await room.send("t")
    three.resume()
    await room.settled(one, three)
    inbox = await room.inbox("Ada")
    room.claim(
        "T13",
        tip.code or "Ben" not in tip.rows[-1]["readers"] or tip.says("could name someone"),
        "host 1 with an empty disk, while host 3 is paused, does not seal to Ben without a warning",
        tip,
    )
    room.claim("T1", not confirmed(tip) or whole(inbox, tip), "and what it confirms arrives", tip, inbox)
