"""The labels of the streams that the library opens. An answer names one, also after the program's restart."""

import hashlib
import secrets

ROUTERS = "in-"
RESPONSE = "re-"
KEYED = "key-"


def new_label(is_response: bool = False) -> str:
    """A stream is a response if it belongs to a conversation that the peer began."""
    return RESPONSE * is_response + secrets.token_hex(12)


def is_ours(label: str) -> bool:
    return not label.startswith(ROUTERS)


def began_here(answers: object) -> bool:
    """Whether a message with that `answers` belongs to a conversation that we began."""
    return answers is not None and not str(answers).startswith((ROUTERS, RESPONSE))


def question_label(peer: str, key: str | None) -> str:
    if key is None:
        return new_label()
    digest = hashlib.sha256(f"{peer} {key}".encode(errors="surrogatepass")).hexdigest()
    return f"{KEYED}{digest[:24]}.{secrets.token_hex(8)}"


def question_of(label: object) -> str | None:
    """The same for each repeat of a keyed question, since a mailbox shows and answers only the first."""
    text = str(label)
    return text.partition(".")[0] if text.startswith(KEYED) else None
