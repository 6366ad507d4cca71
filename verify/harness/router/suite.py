"""The router's suite."""

import os
import re

from common.settings import args
from common.suite import Suite, known, load_all
from router.experiment import play
from router.forgeries import ROUTER_SAMPLE
from router.nemeses import NEMESES
from router.plans import EXTRA_PLANS, PLANS
from router.record import RouterRecord

load_all("router.faults")
load_all("router.rules")


def _choose() -> list[str]:
    known(re.split("[+,]", args.nemesis), NEMESES)
    return ["custom"] if args.nemesis else []


OPTIONS = [
    ("nemesis", "", "a plan of your own, in which + is at once and a comma is in turn; of: " + " ".join(NEMESES)),
    ("routers", 12, ""),
    ("floodfills", 0, "and no other router may become one"),
    ("ends", 3, "routers with applications"),
    ("clients", 0, "of them are client-only"),
    ("unlisted", 0, "more of them have the default role, and do not relay"),
    ("cards", 0, "each router with applications has only so many, of any relays, and relays do nothing else"),
    ("bridged", 0, "of the unlisted ones are behind bridges"),
    ("hostile", 0, "relays run an altered program, for the nemesis betray"),
    ("seconds", 75, "of faults"),
    ("warm", 15, "seconds before them"),
    ("load", 1.0, "a factor"),
    ("visitors", 1, "at each of three routers"),
    ("largest", 2**20, "message, in bytes"),
    ("long", 0.0, "the share of messages that have any size from 4 KiB to 1 MiB"),
    ("longest-visit", 200_000, "bytes each way"),
    ("steady", 0, "more messages a second from each end"),
    ("midnight", 0, "comes so many seconds after the start"),
    ("echo", 0, "packets in 100 that come again, late or garbled; needs --delay"),
    ("delay", 0, "ms on each link"),
    ("lost", 0.5, "packets in 100; needs --delay"),
    ("kbit", 0, "uplink limit"),
    ("cores", 0, "for all routers together"),
    ("log-level", "info", ""),
    # Exercises routers behind NAT. Off because the named plans that need it set it. Turn it on in a custom plan. The
    # gain was not measured, and there is no journal entry.
    ("nat", False, "the routers with applications are behind NAT"),
    # Keeps each box's mail on a group of hosts. Off so that faults of a router's disk meet its mail. Plans that take
    # a disk away have it anyway. Turn it on to run any other so. See journal/decisions/mailboxes-on-the-store.md.
    ("hosts", False, "the last three relays are the mailboxes' hosts"),
    # Times a restart more closely, under more load. Off because the named plans that need it set it. Turn it on in a
    # custom plan about promise 4. The gain was not measured, and there is no journal entry.
    ("eager", False, "conversations do not wait for each other, and three senders retry each restarted address"),
    # Checks routers as a testnet runs them. Off because users' routers do not run so. Turn it on to trace a failure
    # that a testnet showed. The gain was not measured, and there is no journal entry.
    ("testnet", False, "pass that option to the routers"),
]

SUITE = Suite(
    "router",
    "Streams, mailboxes, lookups, SOCKS and SAM under every kind of fault",
    play,
    PLANS,
    EXTRA_PLANS,
    OPTIONS,
    _choose,
    RouterRecord,
    promises=[f"R{n}" for n in range(1, 61)],
    samples=[ROUTER_SAMPLE],
    jobs=min(8, len(os.sched_getaffinity(0))),
    stagger_s=8,
    pinned={"two-cores": 2},
)
