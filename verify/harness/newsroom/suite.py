"""The newsroom's suite: fixed stories, and two kinds of random load."""

import asyncio
import os
import re
import time
from collections.abc import Iterator

from common.history import note, note_error
from common.processes import sh
from common.settings import ROOT, args, rng
from common.suite import Suite, known, load_all
from newsroom import sentences
from newsroom.commands import PASSPHRASE, run
from newsroom.forgeries import LOAD_SAMPLE
from newsroom.load.crowd import Crowd
from newsroom.load.faults import NEMESES, PLANTS
from newsroom.load.people import CommandLines
from newsroom.load.plan import play_load
from newsroom.record import NewsroomRecord
from newsroom.room import Room
from newsroom.rounds.forgeries import ROUNDS_SAMPLE
from newsroom.rounds.plan import play_rounds
from newsroom.routers import start_relays
from newsroom.stories.days import Calendar
from newsroom.stories.upgrade import change_programs
from newsroom.story import STORIES, Story

load_all("newsroom.rules")
load_all("newsroom.stories")

SHORT = "a_backup_is_restored", "a_source_deletes_replies", "a_journalist_leaves_and_one_joins", "the_spare_stick"


async def _tell(name: str, tell: Story, at_once: asyncio.Semaphore) -> None:
    async with at_once:
        room = Room(name)
        try:
            await tell(room)
            note("told", story=name)
        except Exception as error:
            note_error(name, error)
        finally:
            Calendar.running -= 1
        room.close()


async def _tell_stories(part: str) -> None:
    only = args.only.split(",") if args.only else STORIES
    names = SHORT if part == "short" else [name for name, (of, _) in STORIES.items() if of == part and name in only]
    chosen = {name: STORIES[name][1] for name in names}
    if part == "calendar":
        run.clock = int(7 * 3600 + 60 - time.time() % 86400)  # Each day begins at 07:01, the hour of the notice.
    if part == "upgrade":
        change_programs()
    await start_relays()
    Calendar.running, at_once = len(chosen), asyncio.Semaphore(3 if part == "pages" else 6)
    days = [Calendar.conduct()] if part == "calendar" else []
    await asyncio.gather(*(_tell(name, tell, at_once) for name, tell in chosen.items()), *days)


async def _play() -> None:
    kind, hosts = args.plan.rstrip("23"), 2 if args.plan.endswith("2") else 3
    os.environ.update(HOLLOWMERE_PASSPHRASE=PASSPHRASE, LANG="C.UTF-8", LC_ALL="C.UTF-8")
    rng.seed(f"{args.seed} {args.plan}")
    sh("mount", "-t", "tmpfs", "shm", "/dev/shm")
    (args.out / "home").mkdir()
    if args.plan == "load3":
        run.clock = int(-time.time() % (7 * 86400) - 60 - args.seconds / 2)  # A new week begins under the load.
    try:
        if kind in ("rounds", "scripted"):
            return await play_rounds(hosts, scripted=kind == "scripted")
        run.gate = asyncio.Semaphore(max(2, len(os.sched_getaffinity(0)) // 2) + 2 * (kind == "load"))
        async with asyncio.timeout(args.seconds + 1500):
            if kind in ("load", "crowd", "power"):
                await play_load(hosts, CommandLines if kind == "load" else Crowd)
            else:
                await _tell_stories(kind)
    finally:
        note("end", home=[str(file) for file in (args.out / "home").iterdir()])


def _choose() -> list[str]:
    known(args.nemesis.split(","), NEMESES)
    known([args.plant], PLANTS)
    known([str(args.overlap)], ["0", "1", "2"])
    known(args.only.split(","), STORIES)
    implied = sorted({STORIES[name][0] for name in args.only.split(",") if name})
    if "upgrade" in args.plans + implied and not args.released:
        raise ValueError("the plan upgrade needs --released")
    return implied


def _sentence_problems(_: Suite) -> Iterator[str]:
    """So that rewording a sentence cannot switch a rule off. It searches the built program."""
    modules = ("text", "store", "attachment", "cleaner", "newsroom")
    built = [file for module in modules for file in (ROOT / module / "target/classes").rglob("*.*")]
    text = re.sub(rb"\\\n *", b"", b"".join(file.read_bytes() for file in built if file.is_file()))
    if not text:
        yield "the program is not built, so its sentences cannot be checked: run ./hollowmere --help"
    for group in (value for name, value in vars(sentences).items() if name.isupper() and text):
        missing = (each for each in ([group] if isinstance(group, str) else group) if each.encode() not in text)
        yield from (f"the program no longer says: {each}" for each in missing)


SUITE = Suite(
    "newsroom",
    "Sources, desks and hosts, by their commands and pages",
    _play,
    dict.fromkeys(["calendar", "hosts", "hostile", "load3", "load2", "roster", "pages", "desks"], ""),
    {
        "short": "",
        "hostile-of-two": "",
        "upgrade": "",
        "crowd": "",
        "power": "--nemesis blackout",
        **dict.fromkeys(["rounds2", "rounds3"], "--seconds 240"),
        **dict.fromkeys(["scripted2", "scripted3"], ""),
    },
    [
        ("only", "", "only these stories, with commas between; of: " + " ".join(STORIES)),
        ("nemesis", "kill,pause,partition,full,errors,quota,wipe,rollback,replace", "also: blackout, none"),
        ("released", "", "the whole path of a built 179b17f6's or bac96f4a's launcher, for the plan upgrade"),
        ("sources", 4, "in a load"),
        ("seconds", 180, "of faults, in a load or in rounds"),
        ("overlap", 0, "how many hosts may be failing at once in a load, 1 or 2 (default: all but one)"),
        ("plant", "", "a real fault in a load, which must be reported; of: " + " ".join(PLANTS)),
    ],
    _choose,
    NewsroomRecord,
    promises=[f"T{n}" for n in range(1, 70)],
    samples=[LOAD_SAMPLE, ROUNDS_SAMPLE],
    other_tests=[_sentence_problems],
    jobs=max(2, len(os.sched_getaffinity(0)) * 4 // 5),
    python="/usr/bin/python3",  # Debian's, which has Selenium.
)
