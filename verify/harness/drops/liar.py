"""A mail host that runs an altered program. It keeps all that it is sent, and tells the lab's lies when ordered to."""

from asyncio import sleep
from pathlib import Path

from common.history import note
from common.processes import build_hostile
from common.routers import RouterProcess
from common.settings import args, evil

LIES = (
    "FIRST_ANSWER LAST_ANSWER FALSE_RECEIPT FALSE_DELETION DENIAL FLIPPED_BIT DELAY FALSE_RESTART FALSE_CONTINUITY "
    "HIDING ENDLESS_LISTING"
).split()
EACH_S = 20


def folder() -> Path:
    return Path(args.out, "liar")


def corrupt(host: RouterProcess) -> None:
    """Before it starts."""
    folder().mkdir()
    host.environment["HOLLOWMERE_JAVA_OPTS"] = f"{build_hostile('mail-host')} -Dhostile.folder={folder()}"


def _order(lies: list[str]) -> None:
    note("lies", lies=lies)
    (folder() / "next").write_text("".join(f"{name}\n" for name in lies))
    (folder() / "next").rename(folder() / "orders")


async def tell_every_lie() -> None:
    """One at a time, and then all mixed."""
    if not (folder() / "seen").exists():
        raise RuntimeError("the altered host was never called")
    for lies in *([lie] for lie in evil.sample(LIES, len(LIES))), LIES:
        _order(lies)
        await sleep(EACH_S)
    _order([])
