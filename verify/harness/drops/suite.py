"""The suite of drops, sleeping routers and chat."""

from common.settings import args
from common.suite import Suite, known, load_all
from drops.forgeries import SAMPLE
from drops.hosts import FAULTS
from drops.play import play
from drops.record import DropsRecord
from router.backbone import OPTIONS

load_all("drops.rules")


def _choose() -> list[str]:
    known(args.faults.split(","), FAULTS)
    return ["custom"] if args.faults else []


SUITE = Suite(
    "drops",
    "People converse through drops, by the socket, by chat and from sleeping routers, while mail hosts fail",
    play,
    {
        "chat": "--chatters 3 --people 2 --faults kill,wipe,replace,kill-two,old-disk,pause",
        "sleep": "--sleepers 2 --people 1 --largest 20000 --faults none,kill,wipe,replace-dead,none,old-disk",
        "two": "--people 2 --apart --load 3 --faults kill,wipe,replace,old-disk,cut,replace-dead,pause,wipe,kill-all",
        "five": "--people 5 --load 2 --faults wipe,replace-dead,kill,old-disk,pause,replace,cut,old-disk,kill-two",
    },
    {
        "short": "--people 2 --largest 20000 --delay 0 --faults old-disk",
        "five-apart": "--people 5 --apart --faults old-disk,kill,replace,wipe,pause,replace-dead,cut,wipe,kill-two",
        "lying-host": "--people 3 --chatters 2 --load 2 --largest 100000 --faults lie",
        "expiry": "--people 2 --faults kill --expiry",
    },
    [
        ("faults", "", "a plan of your own, with commas; of: " + " ".join(FAULTS)),
        ("people", 0, "who use the socket, and come and go"),
        # Makes all mail wait at the hosts. Off because mail that is pushed would then go unchecked. Turn it on in a
        # plan about people who never meet. The gain was not measured, and there is no journal entry.
        ("apart", False, "only one of them is online at a time"),
        ("sleepers", 0, "more of them stay connected to routers that sleep"),
        ("chatters", 0, "people who use chat; the third has a router that sleeps"),
        # Checks that letters last 30 days and no longer. Off because it moves every clock, and so must come last.
        ("expiry", False, "a month passes at the end"),
        ("sleep-seconds", 60, ""),
        ("largest", 2**20, "message, in bytes"),
        *OPTIONS,
    ],
    _choose,
    DropsRecord,
    samples=[SAMPLE],
    jobs=2,
    stagger_s=8,
)
