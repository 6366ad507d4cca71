"""What the documents promise besides: routers stay up, keep their connections, and ignore garbage."""

from .rules import rule

WAITING_FOR = {"peers", "relays", "floodfills", "second_opinion", "time", "relay_lists"}
# Those of docs/application-socket.md that a well-formed request can get from a router with a working disk.
CODES = {"not_found", "not_ready", "no_capacity", "timeout", "peer_restarted", "peer_full", "stream_closed"}


@rule
def no_crash(history):
    yield from (False for _ in history.events["start"])
    for crash in history.events["crash"]:
        yield f"router {crash.router} exited by itself at {crash.t:.0f} s, with code {crash.code}"


@rule
def connections_are_kept(history):
    for session in history.sessions.values():
        if session.opened < session.until < history.end and not session.by_app and session.behaviour != "stops_reading":
            killed = history.during(["down"], session.router, session.t, session.until + 3)
            yield not killed and f"router {session.router} hung up on {session.name} at {session.until:.1f} s"


@rule
def open_is_answered_first(history):
    for event in history.events["message"] + history.events["published"]:
        early = event.t < history.sessions[event.session].opened
        yield early and f"`{event.kind}` came before the reply to `open`, at {event.t:.1f} s"


@rule
def reasons_are_documented(history):
    for event in history.events["rejected"] + history.events["failed"] + history.events["closed"]:
        code = event.error if event.kind == "rejected" else event.reason
        yield code not in CODES and f"`{event.kind}` gave {code}, at {event.t:.1f} s"


@rule
def status_says_what_it_waits_for(history):
    """Exactly while it is not ready. A router that can know no live peer waits for peers."""
    for event in history.events["status"]:
        allowed = {None} if event.ready else WAITING_FOR
        if history.during(["stranded"], event.router, event.asked, event.asked):
            allowed = allowed & {"peers"}
        yield event.waiting_for not in allowed and (
            f"router {event.router} said ready: {event.ready}, waiting_for: {event.waiting_for}, at {event.t:.0f} s"
        )


@rule
def socket_is_private(history):
    for event in history.events["socket"]:
        yield event.mode & 0o077 and f"router {event.router}'s socket has mode {event.mode:o}"


@rule
def garbage_gets_no_answer(history):
    for event in history.events["garbage"]:
        yield event.answers and f"router {event.router} answered {event.answers} of {event.packets} packets of garbage"


@rule
def the_audit_ran(history):
    for error in history.events["audit_error"]:
        yield f"the audit itself failed: {error.what}"
    yield not history.events["delivered"] and "nothing was delivered"
    yield not history.events["lookup"] and "no lookup succeeded"
