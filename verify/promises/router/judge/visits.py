"""Byte streams and datagrams."""


from judge.history import DEAD, NET, lists
from judge.rules import OUTCOME_S, RESTART_S


def check_visits(h):
    drunk, visits, broken = lists(), 0, []
    for e in h.of["bytes"]:
        drunk[e.name].append(e)
        h.need(
            e.right and (e.got == e.size or e.end != "eof" or e.at > h.end.at),
            "bytes-wrong-or-cut-short",
            e.name,
            e.side,
            f"{e.got} of {e.size}",
            e.end,
        )
    for v in h.of["visit"]:
        till = max([e.t for e in drunk[v.name]] + [v.t])
        for e in drunk[v.name]:
            h.need(
                e.t - max(e.last, e.since + e.stall)
                <= 2 * OUTCOME_S
                + h.margin(e.last, e.t)
                + h.lost("pause", v.host if e.side == "site" else v.router, e.last, e.t),
                "visit-hangs",
                v.name,
                e.side,
                f"{e.t - e.last:.0f}s",
                e.end,
            )
        h.need(
            v.result not in (4, 5, "CANT_REACH_PEER") or not h.online(v.router, f"plain{v.host}", v.asked - 15, v.t),
            "socks-error",
            v.way,
            v.result,
            "for a site that is online",
            h.when(v.t),
        )
        if (
            h.untouched(DEAD + NET + "surge crash", v.router, v.host, v.asked - RESTART_S, till)
            and h.out(v.asked - RESTART_S, till) < h.start.routers / 4
        ):
            whole = not v.result and [e.end for e in drunk[v.name]] == ["eof"] * (1 if v.name[0] == "w" else 2)
            visits, broken = visits + 1, broken + [f"{v.way} {v.result or 'reset'}"] * (not whole)
            if any(e.stall for e in drunk[v.name]):
                h.need(whole, "healthy-visit-broken", v.name, "with a slow reader")
    h.rare("healthy-visit-broken", visits, broken, len(broken))


def check_datagrams(h):
    datagrams, newest = {str(e.n): e for e in h.of["datagram_sent"]}, {}
    for e in h.of["datagram"]:
        s = datagrams.pop(e.n, None)
        h.need(s and (s.sum, s.by, s.to) == (e.sum, e.by, e.router), "datagram-wrong", e.n, h.when(e.t))
        if s:
            h.need(s.n > newest.get((s.router, s.to), -1), "datagram-order", e.n, h.when(e.t))
        if s:
            newest[s.router, s.to] = s.n
