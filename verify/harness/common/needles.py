"""Searches bytes for secrets, in every encoding."""

import base64
import collections
import hashlib
import struct
from collections.abc import Iterator
from pathlib import Path

P = 2**255 - 19


def secrets_of(address: str, seed: bytes) -> dict[str, bytes]:
    """A destination's keys, as docs/protocol/primitives.md derives them."""
    public = base64.b32decode(address.removesuffix(".hollow").upper())[:32]
    y = int.from_bytes(public, "little") % 2**255
    return {
        "address": public,
        "X25519 key": ((1 + y) * pow(1 - y, -1, P) % P).to_bytes(32, "little"),
        "hash of address": hashlib.sha256(public).digest(),
        "seed": seed,
        "secret scalar": hashlib.sha512(seed).digest()[1:31],  # Without the bytes that clamping changes.
    }


def encodings(secret: bytes) -> Iterator[tuple[str, bytes]]:
    """Yields (name, bytes). Texts are cut from the middle, so they match at any place in a longer encoded whole."""
    texts = {"hex": secret[:10].hex(), "HEX": secret[:10].hex().upper()}
    for shift in range(5):
        text = base64.b32encode(secret[shift : shift + 10]).decode()
        texts |= {f"BASE32+{shift}": text, f"base32+{shift}": text.lower()}
    for shift in range(3):
        texts[f"base64+{shift}"] = base64.b64encode(secret[shift : shift + 12]).decode()
        texts[f"base64url+{shift}"] = base64.urlsafe_b64encode(secret[shift : shift + 12]).decode()
    texts["list of bytes"] = ", ".join(map(str, struct.unpack("10b", secret[:10])))
    for at in range(
        0, len(secret) - 7, 8
    ):  # Raw bytes are big-endian longs. Each is sought alone, as fields may be apart.
        word = secret[at : at + 8]
        yield f"raw or big-endian long {at // 8}", word
        yield f"little-endian long {at // 8}", word[::-1]
        for order, form in ("big", ">q"), ("little", "<q"):
            texts[f"decimal {order}-endian long {at // 8}"] = str(struct.unpack(form, word)[0])
        texts[f"hex little-endian long {at // 8}"] = word[::-1].hex()
    for name, text in texts.items():
        yield name, text.encode()
        yield f"{name} in UTF-16", text.encode("utf-16-le")[:-1]  # Without its last zero, it matches either byte order.


class Needles:
    def __init__(self, secrets: dict[str, bytes]) -> None:
        """Takes {label: bytes}."""
        self._by_start = collections.defaultdict(list)
        for label, secret in secrets.items():
            for encoding, needle in encodings(secret):
                self._by_start[struct.unpack("Q", needle[:8])[0]].append((needle, f"{label} as {encoding}"))

    def found_in(self, data: bytes) -> list[str]:
        """One pass over the 8-byte words at each alignment finds the few needles that are worth a closer look."""
        starts, seen, view = set(self._by_start), set(), memoryview(data)
        for shift in range(min(8, len(data))):
            seen |= starts.intersection(view[shift : shift + (len(data) - shift) // 8 * 8].cast("Q"))
        return sorted(label for start in seen for needle, label in self._by_start[start] if needle in data)

    def found_in_file(self, path: Path) -> tuple[int, list[str]]:
        try:
            data = path.read_bytes()
        except FileNotFoundError:  # A running router's temporary file.
            data = b""
        return len(data), self.found_in(data)
