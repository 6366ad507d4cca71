"""Desks, and the source's command line."""

import asyncio
import contextlib
import functools
import os
import shutil
from asyncio import sleep
from collections.abc import Callable
from pathlib import Path
from typing import Any

from common.disks import fill, free, fresh, mount
from common.history import digest, ids, now
from common.tasks import until
from newsroom.commands import HUNG_S, cli, confirmed, joining, letter, whole
from newsroom.files import CANARY, file_of, search
from newsroom.room import Room
from newsroom.sentences import MAYBE_MORE, UNOPENED
from newsroom.story import first_thread, story


@story("desks")
async def a_source_waits_before_calling(room: Room) -> None:
    hosts = await room.open()
    sending = asyncio.ensure_future(room.send("s", file_of(5000), options=["--wait"], limit=300 + HUNG_S))
    await until(lambda: sending.done() or any(host.stored() for host in hosts), 300 + HUNG_S)
    called, tip = now(), await sending
    waited = called - tip.since
    room.claim("T61", confirmed(tip) and 30 <= waited <= 360, "the call comes 30 s to 5 minutes late", waited, tip)


@story("desks")
async def a_backup_is_restored(room: Room) -> None:
    await room.open()
    fetched = await room.sent("s", file_of(300_000))
    thread = first_thread(await room.inbox("Ada"))
    backup = room.dir / "backup"
    await room.desk("backup", "Ada", backup, json=False)
    after = await room.sent("t")
    shutil.rmtree(room.home("Ada"))
    (cut := room.dir / "cut").write_bytes(backup.read_bytes()[:-100_000])
    torn = await cli("restore", "desk", "restore", cut, "--data", room.dir / "torn", *joining())
    room.claim("T31", torn.code, "a backup that was cut short is refused", torn)
    await room.desk("restore", "Ada", backup, *joining(), json=False)
    inbox = await room.inbox("Ada")
    room.claim(
        "T31",
        whole(inbox, fetched) and whole(inbox, after) and not inbox.says(UNOPENED),
        "the desk has what it had, and there is nothing that it cannot open",
        inbox,
    )
    room.claim(
        "T32",
        whole(inbox, after),
        "a tip that was confirmed after the backup can be read by the only desk",
        after,
        inbox,
    )
    new, reply = await room.sent("s"), await room.reply("Ada", thread)
    room.claim(
        "T31",
        whole(inbox := await room.inbox("Ada"), new) and whole(await room.replies("s"), reply),
        "it receives and replies again",
        inbox,
    )
    search(room.dir / "torn")


@story("desks")
async def a_desk_goes_back_to_an_old_copy(room: Room) -> None:
    await room.open()
    first = await room.sent("s", file_of(5000))
    thread = first_thread(await room.inbox("Ada"))
    old = shutil.copytree(room.home("Ada"), room.dir / "copy")
    one, second = await room.reply("Ada", thread, file_of(5000)), await room.sent("s", file_of(5000))
    await room.desk("list", "Ada")
    shutil.rmtree(room.home("Ada"))
    shutil.copytree(old, room.home("Ada"))
    two = await room.reply("Ada", thread)
    inbox, visit = await room.inbox("Ada"), await room.replies("s")
    room.claim(
        "T32", all(whole(inbox, letter) for letter in (first, one, second, two)), "the old copy catches up", inbox
    )
    room.claim("T3", whole(visit, one) and whole(visit, two), "the source has both replies", visit)
    room.claim(
        "T7",
        [r["msg"] for r in visit.rows] == [one.msg, two.msg],
        "in the order in which they were written",
        [r["msg"] for r in visit.rows],
        one.msg,
        two.msg,
    )


@story("desks")
async def desk_commands_are_killed(room: Room) -> None:
    await room.open()
    tip = await room.sent("s", file_of(20_000_000))
    await room.desk("list", "Ada")

    def has(folder: Path, pattern: str) -> Callable[[], bool]:
        return lambda: any(folder.glob(pattern))

    await room.desk("backup", "Ada", backup := room.dir / "backup", json=False)
    for n, pattern in enumerate(["*.db", "*/*"]):
        room.homes[f"new{n}"] = room.dir / f"new{n}"
        await room.desk("restore", f"new{n}", backup, *joining(), json=False, kill=has(room.home(f"new{n}"), pattern))
        again = await room.desk("restore", f"new{n}", backup, *joining(), json=False)
        inbox = await room.inbox(f"new{n}", "--offline")
        room.claim(
            "T30", whole(inbox, tip), "a killed restore can be run again, or has left a whole desk", again, inbox
        )
    for n in 2, 3:
        making = functools.partial(room.desk, "init", f"new{n}", room.invitation, "--name", "Dee", *joining())
        await making(kill=has(room.home(f"new{n}"), ["*.db", "*.db-journal"][n - 2]))
        again, card = await making(), await room.desk("card", f"new{n}", json=False)
        room.claim("T30", not card.code, "a killed init can be run again, or has left a whole desk", again, card)
    (folder := room.dir / "backups").mkdir()
    await room.desk("backup", "Ada", folder / "b", json=False, kill=has(folder, "*"))
    again = await room.desk("backup", "Ada", folder / "b", json=False)
    room.claim(
        "T30", (folder / "b").stat().st_size > 20_000_000, "a killed backup leaves no part under its name", again
    )
    (folder := room.dir / "saved").mkdir()
    thread = (await room.desk("list", "Ada", "--offline")).rows[0]["id"]
    await room.desk("read", "Ada", thread, "--to", folder, kill=has(folder, f"*{CANARY}*"))
    again = await room.desk("read", "Ada", thread, "--to", folder)
    sizes = {f.name: f.stat().st_size for f in folder.iterdir() if f.name.endswith(CANARY)}
    room.claim(
        "T30",
        whole(again, tip) and set(sizes.values()) == {20_000_000},
        "a killed read leaves no part under a file's name",
        again,
        sizes,
    )
    shutil.rmtree(folder)

    def half_written() -> Any:
        with contextlib.suppress(OSError):
            return any(f.stat().st_size > 1 << 20 for f in room.dir.glob("backups/c*"))

    await room.desk("backup", "Ada", room.dir / "backups/c", json=False, kill=half_written)
    shutil.rmtree(room.dir / "backups")
    erased, left = await room.desk("delete", "Ada", thread, json=False), []
    for file in room.home("Ada").glob("desk.db.*"):
        room.home(copy := f"copy{next(ids)}").mkdir(0o700)
        shutil.copy(file, room.home(copy) / "desk.db")
        left += [file.name] * bool((await room.desk("list", copy, "--offline")).rows)
    room.claim(
        "T26", not left, "after a killed backup, no file in the desk's folder still has an erased thread", left, erased
    )


@story("desks")
async def a_desk_with_a_full_disk(room: Room) -> None:
    disk = room.homes["Ada"] = mount(room.dir / "Ada", "300m")
    await room.open(desks=("Ada", "Ben"))
    junk, first = await room.sent("junk"), await room.sent("s")
    threads = {row["msg"]: row["thread"] for row in (await room.inbox("Ada")).rows}
    tips = [await room.sent("s", file_of(700_000)), await room.sent("t", text=room.compose(20_000))]
    replies = []
    for leave in 0, 16_000, 60_000, 400_000:
        fill(disk, leave)
        listing = await room.desk("list", "Ada")
        room.claim(
            "T29",
            listing.code or listing.says(MAYBE_MORE, "too full"),
            "a listing that cannot store everything says so",
            leave,
            listing,
        )
        if leave < 400_000:
            replies.append(await room.reply("Ada", threads[first.msg], file_of(300_000)))
        if not leave:
            erased = await room.desk("delete", "Ada", threads[junk.msg])
        free(disk)
    inbox = await room.inbox("Ada")
    visit = await room.replies("s")
    room.claim(
        "T29", not inbox.code and all(whole(inbox, tip) for tip in tips), "all arrives once there is room", inbox
    )
    room.claim("T29", erased.code or not inbox.row(junk.msg), "a deletion that is confirmed has happened", erased)
    for reply in replies:
        room.claim(
            "T29",
            whole(visit, reply) == (not reply.code or reply.says("has been kept")),
            "a reply arrives exactly if the desk said so",
            reply,
            visit,
        )
    usb = mount(room.dir / "usb", "256k")
    backup, saved = (
        await room.desk("backup", "Ada", usb / "b", json=False),
        await room.desk("read", "Ada", threads[first.msg], "--to", usb / "r"),
    )
    room.claim(
        "T29",
        backup.code and saved.code and not (usb / "b").exists(),
        "a backup or a saved thread that does not fit is reported",
        backup,
        saved,
    )


@story("desks")
async def a_reply_is_kept(room: Room) -> None:
    hosts = await room.open(disk="250m")
    await room.sent("s")
    thread = first_thread(await room.inbox("Ada"))
    for host in hosts:
        fill(host.dir)
    replies = [await room.reply("Ada", thread), await room.reply("Ada", thread, file_of(300_000))]
    for host in hosts:
        free(host.dir)
    await room.desk("list", "Ada")
    visit, inbox = await room.replies("s"), await room.inbox("Ada")
    room.claim("T4", replies[0].says("has been kept"), "a reply that no host takes is kept", replies[0])
    for reply in replies:
        room.claim(
            "T4",
            whole(visit, reply) == reply.says("has been kept") == whole(inbox, reply),
            "it arrives exactly if it was kept",
            reply,
            visit,
        )


@story("desks")
async def deleting_what_was_never_shown(room: Room) -> None:
    hosts = await room.open(desks=("Ada", "Ben"))
    await room.sent("s")
    thread = first_thread(await room.inbox("Ada"))
    await room.sent("s")
    refused = await room.desk("delete", "Ada", thread)
    room.claim("T27", refused.says("so nothing was deleted"), "a tip that waits on the hosts stops a deletion", refused)
    await room.read("Ada", thread)
    third = await room.sent("s", file_of(5000))
    await room.reply("Ada", thread)  # Says nothing of a new tip.
    erased, ben = await room.desk("delete", "Ada", thread), await room.inbox("Ben")
    room.claim(
        "T27",
        erased.code or whole(ben, third),
        "read, reply, delete does not erase a tip that came after the read",
        erased,
        ben,
    )
    await room.sent("t")
    thread = (await room.desk("list", "Ada")).rows[0]["id"]
    await room.read("Ada", thread)
    waiting = await room.sent("t")
    for host in hosts:
        host.pause()
    erased = await room.desk("delete", "Ada", thread)
    for host in hosts:
        host.resume()
    await sleep(10)
    inbox = await room.inbox("Ada")
    room.claim(
        "T27",
        whole(inbox, waiting) and not erased.says("hosts have erased"),
        "a deletion while no host answers leaves the waiting tip",
        erased,
        inbox,
    )
    room.claim("T7", erased.code or inbox.row(waiting.msg)["after_gap"], "which shows a gap", inbox)


@story("desks")
async def deleting_several_from_one_listing(room: Room) -> None:
    """Ada lists, reads, and deletes two threads in turn. Meanwhile the second one's source has sent the real thing."""
    await room.open(desks=("Ada", "Ben"))
    one, two = await asyncio.gather(room.sent("junk"), room.sent("s"))
    inbox = await room.inbox("Ada")
    real = await room.sent("s", file_of(5000))
    deletions = [await room.desk("delete", "Ada", inbox.row(tip.msg)["thread"], json=False) for tip in (one, two)]
    ben = await room.inbox("Ben")
    room.claim(
        "T27", whole(ben, real), "a tip that no command has shown or listed is not erased", real, *deletions, ben
    )


@story("desks")
async def the_first_command_after_a_theft(room: Room) -> None:
    """A thief restores Ada's backup, and publishes keys in her name. Her next command is a reply."""
    await room.open()
    await room.sent("s")
    thread = first_thread(await room.inbox("Ada"))
    await room.desk("backup", "Ada", backup := room.dir / "backup", json=False)
    await room.desk("restore", "Thief", backup, *joining(), json=False)
    await room.desk("list", "Thief")
    tip = await room.sent("t")
    said = [await room.reply("Ada", thread), await room.desk("delete", "Ada", thread), await room.desk("list", "Ada")]
    room.claim(
        "T31",
        any(s.says("keys in your name") for s in said),
        "she is told that a second copy of her desk is in use",
        *said,
    )
    room.claim("T41", whole(inbox := await room.inbox("Ada"), tip), "and she reads the tip that came meanwhile", inbox)


@story("desks")
async def the_first_command_after_an_absence(room: Room) -> None:
    """A tip comes while Ben is out of the roster. He comes back with a new desk, and its first command is a reply."""
    await room.open(desks=("Ada", "Ben"))
    await room.sent("s")
    thread = first_thread(await room.inbox("Ben"))
    await room.sign("remove-journalist", "Ben")
    await room.publish()
    await room.sent("t")
    again = await room.admin("add-journalist", room.cards["Ben"])
    room.claim("T59", again.code and again.says("a removal is final"), "a removed desk is never added again", again)
    room.homes["Ben"] = room.dir / "new"
    await room.new_desk("Ben")
    await room.sign("add-journalist", room.cards["Ben"])
    await room.publish()
    said = [await room.reply("Ben", thread), await room.desk("delete", "Ben", thread), await room.desk("list", "Ben")]
    room.claim(
        "T41", any(s.says(UNOPENED) for s in said), "he is told that there was a tip which he could not open", *said
    )


@story("desks")
async def a_desks_writes_fail(room: Room) -> None:
    """A new desk makes and publishes its keys, and later replies, while it is killed at a sync or one write fails."""
    await room.open()
    await room.new_desk("Ben")
    await room.sign("add-journalist", room.cards["Ben"])
    await room.publish()
    for fault in "fsync:signal=KILL:when=9", "pwrite64:error=ENOSPC:when=40+", "fsync:error=EIO:when=9":
        await room.desk("list", "Ben", fault=fault)
    early = await room.sent("s")
    await room.desk("list", "Ben")
    tip = await room.sent("s")
    inbox = await room.inbox("Ben")
    room.claim(
        "T29",
        whole(inbox, tip) and (whole(inbox, early) or "Ben" not in early.rows[-1]["readers"]),
        "no key is published that the desk has not kept",
        early,
        inbox,
    )
    replies = []
    for n in range(10, 40, 5):  # Until the failure comes too late to matter.
        replies.append(await room.reply("Ben", first_thread(inbox), fault=f"fsync:error=EIO:when={n}+"))
        if not replies[-1].code:
            break
    await room.desk("list", "Ben")
    visit = await room.replies("s")
    for reply in replies:
        room.claim(
            "T29",
            bool(visit.row(reply.msg)) == (not reply.code or reply.says("has been kept")),
            "a reply arrives exactly if the desk said so",
            reply.fault,
            reply,
            visit,
        )


@story("desks")
async def a_source_deletes_replies(room: Room) -> None:
    await room.open()
    await room.sent("s")
    thread = first_thread(await room.inbox("Ada"))
    with_file = await room.reply("Ada", thread, file_of(700_000))
    small = mount(room.dir / "usb", "256k")
    tries = [await room.tip("replies", "s", "--delete", delete=True), await room.replies("s", delete=True, to=small)]
    room.claim(
        "T28",
        whole(visit := await room.replies("s"), with_file),
        "a reply whose file is unsaved is not deleted",
        *tries,
        visit,
    )
    room.claim(
        "T16",
        not tries[1].says("may have been deleted"),
        "a full disk of the source's is not blamed on the newsroom",
        tries[1],
    )
    text = await room.reply("Ada", thread)
    with open("/dev/full", "w") as full:
        blind = await room.tip("replies", "s", "--delete", delete=True, stdout=full)
    room.claim(
        "T28",
        whole(visit := await room.replies("s"), text),
        "a reply that could not be printed is not deleted",
        blind,
        visit,
    )
    await room.replies("s", delete=True)
    room.claim("T25", not (visit := await room.replies("s")).rows, "deleted replies are gone", visit)
    with open("/dev/full", "w") as full:
        blind = await room.send("t", stdout=full)
    room.claim(
        "T18",
        blind.code or "t" in room.phrases,
        "a tip whose phrase could not be printed does not end as a success",
        blind,
    )


@story("desks")
async def names_and_alphabets(room: Room) -> None:
    await room.open()
    names = (
        "messages.txt",
        "same.txt",
        "same.txt",
        "SAME.txt",
        ".hidden",
        "-rf",
        "a\nb.txt",
        "отчёт.txt",
        "x" * 250 + ".txt",
    )
    tips = [
        await room.sent("s", *(file_of(100 + n, name) for n, name in enumerate(names))),
        await room.sent("s", file_of(50, "same.txt")),
    ]
    thread = (await room.desk("list", "Ada")).rows[0]["id"]
    (folder := fresh("read")).mkdir()
    (folder / "same.txt").write_text("the journalist's own")
    for _ in range(2):
        saved = await room.desk("read", "Ada", thread, "--to", folder)
    on_disk = {digest(f.read_bytes()) for f in folder.rglob("*") if f.is_file()}
    room.claim(
        "T48",
        not saved.code
        and all(sum in on_disk for tip in tips for _, sum in tip.files)
        and (folder / "same.txt").read_text() == "the journalist's own",
        "files of one name, or of awkward names, are all saved, and replace nothing",
        saved,
        os.listdir(folder),
    )
    room.claim("T7", [r["msg"] for r in saved.rows] == [tip.msg for tip in tips], "tips are in order", saved)
    plain, words = {"LANG": "C", "LC_ALL": "C"}, f"m{next(ids)} Это правда, señor"
    tip = await room.tip("send", "t", "--message", words, env=plain, **letter(words), files=[])
    inbox = await room.inbox("Ada")
    room.claim(
        "T5", tip.code or whole(inbox, tip), "--message under LANG=C arrives as it was typed", tip, inbox.row(tip.msg)
    )
    words = f"m{next(ids)} Der Zeuge hei\xdft M\xfcller"
    tip = await room.tip("send", "t", "--message", "-", text=words.encode("latin-1"), **letter(words), files=[])
    inbox = await room.inbox("Ada")
    room.claim(
        "T5",
        tip.code or whole(inbox, tip),
        "a text that is not UTF-8 is refused, or arrives as it was",
        tip,
        inbox.row(tip.msg),
    )
    reply = await room.reply(
        "Ada", inbox.row(tip.msg)["thread"] if not tip.code else thread, text=f"m{next(ids)} Не приходите"
    )
    visit = await room.tip("replies", "t" if not tip.code else "s", env=plain)
    room.claim("T5", whole(visit, reply), "a reply is printed as it was written under LANG=C", visit.rows)

    def secret(words: str) -> dict[str, Any]:
        return {"env": plain | {"HOLLOWMERE_PASSPHRASE": words}}

    made = await room.desk(
        "init", "Cy", room.invitation, "--name", "Cy", *joining(), **secret("лошадь батарея скрепка верно")
    )
    opened = await room.desk("card", "Cy", json=False, **secret("яяяяяя яяяяяяя яяяяяяя яяяяя"))
    room.claim(
        "T45", made.code or opened.code, "a passphrase that was chosen under LANG=C is needed to open the desk", opened
    )


@story("desks")
async def run_this_again(room: Room) -> None:
    """The source is killed once the letter is stored, and then does what the program advised."""
    one, two, _ = await room.open(3)
    file = file_of(300_000)
    two.pause()
    seen: list[float] = []

    def letter_is_stored() -> Any:  # The first change of the database that comes well after the files.
        changed = (one.dir / "newsroom/store.db").stat().st_mtime
        if one.stored() >= 300_000 and not seen:
            seen.append(changed)
        return seen and changed > seen[0] + 3

    first = await room.send("s", file, text=(text := room.compose()), kill=letter_is_stored)
    if first.ended != "killed":
        raise RuntimeError(f"the source was not killed in time: {first}")
    await sleep(1)
    two.resume()
    await sleep(10)
    tip, inbox = await room.send("s", file, text=text), await room.inbox("Ada")
    room.repeats()
    room.claim(
        "T22",
        len(inbox.rows) == 1 and whole(inbox, tip),
        "the same message and files, sent again, arrive once",
        tip,
        inbox,
    )


@story("desks")
async def sent_again_after_another_tip(room: Room) -> None:
    """The first copy is only on a host that is silent while its source writes something else, and then repeats it."""
    one, *others = await room.open(3, disk="250m")
    file, text = file_of(300_000), room.compose()
    for host in others:
        fill(host.dir)
    await room.send("s", file, text=text)
    one.pause()
    for host in others:
        free(host.dir)
    await sleep(10)
    other, tip = await room.send("s"), await room.send("s", file, text=text)
    one.resume()
    await room.settled()
    inbox = await room.inbox("Ada")
    room.repeats()
    room.claim(
        "T22",
        len(inbox.rows) == 2 and whole(inbox, other) and whole(inbox, tip) and inbox.rows[-1]["repeated"],
        "it is shown once, last, and as sent twice",
        tip,
        inbox,
    )


@story("desks")
async def the_largest_letter(room: Room) -> None:
    await room.open()
    files, text = [file_of(n, f"{n:03}" + "é" * 120) for n in range(100)], room.compose()
    text += "я" * ((60_000 - len(text.encode())) // 2)
    tip, over = await asyncio.gather(room.send("s", *files, text=text), room.send("t", text=room.compose(30_000)))
    room.claim(
        "T23",
        confirmed(tip) and whole(await room.inbox("Ada"), tip) and over.says("too long"),
        "60,000 bytes with 100 files arrive, and more is refused",
        tip.err[-300:],
        over,
    )


@story("desks")
async def a_wrong_bit_in_a_desks_file(room: Room) -> None:
    await room.open()
    tip, text = await room.sent("s", file_of(700_000)), await room.sent("s")
    thread = (await room.desk("list", "Ada")).rows[0]["id"]
    file = next(room.home("Ada").glob("attachments/*"))
    damaged = bytearray(file.read_bytes())
    damaged[300_000] ^= 1
    file.write_bytes(damaged)
    backup = await room.desk("backup", "Ada", room.dir / "backup", json=False)
    room.claim("T31", backup.says("is damaged"), "a backup tells of a damaged file", backup)
    first = await room.read("Ada", thread)
    room.claim("T29", whole(first, text), "the rest of its thread can be read", first)
    room.claim("T2", whole(inbox := await room.inbox("Ada"), tip), "and the file is fetched again", inbox)


@story("desks")
async def a_backup_during_a_download(room: Room) -> None:
    await room.open(desks=("Ada", "Ben"))
    tip = await room.sent("s", file_of(20_000, "small"), file_of(20_000_000, "large"))
    await room.desk("list", "Ada", kill=lambda: room.is_downloading("Ada"))
    await room.desk("delete", "Ben", (await room.desk("list", "Ben")).rows[0]["id"])
    before = await room.inbox("Ada")
    await room.desk("backup", "Ada", room.dir / "backup", json=False)
    room.homes["Ada"] = room.dir / "restored"
    await room.desk("restore", "Ada", room.dir / "backup", json=False)
    after = await room.inbox("Ada")
    files = before.row(tip.msg)["files"]
    room.claim("T31", files and after.row(tip.msg)["files"] == files, "it has the files that had come", before, after)


@story("desks")
async def a_reply_is_deleted_before_a_colleague_has_it(room: Room) -> None:
    await room.open(desks=("Ada", "Ben"))
    await room.sent("s")
    await room.reply("Ada", first_thread(await room.inbox("Ada")))
    await room.replies("s", delete=True)
    await room.sent("s")
    ada, ben = await room.inbox("Ada"), await room.inbox("Ben")
    missing = [any(row["reply_missing"] for row in inbox.rows) for inbox in (ada, ben)]
    room.claim("T7", missing == [False, True], "only the colleague is shown that a reply is missing", ada, ben)


@story("desks")
async def a_script_does_not_consent(room: Room) -> None:
    await room.open()
    tip, inbox = await room.send("s", options=["--no-small-network"]), await room.inbox("Ada")
    refused = tip.code and tip.says("Nothing was sent") and tip.says("add --small-network")
    room.claim("T60", refused and not inbox.rows, "on a small network nothing is sent without consent", tip, inbox)
