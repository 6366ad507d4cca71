"""One access line between two TUN devices, with a delay, random loss, a rate and a modem's buffer.

Usage: line.py FD_OF_CLIENT FD_OF_INTERNET. Each line of standard input sets: ROUND_TRIP_MS LOSS KBIT_UP KBIT_DOWN.
"""

import collections
import contextlib
import os
import random
import select
import sys
import time

MODEM_SECONDS = 0.2


def main() -> None:
    devices = [int(word) for word in sys.argv[1:3]]
    held: list[collections.deque[tuple[float, bytes]]] = [collections.deque(), collections.deque()]
    free_at, kbit, round_trip, loss = [0.0, 0.0], [1e5, 1e5], 0.0, 0.0
    while True:
        due = min((queue[0][0] for queue in held if queue), default=time.monotonic() + 1)
        if 0 in select.select([*devices, 0], [], [], max(0, due - time.monotonic()))[0]:
            if not (settings := os.read(0, 4096).splitlines()):
                return
            round_trip, loss, *kbit = map(float, settings[-1].split())
        for side, queue in enumerate(held):
            with contextlib.suppress(BlockingIOError):
                while packet := os.read(devices[side], 2048):
                    now = time.monotonic()
                    if free_at[side] - now < MODEM_SECONDS:
                        free_at[side] = max(free_at[side], now) + len(packet) * 8 / 1000 / kbit[side]
                        if random.random() >= loss:
                            queue.append((free_at[side] + round_trip / 2000, packet))
            while queue and queue[0][0] <= time.monotonic():
                os.write(devices[1 - side], queue.popleft()[1])


if __name__ == "__main__":
    main()
