"""The group of mail hosts, in plans that have one. They are relays too, and suffer whatever relays do."""

import re

from common.disks import mount
from common.history import history
from common.processes import hollowmere, own_keyring
from common.settings import args
from router.backbone import await_lists
from router.state import Router, run

# The nemeses that can give a mailbox's router an old or empty disk.
TAKE_DISKS = r"wipe(?!-)|rollback|half(?!-)|surge-|alone|bootstrap|isolated"


async def operate(*words: object) -> str:
    return await hollowmere("mail-hosts", *words, "--dir", args.out / "group", wrap=own_keyring())


async def plan_hosts() -> None:
    """Before the routers start."""
    if not args.hosts and not re.search(TAKE_DISKS + "|slow-hosts|full-(token|drop|hosts)|hosts-quota", args.nemesis):
        return
    run.hosts = run.relays[-3:]
    await operate("found", "--wait-minutes", 0, "--bootstrap", args.out / "bootstrap")
    await operate("token", "all")
    for number, host in enumerate(run.hosts, 1):
        host.options += ["--mail-host", str(args.out / f"group/host-{number}.key")]
        if "full-hosts" in args.nemesis:
            mount(host.dir, "200m")
    run.place = {"hosts": (args.out / "group/tokens/all.token").read_text()}


async def found_hosts() -> None:
    if run.hosts:
        await await_lists(run.relays)
        joining = ["--bootstrap", args.out / "bootstrap", *["--testnet"] * args.testnet]
        await operate("found", "--wait-minutes", 2, *joining)


def all_read() -> bool:
    """A page can take seconds to come from the hosts, so a pause in the acks does not show that all is read."""
    sends = {(e["conn"], e["stream"], e.get("seq")): e for e in history if e.get("op") == "send"}
    acked = {e["msg"] for e in history if e.get("op") == "ack"}
    read = {(s["by"], s["to"], s["key"]) for s in sends.values() if s["msg"] in acked}
    confirmed = (sends.get((e["conn"], e["stream"], e["seq"])) for e in history if e.get("as") == "stored")
    return all((s["by"], s["to"], s["key"]) in read for s in confirmed if s)


def may_lose_its_disk(router: Router) -> bool:
    """A group is promised to outlive the loss of one disk at a time, so the last host to lose one must serve."""
    if router not in run.hosts:
        return True
    if any(host.has_lost_mail for host in run.hosts if host is not router):
        return False
    router.has_lost_mail = True
    return True
