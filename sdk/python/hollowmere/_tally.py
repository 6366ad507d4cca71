class Tally:
    """Bytes held, for each peer and in all."""

    def __init__(self) -> None:
        self.total = 0
        self._by_peer: dict[str, int] = {}

    def of(self, peer: str) -> int:
        return self._by_peer.get(peer, 0)

    def add(self, peer: str, size: int) -> None:
        self.total += size
        if held := self._by_peer.pop(peer, 0) + size:
            self._by_peer[peer] = held
