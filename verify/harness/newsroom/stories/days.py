"""Days and weeks. Every clock of this part's network jumps together, and all its routers restart."""

import asyncio
import time
from asyncio import sleep

from common.disks import fill, free
from common.tasks import until
from newsroom.commands import confirmed, run, whole
from newsroom.files import file_of
from newsroom.room import Room
from newsroom.routers import relays, routers
from newsroom.sentences import UNOPENED
from newsroom.story import first_thread, story


class Calendar:
    today = running = 0
    waiting: list[int] = []

    @classmethod
    async def day(cls, day: int) -> None:
        cls.waiting.append(day)
        await until(lambda: cls.today >= day, 1500)

    @classmethod
    async def conduct(cls) -> None:
        while await until(lambda: len(cls.waiting) == cls.running, 900) and cls.running:
            day, up = min(cls.waiting), [r for r in routers if r.process]
            for router in up:
                router.kill()
            run.clock = (run.clock or 0) + (day - cls.today) * 86400
            for router in up:
                router.start()
            await sleep(8)
            await asyncio.gather(*(r.caught_up() for r in up if r not in relays))
            cls.today, cls.waiting = day, [d for d in cls.waiting if d > day]


day = Calendar.day


def date(days: int = 0) -> str:
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + (run.clock or 0) + days * 86400))


@story("calendar")
async def mail_and_rosters_expire(room: Room) -> None:
    def heard() -> str:
        return "".join(f.read_text() for f in room.dir.glob("notice-" + date()))

    hosts = await room.open(
        desks=("Ada", "Ben"),
        options=("--newsroom-notify", f"cat >> {room.dir}/notice-$(date -u +%F)", "--newsroom-notify-hour", 7),
    )
    tip = await room.sent("s", file_of(300_000))
    await day(5)
    await until(heard, 70)
    room.claim(
        "T44", "may be waiting" in (notice := heard()) and "erased" not in notice, "hosts give notice of a tip", notice
    )
    await day(26)
    await until(heard, 70)
    room.claim("T44", "erased within a week" in (notice := heard()), "and warn in its last week", notice)
    inbox, status, later = await room.inbox("Ada"), await hosts[0].status(), await room.sent("t")
    room.claim("T39", whole(inbox, tip), "a tip is there before the date on its receipt", tip, inbox)
    room.claim(
        "T42",
        inbox.says("roster is out of date") and status.says("roster"),
        "desks and hosts warn of the roster's end",
        inbox,
        status,
    )
    reply = await room.reply("Ada", (await room.inbox("Ada")).row(later.msg)["thread"])
    await room.desk("list", "Ada")
    await day(33)
    await sleep(25)
    room.claim("T44", not heard(), "and none once a desk has everything", heard())
    await day(36)
    refused, visit, ben = await asyncio.gather(room.send("u"), room.replies("t"), room.inbox("Ben"))
    room.claim(
        "T39",
        not ben.row(tip.msg) and await until(lambda: not any(h.stored() for h in hosts), 70),
        "and is erased after it",
        ben,
    )
    room.claim(
        "T42",
        refused.code and whole(ben, later) and whole(visit, reply) and visit.says("out of date"),
        "then nobody writes, and what is stored is read",
        refused,
        ben,
        visit,
    )
    await room.sign("renew")
    await room.publish()
    room.claim("T42", confirmed(again := await room.send("u")), "a renewal opens the newsroom again", again)
    for host in hosts:
        host.kill()


@story("calendar")
async def a_tip_that_nobody_has_fetched(room: Room) -> None:
    hosts = await room.open(3, desks=("Ada", "Ben"), init=("--retention-days", 7))
    await room.sign("renew", "--days", 90)
    await room.publish()
    tip = await room.sent("s", file_of(300_000))
    await day(26)
    visit, inbox = await room.replies("s"), await room.inbox("Ada")
    overdue = tip.rows[-1]["until"] < date()
    room.claim("T56", overdue and whole(inbox, tip), "it is read, with its file, weeks after its date", tip, inbox)
    room.claim("T11", not visit.says("Nothing is stored"), "and its source is not told that it has gone", visit)
    room.claim("T66", visit.says("Still stored there, with any files: 1."), "but that it is still stored", visit)
    await day(33)
    erased = await until(lambda: not any(host.stored() for host in hosts), 70)
    room.claim("T39", erased and not (await room.inbox("Ben")).row(tip.msg), "once it is fetched, it is erased")
    for host in hosts:
        host.kill()


@story("calendar")
async def retention_is_shortened_and_published_later(room: Room) -> None:
    """The roster is signed offline on day 0, and carried to a computer that is online on day 5."""
    hosts = await room.open(desks=("Ada", "Ben"))
    await room.sign("renew", "--retention-days", 7, "--days", 90)
    await day(5)
    tip = await room.sent("s")
    reply = await room.reply("Ada", first_thread(await room.inbox("Ada")))
    await room.publish()
    await day(33)
    visit, ben = await asyncio.gather(room.replies("s"), room.inbox("Ben"))
    room.claim("T40", whole(ben, tip), f"a desk reads on {date()} a tip whose receipt gave a later date", tip, ben)
    room.claim("T40", whole(visit, reply), "and its source reads the reply", visit)
    for host in hosts:
        host.kill()


@story("calendar")
async def retention_changes_and_a_long_absence(room: Room) -> None:
    await room.open(desks=("Ada", "Ben", "Cy"), init=("--retention-days", 7))
    await room.sign("renew", "--retention-days", 90, "--days", 90)
    await room.publish()
    tip = await room.sent("s", file_of(5000))
    reply = await room.reply("Ada", first_thread(await room.inbox("Ada")))
    for days in 20, 3:
        await room.sign("renew", "--retention-days", days, "--days", 90)
    await room.publish()
    await day(5)
    await room.sign("renew", "--retention-days", 10, "--days", 90)
    await room.publish()
    await day(36)
    room.claim(
        "T40",
        whole(ben := await room.inbox("Ben"), tip),
        "a desk reads a tip after the retention went from 7 to 90, 20, 3 and 10 days",
        ben,
    )
    await day(70)
    visit, without = await asyncio.gather(room.replies("s"), room.sent("t"))
    room.claim("T40", whole(visit, reply), "and its source reads the reply", visit)
    room.claim(
        "T12",
        without.rows[-1]["readers"] == ["Ben"],
        "the receipt leaves out those who were away for ten weeks",
        without,
    )
    room.claim(
        "T41",
        whole(cy := await room.inbox("Cy"), tip) and cy.says(UNOPENED),
        "after ten weeks a desk reads what is stored, and hears of the rest",
        cy,
    )
    room.claim("T41", "Cy" in (tip := await room.sent("t")).rows[-1]["readers"], "and is written to again", tip)


@story("calendar")
async def a_kept_reply_and_an_upload_wait(room: Room) -> None:
    hosts = await room.open(init=("--retention-days", 3), disk="250m")
    await room.sent("s")
    thread, file = first_thread(await room.inbox("Ada")), file_of(8_000_000)
    for host in hosts:
        fill(host.dir)
    if not (kept := await room.reply("Ada", thread, text=room.compose(20_000))).says("has been kept"):
        raise RuntimeError(f"the reply was not kept: {kept}")
    for host in hosts:
        free(host.dir)
    await room.send("t", file, kill=lambda: any(h.stored() > 2_000_000 for h in hosts))
    await day(3)
    tip = await room.send("t", file)
    room.claim(
        "T22",
        confirmed(tip) and max(h.stored() for h in hosts) < 9_000_000,
        "an upload is resumed after three days",
        tip,
    )
    await day(5)
    inbox, visit = await room.inbox("Ada"), await room.replies("s")
    room.claim(
        "T39",
        whole(inbox, tip) or tip.rows[-1]["until"] <= date(),
        "its files last until the date on the receipt",
        tip,
        inbox,
    )
    room.claim(
        "T4",
        whole(visit, kept) or inbox.says("expired before two hosts had confirmed it"),
        "a reply that was kept for longer than the retention is sent, or the desk says that it never was",
        kept,
        inbox,
        visit,
    )
    for host in hosts:
        host.kill()
