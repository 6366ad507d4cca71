"""Restarts, recovery, and the routers' processes."""

import itertools

from judge.history import APP, DEAD, NET, home
from judge.rules import MEMORY_MIB, RECOVER_S, RESTART_S


def check_restarts(h):
    h.restarts = []
    for e, name in itertools.product(h.of["restart"], ("plain", "box")):
        dest = f"{name}{e.router}"
        refused = [s for s in h.calls["send"] if s.to == dest and s.result == "mailbox_unavailable"]
        answered = h.confirmed[dest] + [s for s in refused if h.closed(dest, e.t, s.last.t)]
        took = min((s.last.t for s in answered if s.asked >= e.t), default=h.end.t) - e.t
        window = e.t + 0.5, e.t + min(took, RESTART_S)
        if (
            h.during(
                DEAD + "cut loss all-clocks stall mute crash slow-disk" + " full bad-disk" * (name == "box"),
                e.router,
                *window,
            )
            or h.during("down pause cut", h.start.prober, *window)
            or h.out(*window) > h.start.routers / 2
        ):
            continue
        tags = set(e.tags)
        rule = (
            "overloaded"
            if h.during("surge", None, *window)
            else "nat-or-dead-bootstrap"
            if tags & {"nat", "dead-bootstrap"}
            else "half-down"
            if h.out(*window) >= h.start.routers / 4
            else "old-or-empty"
            if tags & {"old", "empty"}
            else "moved-or-wrong-clock"
            if tags & {"moved", "clock"}
            else "kept-disk"
        )
        h.restarts.append(took)
        h.need(
            took < RESTART_S + h.margin(*window),
            "restart-" + rule,
            f"{name}{e.router}",
            f"{took:.1f}s",
            h.when(e.t),
            e.tags,
        )


def check_recovery(h):
    """Failing is not how promises are kept."""

    def judge_share(rule, some):
        failed = [s for s in some if s.result != "delivered"]
        h.rare(rule, len(some), [s.result for s in failed], len({s.stream for s in failed}))

    spared = [
        s
        for s in h.chat
        if h.untouched(DEAD + NET + APP, s.router, home(s.to), s.began - RESTART_S, s.last.t)
        and (s.result == "delivered" or not h.closed(s.to, s.began, s.last.t))
        and (s.result == "delivered" or h.out(s.asked - RESTART_S, s.last.t) < h.start.routers / 4)
    ]
    judge_share("healthy-messages-fail", [s for s in spared if not h.during("surge", None, s.asked - 30, s.last.t)])
    judge_share("surge-fails-ordinary", [s for s in spared if h.during("surge", None, s.asked - 30, s.last.t)])
    judge_share(
        "stuck-application", [s for s in spared if not h.untouched("hog", s.router, home(s.to), s.asked, s.last.t)]
    )
    healed, calm = h.of["healed"][0], h.spans["calm", None][0]
    h.late = [s for s in h.chat if s.began > healed.t + 30 and s.asked >= calm.since]
    judge_share("not-recovered", h.late)
    for dest in {c.to for c in h.calls["open"] if c.to.startswith(("plain", "box"))}:
        h.need(
            any(s.asked > healed.t and s.last.t <= healed.t + RECOVER_S for s in h.confirmed[dest])
            and dest not in h.end.away,
            "not-recovered",
            dest,
        )
    for c in (c for c in h.calls["status"] if c.ok):
        h.need(c.ready or c.asked < calm.since, "not-recovered", f"router {c.router} waits for", c.waiting_for)
        h.need(
            c.counters.get("cells_dropped_in_reservation") == 0 or any(e.router == c.router for e in h.of["altered"]),
            "dropped-in-reservation",
            f"router {c.router}",
            c.counters.get("cells_dropped_in_reservation"),
            h.when(c.t),
        )
        h.need(c.ready != bool(c.waiting_for), "status-untrue", "ready", c.ready, c.waiting_for)
        if (
            c.clock["synchronised"]
            and not h.blind(c.router, c.t)
            and not h.during("clock pause", c.router, c.asked - 1, c.t)
            and not h.during("all-clocks", None, c.asked - 60, c.t)
        ):
            h.need(
                abs(c.clock.get("wall_clock_error_ms", 0) - c.off_ms) <= 3000,
                "status-untrue",
                f"router {c.router} is {c.off_ms} ms off",
                c.clock,
                h.when(c.t),
            )
        if not h.during("twin", None, 0, h.end.t) and not any(what == "twin" for what, _ in h.spans):
            h.need(
                not any(d["duplicated"] for d in c.destinations),
                "status-untrue",
                f"router {c.router} says duplicated",
                h.when(c.t),
            )


def check_processes(h):
    for e in h.of["fact"]:
        h.need(e.got in e.allowed, e.rule, f"{e.what}: {e.got}, not {' or '.join(map(str, e.allowed))}")
    for e in h.of["memory"]:
        h.need(e.mib <= MEMORY_MIB, "memory", f"router {e.router}", e.mib, "MiB")
    for e in h.of["died"]:
        h.need(False, "crashed", f"router {e.router}", "status", e.code, h.when(e.t))
    for e in h.of["inspected"]:
        h.need(not e.holds, "relay-holds-destination", e.router)
        h.need(not e.logged, "address-in-log", e.router)
        h.need(not e.errors, "internal-error", e.router, e.errors)
