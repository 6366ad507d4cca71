"""Lines of a history of applications, for the self-tests."""

from typing import Any

from common.suite import Line, line


def call(op: str, t: float, conn: int = 1, router: int = 9, **fields: Any) -> Line:
    return line("call", t, op=op, asked=t, conn=conn, router=router, ok=True) | fields


def event(name: str, t: float, conn: int = 1, **fields: Any) -> Line:
    return line("event", t, event=name, conn=conn, router=9, dest="src9") | fields


def lapse(what: str, since: float, t: float, router: int | None = 10) -> Line:
    return line("span", t, what=what, router=router, since=since)


def _place(msg: str) -> Line:
    return {"stream": msg[:-2], "seq": int(msg[-1])}


def send(t: float, msg: str, to: str = "plain10", **fields: Any) -> Line:
    return call("send", t, msg=msg, to=to, by="A", key=msg, sum=msg, size=1, use="chat") | _place(msg) | fields


def got(t: float, msg: str, to: str = "plain10", **fields: Any) -> Line:
    return event("message", t, 2, router=10, dest=to, msg=msg, sum=msg) | _place(msg) | {"from": "A"} | fields


def done(t: float, msg: str, kind: str = "acknowledged") -> Line:
    return event("delivered", t) | _place(msg) | {"as": kind}


def fail(t: float, msg: str, reason: str = "timeout", outcome: str = "unknown") -> Line:
    return event("failed", t, reason=reason, outcome=outcome) | _place(msg)
