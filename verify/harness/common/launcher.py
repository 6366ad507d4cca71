"""Plays each plan in a process and a namespace of its own, and judges what it leaves."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common.disks import SCRATCH
from common.history import note, note_error, save_history
from common.network import OUTER_NETWORK, ip, isolated, network_namespace
from common.processes import sh, tied
from common.routers import BOOT_MEMORY, every_router
from common.settings import HARNESS, args
from common.suite import Suite, Unisolated
from common.tasks import spawn, watch_self
from common.verdict import INCOMPLETE, KEPT, Verdict, judge_folder, report


def namespace_for(suite: Suite) -> list[str] | None:
    """The first way to unshare that this machine allows, and in which the suite's probe works."""
    for flags in "-nm", "-nmr", *(() if suite.unisolated is Unisolated.FAILS else ("-n", "-nr")):
        words = ["unshare", flags, *["--pid", "--mount-proc", "--kill-child"] * suite.own_processes]
        with contextlib.suppress(OSError):
            if not subprocess.run([*words, *suite.probe.split()], capture_output=True).returncode:
                return words
    return None


def run_plans(suite: Suite, plans: list[str], given: list[str]) -> int:
    """`given` is the command line, whose options override a plan's own."""
    # Builds the program and its start-up cache, while there is still a network to download from.
    sh(args.hollowmere, "router", "--testnet", "--help")
    os.environ.update({"HOLLOWMERE_NO_BUILD": "1", OUTER_NETWORK: network_namespace()})
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    namespace = namespace_for(suite)
    if not namespace and suite.unisolated is not Unisolated.RUNS:
        print(f"SKIPPED: {suite.name} needs a namespace in which this works: {suite.probe}")
        return KEPT if suite.unisolated is Unisolated.IS_SKIPPED or plans == ["short"] else INCOMPLETE
    out = Path(args.out or tempfile.mkdtemp(prefix=f"hollowmere-{suite.name}-")).resolve()
    out.mkdir(parents=True, exist_ok=True)
    runs = {f"{plan}-{seed}": (plan, seed) for seed in range(args.seed, args.seed + args.rounds) for plan in plans}
    if taken := [name for name in runs if (out / name).exists()]:
        print(f"{out} already has {', '.join(taken)}. Choose another folder or seed.")
        return INCOMPLETE

    def cores_for(plan: str, seed: int) -> str:
        cores = sorted(os.sched_getaffinity(0))
        waiting = [p for p in plans if p != plan and not (out / f"{p}-{seed}/history.jsonl").exists()]
        spared = max((suite.pinned.get(other, 0) for other in waiting), default=0) * (len(cores) >= 6)
        return ",".join(map(str, cores[: len(cores) - spared]))

    def run_one(plan: str, seed: int) -> Verdict:
        folder, own = out / f"{plan}-{seed}", {**suite.plans, **suite.named_plans}.get(plan, "").split()
        inside = suite.python, HARNESS / "run", suite.name, *own, *given, "--plan", plan, "--seed", seed
        subprocess.run(tied("taskset", "-c", cores_for(plan, seed), *(namespace or ()), *inside, "--out", folder))
        verdict = judge_folder(suite, folder)
        if not (args.out or verdict.status or verdict.broken):
            shutil.rmtree(folder, ignore_errors=True)
        return verdict

    pool, started = ThreadPoolExecutor(args.jobs), {}
    try:
        for n, (name, run) in enumerate(runs.items()):
            time.sleep(suite.stagger_s * (0 < n < args.jobs))
            started[name] = pool.submit(run_one, *run)
        status = report(suite, {name: job.result() for name, job in started.items()})
    finally:
        pool.shutdown(cancel_futures=True)  # So that Ctrl-C starts no more plans.
    if any(out.iterdir()):
        print("The records are in", out)
    else:
        out.rmdir()
    return status


def play_inside(suite: Suite) -> None:
    async def play() -> None:
        playing = asyncio.ensure_future(suite.play())
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, playing.cancel)
        spawn(watch_self())
        await asyncio.wait_for(playing, args.stop_at - time.time() if args.stop_at else None)

    for name in "disks", "logs", *SCRATCH:
        (args.out / name).mkdir(parents=True)
    note("start", suite=suite.name, plan=args.plan, seed=args.seed)
    try:
        if isolated():
            ip("link set lo up")
        asyncio.run(play())
    except BaseException as error:
        note_error(args.plan, error)
    for router in every_router:
        router.kill()
    shutil.rmtree(BOOT_MEMORY, ignore_errors=True)
    for name in SCRATCH:
        shutil.rmtree(args.out / name, ignore_errors=True)
    save_history(args.out)
