"""The primitives of docs/protocol/primitives.md that a tunnel's owner needs, from libsodium."""

import contextlib
import ctypes
import ctypes.util
import functools
import hashlib
import hmac
import os
from pathlib import Path
from typing import Any

UNPACKED = Path(__file__).resolve().parents[3] / "core" / "target" / "native"


@functools.cache
def _library() -> ctypes.CDLL:
    for path in filter(None, [ctypes.util.find_library("sodium"), *UNPACKED.glob("*/libsodium.so")]):
        with contextlib.suppress(OSError):  # It is for another processor.
            library = ctypes.CDLL(str(path))
            library.sodium_init()
            return library
    raise OSError(f"there is no libsodium on this system, or in {UNPACKED}")


def _call(name: str, size: int, *arguments: object) -> Any:
    """Returns the bytes that the function wrote to its first argument, or None if it refused."""
    out = ctypes.create_string_buffer(size)
    wide = (ctypes.c_ulonglong(it) if isinstance(it, int) else it for it in arguments)
    return None if getattr(_library(), name)(out, *wide) else out.raw


def _nonce(number: int) -> bytes:
    return bytes(4) + number.to_bytes(8, "little")


def sha(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def mac(key: bytes, data: bytes) -> bytes:
    return hmac.digest(key, data, "sha256")


def seal(key: bytes, number: int, text: bytes, associated: bytes = b"") -> Any:
    arguments = None, text, len(text), associated, len(associated), None, _nonce(number), key
    return _call("crypto_aead_chacha20poly1305_ietf_encrypt", len(text) + 16, *arguments)


def unseal(key: bytes, number: int, sealed: bytes, associated: bytes = b"") -> Any:
    arguments = None, None, sealed, len(sealed), associated, len(associated), _nonce(number), key
    return _call("crypto_aead_chacha20poly1305_ietf_decrypt", len(sealed) - 16, *arguments)


def mask(key: bytes, number: int, data: bytes) -> Any:
    """`data xor STREAM(key, number)`"""
    return seal(key, number, data)[:-16]


def key_pair() -> tuple[bytes, bytes]:
    secret = os.urandom(32)
    return secret, _call("crypto_scalarmult_base", 32, secret)


def agree(secret: bytes, public: bytes) -> Any:
    return _call("crypto_scalarmult", 32, secret, public)


def x25519_form(identity: bytes) -> Any:
    return _call("crypto_sign_ed25519_pk_to_curve25519", 32, identity)
