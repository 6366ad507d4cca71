"""What became of each message, in a stream or a mailbox."""


from judge.history import APP, DEAD, home, mailbox
from judge.rules import OUTCOME_S, WAKE_S


def check_arrivals(h):
    h.need(not h.outcomes, "outcome-for-nothing", list(h.outcomes)[:3])
    for msg, copies in h.gots.items():
        s, first = h.sends.get(msg), copies[0]
        for got in copies:
            to = s and (s.to or f"src{h.sends[msg[1:]].router}")
            h.need(
                s and (s.sum, to, s.by, s.i) == (got.sum, got.dest, got["from"], got.seq), "wrong-bytes-or-ends", msg
            )
        if not s:
            continue
        h.stored[s.by, s.to, s.key].append(first)
        h.shown[s.conn, s.stream].append(first)
        if not mailbox(s.to):
            h.need(len(copies) == 1, "duplicate", msg)
        for got in copies[1:] if mailbox(s.to) else ():
            old = h.during("amnesia", got.router, first.t, got.t)
            h.need(
                got.again and got.stream == first.stream and sum(g.conn == got.conn for g in copies) == 1,
                "repeat-unmarked",
                msg,
            )
            h.need(
                not any(a.ok and a.at < got.at for a in h.acks[msg]),
                "old-disk-forgets" if old else "mail-back-after-ack",
                msg,
                "shown after its ack",
            )
    for (_, dest, key), copies in h.stored.items():
        if not mailbox(dest):
            continue
        old = h.during("amnesia", copies[0].router, min(h.sends[c.msg].asked for c in copies), copies[-1].t)
        h.need(
            len(copies) == 1, "old-disk-forgets" if old else "key-stored-twice", [c.msg for c in copies], "have one key"
        )
    for name, seen in h.shown.items():
        order, stream = [g.seq for g in sorted(seen, key=lambda g: g.at)], h.streams[name]
        skipped = [s for s in stream if s.i < max(order) and s.i not in order]
        excused = mailbox(stream[0].to) and all(h.stored.get((s.by, s.to, s.key)) for s in skipped)
        h.need(order == sorted(order) and (not skipped or excused), "order-or-gap", stream[0].msg, order[:40])


def check_outcomes(h):
    h.slowest, h.chat = 0, []
    for stream in h.streams.values():
        ended = None
        for s in stream:
            got, far = h.gots.get(s.msg), home(s.to)
            if s.use in ("chat", "steady") and s.result != "eof":
                s["began"] = stream[0].asked
                h.chat.append(s)
            if not s.ok:
                h.need(s.ok is None or not got, "refused-but-arrived", s.msg, s.error)
                ended = ended or s
                continue
            h.need(s.seq == s.i and (not ended or ended.ok), "passed-a-refused-message", s.msg)
            h.need(len(s.outcomes) <= 1, "two-outcomes", s.msg)
            h.need(s.last.at > s.at, "event-before-reply", s.msg)
            due = s.t + OUTCOME_S  # A frozen router owes its answer on waking.
            for p in sorted(
                h.during("pause" + " stall" * (s.use == "answer"), s.router, s.t, s.last.t), key=lambda p: p.since
            ):
                if p.since <= due + WAKE_S:
                    due = max(due, p.t + WAKE_S)
            h.need(
                s.last.t <= due + h.margin(s.t, s.last.t),
                "late-after-stopped-clocks" if h.blind(s.router, s.last.t) else "no-outcome-in-time",
                s.msg,
                f"{s.last.t - s.t:.1f}s",
                h.when(s.t),
            )
            if s.outcomes and not h.during("pause stall", s.router, s.t, s.last.t):
                h.slowest = max(h.slowest, s.last.t - s.t)
            if got and not mailbox(s.to) and not got[0].buffered:
                warned = (
                    got[0].deadline and got[0].deadline < got[0].ms
                )  # If the event has a `deadline`, the application can drop it.
                h.need(
                    warned or got[0].t <= s.t + OUTCOME_S + h.margin(s.t, got[0].t),
                    "late-after-stopped-clocks" if h.blind(got[0].router, got[0].t) else "handed-over-late",
                    s.msg,
                    f"after {got[0].t - s.t:.1f}s; the sender had",
                    s.result,
                    s.last.outcome,
                    f"at {s.last.t - s.t:.1f}s",
                )
            elif mailbox(s.to):
                stalls = "pause" if h.has_hosts(s.to) else "pause slow-disk"  # With hosts, its own disk has no mail.
                h.need(
                    not got or not h.throughout(stalls, far, s.asked - 1, s.t + OUTCOME_S + 1),
                    "late-after-stopped-clocks" if got and h.blind(far, s.t + OUTCOME_S) else "handed-over-late",
                    s.msg,
                    "stored",
                )
            if s.last.event == "failed":
                h.need(s.last.outcome == "unknown" or not got, "not-delivered-but-arrived", s.msg, s.result)
            if s.result == "delivered":
                h.need(not ended, "delivered-after-failure", s.msg)
                if not mailbox(s.to):
                    h.need(any(a.asked <= s.last.t for a in h.acks[s.msg]), "receipt-without-ack", s.msg)
                elif far is not None and s.to not in h.end.away:
                    same = (
                        [x.asked for x in h.confirmed[s.to] if x.key == s.key]
                        if not h.stored.get((s.by, s.to, s.key))
                        else [s.asked]
                    )
                    old = h.during("amnesia", far, min(same), h.end.t)
                    h.need(
                        any(h.acks[c.msg] for c in h.stored.get((s.by, s.to, s.key), ())),
                        "old-disk-forgets" if old else "mail-lost",
                        s.msg,
                        "was confirmed, and is gone",
                    )
            elif not ended:
                ended = s
                if s.result == "peer_restarted" and far is not None:
                    h.need(
                        h.during("down crash twin", far, stream[0].asked - 80, s.last.t),
                        "false-peer-restarted",
                        s.msg,
                        h.when(s.last.t),
                    )
                if (
                    s.result == "timeout"
                    and far is not None
                    and s.use != "surge"
                    and sum(x.size for x in stream[s.i :]) < 200_000
                    and h.untouched(DEAD + APP + "clock all-clocks", s.router, far, stream[0].asked - 35, s.last.t)
                    and h.untouched("cut loss surge", s.router, far, s.t + 20, s.last.t)
                ):
                    passed = [
                        x
                        for x in h.confirmed[s.to]
                        if x.by == s.by and x.i == 0 and x.asked > s.t and x.last.t < s.last.t - 15
                    ]
                    h.need(
                        len(passed) < 2,
                        "stream-stuck",
                        s.msg,
                        h.when(s.t),
                        f"while {len(passed)} new streams between the same two got through",
                    )
            if s.result == "delivered":
                h.looked["stream-stuck"] += 1
