import asyncio
import os
import secrets
from typing import Any, Self

from hollowmere._answers import Answers
from hollowmere._connection import Connection, Line
from hollowmere._errors import LOG, Failed, HollowmereError
from hollowmere._inbox import CREDIT, Inbox
from hollowmere._labels import question_label, question_of
from hollowmere._letter import Letter, Receipt
from hollowmere._message import Message
from hollowmere._outbox import Outbox, is_drop, peer_of
from hollowmere._responder import Handler, Responder
from hollowmere._session import Session

SEND_WINDOW = 8 << 20  # Unless the router names another.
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
    request: Line = {"op": "open", "name": name, "publish": publish, "slot": slot}
    if mailbox or hosts is not None or one_copy:  # Without `publish`, it stays published or not as it was.
        request |= {"mailbox": True, "credit": CREDIT, "hosts": hosts and hosts.strip(), "one_copy": one_copy or None}
    elif publish is None:
        request["publish"] = name is not None
    if name is None:  # A message's key counts only for one sender, so the address must outlast the router's restart.
        request["secret"] = secrets.token_hex(32)
    destination = Destination(os.path.abspath(data), {k: v for k, v in request.items() if v is not None})
    await destination._open()
    destination._keeper = asyncio.create_task(destination._stay_open())
    return destination


class Destination:
    """An address of yours. `async for` gives its messages. If the router restarts, it is opened again."""

    address: str
    drop: str | None  # The address at which a mailbox with hosts takes mail while its router is off.
    unbroken_since: float | None  # The Unix time before which a mailbox may have lost mail.
    _keeper: asyncio.Task[None]

    def __init__(self, data: str, opening: Line) -> None:
        self._data = data
        self._opening = opening
        self._is_mailbox = "mailbox" in opening
        self._outbox = Outbox()
        self._inbox = Inbox()
        self._answers = Answers(self._inbox.news.set)
        self._responder = Responder(self._inbox, self._answers)
        self._questions: dict[str, asyncio.Future[Message]] = {}
        self._repeats: dict[str, asyncio.Future[Message]] = {}  # The latest request of each keyed question.

    def send(self, to: str, data: bytes | str, *, key: str | None = None) -> asyncio.Future[Receipt]:
        """Sends up to 1 MiB to an address or a drop. The result is its receipt, or raises `Failed`.

        Messages to one peer arrive in the order of these calls. A mailbox keeps only one of those with the same `key`.
        """
        letter = letter_to(to, data, key)
        self._outbox.send(letter)
        return letter.receipt

    async def request(
        self, to: str, data: bytes | str, *, key: str | None = None, timeout: float | None = 120
    ) -> Message:
        """Sends a message on a stream of its own, and returns the first answer, which it acknowledges."""
        if is_drop(peer_of(to)) and not (self._is_mailbox or self._opening["publish"]):
            raise Failed("bad_request", "not_delivered", "No answer could come back. Open a mailbox with hosts.")
        loop = asyncio.get_running_loop()
        question = letter_to(to, data, key)
        label = question_label(peer_of(to), key)
        answer: asyncio.Future[Message] = loop.create_future()
        late = HollowmereError("timeout", "No answer came in time. The question may have arrived.")
        timer = None if timeout is None else loop.call_later(timeout, fail, answer, late)
        self._questions[label] = answer
        if (keyed := question_of(label)) and not question.receipt.done():
            self._repeats[keyed] = answer
            for stream_id in self._inbox.streams_answering(keyed):
                self._answer_from(stream_id, answer)
        self._outbox.ask(label, question)
        question.receipt.add_done_callback(lambda it: fail(answer, None if it.cancelled() else it.exception()))
        self._inbox.set_starved(answer, True)
        try:
            message = await answer
        except BaseException:
            if answer.done() and not answer.cancelled() and not answer.exception():  # It came with the cancellation.
                self._inbox.give_back(answer.result().stream_id, answer.result())
            question.receipt.cancel()
            self._outbox.linger(label)  # A late answer may have no other way.
            raise
        finally:
            del self._questions[label]
            if keyed and self._repeats.get(keyed) is answer:
                del self._repeats[keyed]
            self._inbox.set_starved(answer, False)
            if timer:
                timer.cancel()
        self._inbox.give_back(message.stream_id)
        message._session.ack_soon(message.stream_id, message.seq)
        message._session.write_acks()
        self._outbox.close(label)
        return message

    async def on_request(self, handler: Handler) -> None:
        """Answers each message with what `handler` returns, unless that is None, and acknowledges it. Until closed.

        If it is cancelled, so are its handlers, and the messages that none had begun are left for the next reader.
        """
        await self._responder.run(handler)

    async def call(self, op: str, **fields: Any) -> dict[str, Any]:
        """Any other request of the application socket, such as `status`, `ping` or `wake`."""
        self._inbox.session.write_acks()  # Requests take effect in order.
        return await self._inbox.session.connection.call({"op": op, **fields})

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
        while not self._inbox.is_closed:
            if message := self._inbox.take():
                return message
            self._inbox.news.clear()
            await self._inbox.news.wait()
        raise self._inbox.error or StopAsyncIteration

    async def _open(self, **more: Any) -> None:
        connection = Connection(self._on_event)
        try:
            await connection.connect(self._data)
            self._inbox.begin(Session(connection, self._outbox, self._is_mailbox))
            reply = await connection.call(self._opening | more)
        except BaseException:
            connection.close()
            raise
        self.address = reply["address"]
        if "name" in self._opening:  # Or a router that has lost its disk would make new keys.
            self._opening["address"] = self.address
        if reply.get("publish") is False:  # Or it would publish a mailbox that is reached only by its drop.
            self._opening["publish"] = False
        self.drop = reply.get("drop")
        self.unbroken_since = reply["unbroken_since"] / 1000 if "unbroken_since" in reply else None
        self._outbox.on_connected(connection, reply.get("send_window", SEND_WINDOW))
        self._inbox.give_credit()

    async def _stay_open(self) -> None:
        while not self._inbox.is_closed:
            await self._inbox.session.connection.ended.wait()
            self._answers.on_disconnected()
            self._outbox.on_disconnected(for_good=self._inbox.is_closed)
            if not self._is_mailbox:
                self._fail_questions()
            await self._reopen()

    async def _reopen(self) -> None:
        hint = ""
        anew: Line = {}
        while not self._inbox.is_closed:
            await asyncio.sleep(RETRY_SECONDS)
            try:
                return await self._open(**anew)
            except HollowmereError as error:
                # A router that has lost its disk has no keys, and then does not know where the mail is kept.
                is_placed = anew or "hosts" in self._opening or "one_copy" in self._opening
                is_unplaced = error.code == "bad_request" and self._is_mailbox and not is_placed
                if is_unplaced and not self.drop:
                    anew = {"one_copy": True}
                elif is_unplaced or error.code == "wrong_keys":  # A program that ended might be given new keys.
                    if hint != error.hint:
                        LOG.error("The address stays offline until it is restored: %s", error.hint)
                    hint = error.hint
                elif error.code not in PASSING_ERRORS:
                    self._end(error)

    def _on_event(self, event: Line) -> None:
        match event["event"]:
            case "message":
                self._on_message(self._inbox.receive(event))
            case "delivered" | "failed":
                self._outbox.on_outcome(event)
            case "closed":
                self._outbox.on_closed(event)
                if not self._is_mailbox and (answer := self._questions.get(event["stream"])):
                    error = HollowmereError(event["reason"], "The stream ended without an answer.")
                    answer.get_loop().call_soon(fail, answer, error)  # Behind the question's own failure.
            case "restored":
                LOG.warning("%s", event["hint"])
            case "stopped" if event["error"] not in PASSING_ERRORS:
                self._end(HollowmereError(event["error"], event["hint"]))

    def _on_message(self, message: Message) -> None:
        answer = self._questions.get(message._label)
        if (not answer or answer.done()) and (keyed := question_of(message._label)):
            answer = self._repeats.get(keyed)
        self._inbox.add(message, is_awaited=answer is not None and not answer.done())
        if answer:
            self._answer_from(message.stream_id, answer)
        self._inbox.give_credit()

    def _answer_from(self, stream_id: str, answer: asyncio.Future[Message]) -> None:
        if not answer.done() and (first := self._inbox.lend_first(stream_id)):
            answer.set_result(first)

    def _end(self, error: HollowmereError | None) -> None:
        self._inbox.close(error)
        self._inbox.session.write_acks()
        self._inbox.session.connection.close()
        self._answers.on_disconnected()
        self._outbox.on_disconnected(for_good=True)
        self._fail_questions()

    def _fail_questions(self) -> None:
        for answer in self._questions.values():
            error = HollowmereError("disconnected", "The connection ended before an answer came.")
            answer.get_loop().call_soon(fail, answer, error)


def letter_to(to: str, data: bytes | str, key: str | None) -> Letter:
    if not isinstance(to, str) or not isinstance(key, str | None):
        raise TypeError("An address and a key are strings.")
    return Letter(data, {"to": to} if key is None else {"to": to, "key": key})


def fail(answer: asyncio.Future[Message], error: BaseException | None) -> None:
    if error and not answer.done():
        answer.set_exception(error)
