"""The faults by name. Each is one round, and rounds are repeated for --seconds."""

import itertools
from asyncio import sleep

from drive.bridges import kill_all_bridges, kill_bridge, pause_bridge, reset_connections
from drive.faults.applications import app_crash, crowd, hog, slow_reader, slow_visitor, starve, surge
from drive.faults.disks import damage, full_disk, io_error, keys_and_clocks, kill_in_write, quota, slow_disk
from drive.faults.hostile import betray, hot_key, misdirect
from drive.faults.lines import (
    cut_end,
    cut_floodfills,
    long_cut,
    long_partition,
    loss,
    mtu,
    narrow,
    one_way,
    partition,
    rebind,
    start_alone,
)
from drive.faults.pauses import (
    all_clocks,
    clock_step,
    freeze,
    freeze_at_write,
    long_sleep,
    pause_all,
    pause_floodfills,
    pause_long,
    pause_relays,
    pause_short,
    pause_vm,
    suspend,
    suspend_all,
    suspend_offline,
    suspend_stalled,
    suspend_twice,
)
from drive.faults.restarts import (
    blackout,
    crash_loop,
    dead_bootstrap,
    half,
    half_restart,
    isolated,
    kill_ends,
    kill_relays,
    move,
    no_floodfill,
    restart_floodfills,
    restart_relays,
    rollback,
    surge_restarts,
    term,
    twin,
    wipe,
    wipe_floodfills,
)
from drive.manners import manners
from drive.operators import monthly_cap, move_twice, revoke, site_stops
from drive.state import evil, note, now


async def none():
    await sleep(5)


NEMESES = {
    f.__name__.replace("_", "-"): f
    for f in (
        none,
        kill_relays,
        kill_ends,
        term,
        half,
        half_restart,
        surge_restarts,
        no_floodfill,
        blackout,
        restart_relays,
        restart_floodfills,
        rollback,
        wipe,
        wipe_floodfills,
        dead_bootstrap,
        isolated,
        move,
        rebind,
        twin,
        pause_short,
        pause_long,
        pause_all,
        pause_floodfills,
        pause_relays,
        freeze,
        freeze_at_write,
        suspend,
        suspend_all,
        suspend_stalled,
        suspend_offline,
        suspend_twice,
        pause_vm,
        partition,
        one_way,
        cut_end,
        cut_floodfills,
        loss,
        mtu,
        clock_step,
        all_clocks,
        full_disk,
        slow_disk,
        io_error,
        kill_in_write,
        crash_loop,
        long_cut,
        long_partition,
        long_sleep,
        start_alone,
        narrow,
        damage,
        quota,
        keys_and_clocks,
        slow_reader,
        slow_visitor,
        app_crash,
        hog,
        surge,
        starve,
        crowd,
        manners,
        monthly_cap,
        revoke,
        move_twice,
        site_stops,
        betray,
        misdirect,
        hot_key,
        kill_bridge,
        pause_bridge,
        kill_all_bridges,
        reset_connections,
    )
}


async def torment(names, end):
    for turn, name in enumerate(itertools.cycle(names)):
        if turn >= len(names) and now() >= end:
            return
        note("nemesis", name=name)
        await NEMESES[name]()
        await sleep(evil.uniform(1, 6))
