import asyncio
import os
from typing import Any, Self

from hollowmere._connection import Connection, Line
from hollowmere._errors import LOG, Failed, HollowmereError
from hollowmere._inbox import CREDIT, Inbox
from hollowmere._message import Message
from hollowmere._outbox import Outbox, Receipt, new_label
from hollowmere._responder import Handler, Responder

RETRY_SECONDS = 0.5
PASSING_ERRORS = {"disconnected", "not_ready", "no_capacity", "timeout", "in_use", "mailbox_unavailable"}


async def open(
    data: str | os.PathLike[str],
    name: str | None = None,
    *,
    publish: bool | None = None,
    mailbox: bool = False,
    hosts: str | None = None,
    one_copy: bool = False,
    slot: int | None = None,
) -> "Destination":
    """Opens an address at the router whose data directory is `data`, and returns once it works.

    The same `name` gives the same address each time. With none it is a throwaway, which can only begin conversations.
    A mailbox takes messages while you are away. A new one needs `hosts`, which is a token, or `one_copy`.
    """
    request: Line = {"op": "open", "name": name, "publish": name is not None if publish is None else publish}
    if mailbox or hosts is not None or one_copy:
        request |= {"mailbox": True, "credit": CREDIT, "hosts": hosts and hosts.strip(), "one_copy": one_copy or None}
    request["slot"] = slot
    destination = Destination(os.path.abspath(data), {k: v for k, v in request.items() if v is not None})
    await destination._open()
    destination._keeper = asyncio.create_task(destination._stay_open())
    return destination


class Destination:
    """An address of yours. `async for` gives its messages. If the router restarts, it is opened again."""

    address: str  # A throwaway has a new one after the router's restart.
    drop: str | None  # The address at which a mailbox with hosts takes mail while its router is off.
    unbroken_since: float | None  # The Unix time before which a mailbox may have lost mail.
    _inbox: Inbox
    _keeper: asyncio.Task[None]

    def __init__(self, data: str, opening: Line) -> None:
        self._data = data
        self._opening = opening
        self._is_mailbox = "mailbox" in opening
        self._outbox = Outbox()
        self._questions: dict[str, asyncio.Future[Message]] = {}
        self._news = asyncio.Event()
        self._closed = False
        self._error: HollowmereError | None = None

    def send(self, to: str, data: bytes | str, *, key: str | None = None) -> asyncio.Future[Receipt]:
        """Sends up to 1 MiB to an address or a drop. The result is its receipt, or raises `Failed`.

        Messages to one peer arrive in the order of these calls. A mailbox keeps only one of those with the same `key`.
        """
        return self._send(self._outbox.label_for(to), to, data, key)

    async def request(
        self, to: str, data: bytes | str, *, key: str | None = None, timeout: float | None = 120
    ) -> Message:
        """Sends a message on a stream of its own, and returns the first answer, which it acknowledges."""
        if to.lstrip().lower().startswith("hollowmere:drop:") and not (self.drop or self._opening["publish"]):
            raise Failed("bad_request", "not_delivered", "No answer could come back. Open a mailbox with hosts.")
        label = new_label()
        receipt = self._send(label, to, data, key)
        answer: asyncio.Future[Message] = asyncio.get_running_loop().create_future()
        self._questions[label] = answer
        receipt.add_done_callback(lambda _: fail(answer, None if receipt.cancelled() else receipt.exception()))
        self._inbox.give_credit(True)
        try:
            async with asyncio.timeout(timeout):
                return await answer
        except TimeoutError:
            raise HollowmereError("timeout", "No answer came in time. The question may have arrived.") from None
        finally:
            del self._questions[label]
            receipt.cancel()
            self._inbox.write_acks()
            self._inbox.connection.write({"op": "close", "stream": label})

    async def on_request(self, handler: Handler) -> None:
        """Answers each message with what `handler` returns, unless that is None, and acknowledges it. Until closed."""
        await Responder(handler).run(self)

    async def call(self, op: str, **fields: Any) -> dict[str, Any]:
        """Any other request of the application socket, such as `status`, `ping` or `wake`."""
        return await self._inbox.connection.call({"op": op, **fields})

    async def close(self) -> None:
        """The address goes offline, unless it is a mailbox. Messages that have no outcome yet fail."""
        self._keeper.cancel()
        self._end(None)
        await asyncio.wait([self._keeper])

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Message:
        while not self._closed:
            message = self._inbox.take()
            if self._is_mailbox:
                self._inbox.give_credit(bool(self._questions))
            if message:
                return message
            self._news.clear()
            await self._news.wait()
        raise self._error or StopAsyncIteration

    def _send(self, label: str, to: str, data: bytes | str, key: str | None) -> asyncio.Future[Receipt]:
        request = {"op": "send", "stream": label, "to": to}
        if key is not None:
            request["key"] = key
        return self._outbox.send(request, data)

    async def _open(self) -> None:
        connection = Connection(self._on_event)
        try:
            await connection.connect(self._data)
            self._inbox = Inbox(connection, self._outbox, self._is_mailbox)
            reply = await connection.call(self._opening)
        except BaseException:
            connection.close()
            raise
        self.address = reply["address"]
        self.drop = reply.get("drop")
        self.unbroken_since = reply["unbroken_since"] / 1000 if "unbroken_since" in reply else None
        self._outbox.on_connected(connection)

    async def _stay_open(self) -> None:
        while not self._closed:
            await self._inbox.connection.ended.wait()
            self._outbox.on_disconnected(for_good=self._closed)
            if not self._is_mailbox:
                self._fail_questions()
            await self._reopen()

    async def _reopen(self) -> None:
        while not self._closed:
            await asyncio.sleep(RETRY_SECONDS)
            try:
                return await self._open()
            except HollowmereError as error:
                if error.code not in PASSING_ERRORS:
                    self._end(error)

    def _on_event(self, event: Line) -> None:
        match event["event"]:
            case "message":
                self._on_message(self._inbox.receive(event))
            case "delivered" | "failed":
                self._outbox.on_event(event)
            case "closed":
                self._outbox.on_event(event)
                if not self._is_mailbox and (answer := self._questions.get(event["stream"])):
                    error = HollowmereError(event["reason"], "The stream ended without an answer.")
                    answer.get_loop().call_soon(fail, answer, error)  # Behind the question's own failure.
            case "restored":
                LOG.warning("%s", event["hint"])
            case "stopped" if event["error"] not in PASSING_ERRORS:
                self._end(HollowmereError(event["error"], event["hint"]))

    def _on_message(self, message: Message) -> None:
        answer = self._questions.get(message.answers or message.stream) if self._questions else None
        if answer is None or answer.done():
            self._inbox.add(message)
            self._news.set()
        elif self._inbox.admits(message):
            self._inbox.ack_soon(message)
            answer.set_result(message)
        if self._is_mailbox:
            self._inbox.give_credit(bool(self._questions))

    def _end(self, error: HollowmereError | None) -> None:
        self._closed = True
        self._error = self._error or error
        self._inbox.write_acks()
        self._inbox.connection.close()
        self._outbox.on_disconnected(for_good=True)
        self._fail_questions()
        self._news.set()

    def _fail_questions(self) -> None:
        for answer in self._questions.values():
            error = HollowmereError("disconnected", "The connection ended before an answer came.")
            answer.get_loop().call_soon(fail, answer, error)


def fail(answer: asyncio.Future[Message], error: BaseException | None) -> None:
    if error and not answer.done():
        answer.set_exception(error)
