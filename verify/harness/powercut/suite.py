"""Three mail hosts, a mailbox that uses them and one with one copy lose power together, again and again."""

import asyncio
from asyncio import sleep

from common.disks import mount_image, remount_image
from common.history import note
from common.network import free_ports
from common.processes import hollowmere
from common.record import Index, Record, index
from common.routers import RouterProcess, cut_power, disable_syncs, testnet
from common.rules import Cases, Registrar, Weight
from common.settings import args, evil, rng
from common.suite import Line, Sample, Suite, line
from powercut.load import keep_reading, open_mailbox, read, write

rule = Registrar("powercut")
JOINING = "--testnet", "--client"


def _by_message(h: Record, kind: str) -> Index:
    return index(h.of[kind], lambda e: (e.mailbox, e.key))


@rule("R31 lost")
def a_confirmed_try_or_an_earlier_one_is_kept(h: Record) -> Cases:
    stored = _by_message(h, "stored")
    for message, receipts in _by_message(h, "confirmed").items():
        yield any(copy.attempt <= min(e.attempt for e in receipts) for copy in stored[message]), receipts[0]


@rule("R31 stored-twice", "R31 back-after-ack", "R31 damaged")
def mail_is_shown_truly(h: Record) -> Cases:
    acknowledged = _by_message(h, "acknowledged")
    for message, copies in _by_message(h, "stored").items():
        yield "R31 stored-twice", len({copy.place for copy in copies}) == 1, *copies
        yield "R31 back-after-ack", all(ack.at > copies[-1].at for ack in acknowledged[message]), copies[-1]
        yield "R31 damaged", all(copy.intact for copy in copies), *copies


@rule("R31 unsettled")
def every_message_is_confirmed_at_last(h: Record) -> Cases:
    confirmed = _by_message(h, "confirmed")
    return (((e.mailbox, e.key) in confirmed, e) for e in h.of["unknown"] + h.of["stored"])


@rule("R31 nothing-confirmed", weight=Weight.PRECONDITION)
def every_mailbox_took_mail(h: Record) -> Cases:
    took = {e.mailbox for e in h.of["confirmed"]}
    yield (took and all(e.mailbox in took for e in h.of["opened"]),)


class PowerRecord(Record):
    def figures(self) -> dict[str, object]:
        """If no outcome was `unknown` at first, the cuts missed the load."""
        return {kind: len(_by_message(self, kind)) for kind in ("confirmed", "unknown", "stored")}


async def _play() -> None:
    async def operate(*words: object) -> None:
        await hollowmere("mail-hosts", *words, "--dir", group)

    async def cut_again_and_again() -> None:
        for _ in range(args.cuts):
            await sleep(args.seconds // args.cuts - 5 + evil.uniform(0, 5))
            cut_power(machines)

    rng.seed(args.seed)
    evil.seed(f"cuts {args.seed}")
    group, keys, joining = args.out / "group", args.out / "keys", ("--testnet", "--bootstrap", args.out / "bootstrap")
    *hosts, stored, held = machines = [RouterProcess(name) for name in ("host-1", "host-2", "host-3", "stored", "held")]
    for machine, port in zip(machines, free_ports()):
        mount_image(machine.dir, "1G")
        machine.ip, machine.port, machine.options = "127.0.0.1", port, list(JOINING)
    for host in hosts:
        host.options += ["--mail-host", group / f"{host.name}.key"]
    async with testnet() as net:
        await operate("found", "--wait-minutes", 0, *joining)
        await operate("token", "check")
        token = (group / "tokens/check.token").read_text()
        for machine in machines:
            machine.start()
        await operate("found", "--wait-minutes", 3, *joining)
        addresses = []
        for folder, place in (mailboxes := [(stored.dir, token), (held.dir, "")]):
            (conn := await open_mailbox(folder, place, lambda *_: None)).abort()
            addresses.append(note("opened", mailbox=conn.me).mailbox)
        await hollowmere("keys", "export", "--plain", "powercut", keys, "--data", stored.dir)
        for machine in machines:
            machine.kill()
            remount_image(machine.dir)
            machine.start()
        if args.plan == "no-sync":
            disable_syncs(machines)
        # The last quarter of the mail is left for another router to find, which has only the keys and the token.
        readers = (keep_reading(*mailbox, args.seconds * 3 // 4) for mailbox in mailboxes)
        await asyncio.gather(
            write([net / "10", net / "11"], addresses, args.seconds, 4), cut_again_and_again(), *readers
        )
        stored.kill()
        await hollowmere("keys", "import", "powercut", keys, "--data", net / "9")
        await read(net / "9", token)
        await read(held.dir, "")


def _about(kind: str, t: float, **fields: object) -> Line:
    return line(kind, t, mailbox="M", key="k", attempt=0, **fields)


SAMPLE = Sample(
    {
        "confirmed": _about("confirmed", 1),
        "stored": _about("stored", 2, intact=True, place="s 0"),
        "acknowledged": _about("acknowledged", 3),
    },
    [
        ("R31 lost", {"stored": None}),
        ("R31 lost", {"stored": dict(attempt=1)}),
        ("R31 stored-twice", {"again": dict(like="stored", place="s 1")}),
        ("R31 back-after-ack", {"again": dict(like="stored", t=4)}),
        ("R31 damaged", {"stored": dict(intact=False)}),
        ("R31 unsettled", {"other": dict(like="confirmed", kind="unknown", key="other")}),
        ("R31 nothing-confirmed", {"confirmed": None}),
    ],
)

SUITE = Suite(
    "powercut",
    "Mailboxes and their hosts lose power under load; it needs root. The plan no-sync is the control, and must fail",
    _play,
    {"mailboxes": ""},
    {"no-sync": "--cuts 2 --seconds 60"},
    [("cuts", 6, ""), ("seconds", 180, "of load")],
    record=PowerRecord,
    samples=[SAMPLE],
    own_processes=True,
)
