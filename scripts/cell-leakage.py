#!/usr/bin/env python3
"""What hops learn from cell sizes. Reads the output of a simulation that ran with -Dcells.trace=true."""

import bisect
import collections
import math
import random
import sys

SAMPLES = 1500
guard_sees, endpoint_sees, parcels = (collections.defaultdict(list) for _ in range(3))
endpoint_of = {}
for line in open(sys.argv[1]):
    if not line.startswith("TRACE"):
        continue
    _, where, name, time, *rest = line.split()
    if where == "owner":
        endpoint_of[name] = rest[0]
    elif where == "parcel":
        parcels[name].append((int(time), rest[0], int(rest[1])))
    else:
        (guard_sees if where == "hop" else endpoint_sees)[name].append((int(time), int(rest[0])))
start = min(time for sent in parcels.values() for time, purpose, _ in sent if purpose == "MESSAGE")


def bursts(cells):
    """Cells less than 10 ms apart, as (time, their sizes)."""
    found, last = [], -math.inf
    for time, size in sorted(cells):
        if time - last >= 10:
            found.append((time, []))
        found[-1][1].append(size)
        last = time
    return [(time, tuple(sorted(sizes))) for time, sizes in found if time >= start]


seen = {name: bursts(guard_sees[name]) for name in endpoint_of}


def match(count, window):
    """An endpoint has `count` bursts in a row of one tunnel, and the guards of all outbound tunnels help it. A tunnel
    fits if it had the same sizes in a row, each burst 0 to `window` ms earlier. Returns the mean number of wrong ones."""
    cells = {name: sorted(guard_sees[name]) for name in endpoint_of}
    firsts = sorted((time, name, at) for name, some in cells.items() for at, (time, _) in enumerate(some))
    draw, wrong = random.Random(1), 0
    names = [name for name in endpoint_of if sum(time >= start for time, _ in endpoint_sees[endpoint_of[name]]) > 30]
    for _ in range(SAMPLES):
        name = draw.choice(names)
        far = bursts(endpoint_sees[endpoint_of[name]])
        at = draw.randrange(max(1, len(far) - count))
        wanted = far[at : at + count]
        low, high = (bisect.bisect(firsts, (time,)) for time in (wanted[0][0] - window, wanted[0][0] + 1))
        for other in {other for _, other, _ in firsts[low:high]} - {name}:
            near = seen[other]
            first = bisect.bisect(near, (wanted[0][0] - window,))
            wrong += any(
                len(near) - offset >= len(wanted)
                and all(a[1] == b[1] and 0 <= b[0] - a[0] <= window for a, b in zip(near[offset:], wanted))
                for offset in range(first, bisect.bisect(near, (wanted[0][0] + 1,)))
            )
    return round(wrong / SAMPLES, 3)


def entropy(values):
    counts = collections.Counter(values)
    return -sum(n / len(values) * math.log2(n / len(values)) for n in counts.values())


def labelled():
    """Each burst that a guard saw, with the parcels that its owner had queued since the one before."""
    for name, some in seen.items():
        times = [time for time, _, _ in parcels[name]]
        for (before, _), (time, sizes) in zip(some, some[1:]):
            yield sizes, parcels[name][bisect.bisect(times, before) : bisect.bisect(times, time)]


def guess(examples):
    """The balanced accuracy of the best guess from the sizes, learned on half of the examples and tried on the rest."""
    counts, totals = collections.Counter(examples[::2]), collections.Counter(label for _, label in examples[::2])
    right = collections.defaultdict(list)
    for sizes, label in examples[1::2]:
        right[label].append((counts[sizes, True] / totals[True] > counts[sizes, False] / totals[False]) == label)
    return round(sum(sum(each) / len(each) for each in right.values()) / 2, 3)


examples = [(sizes, sent) for sizes, sent in labelled() if sent]
talk = [(sizes, any(p == "MESSAGE" for _, p, _ in sent)) for sizes, sent in examples if sent[0][1] in ("MESSAGE", "ACK")]
short = [(sizes, sent[0][2]) for sizes, sent in examples if len(sent) == 1 and sent[0][1] == "MESSAGE"]
learned = entropy([s for s, _ in short]) + entropy([n for _, n in short]) - entropy(short)
print(len(seen), "outbound tunnels")
print("wrong tunnels that fit 1, 2, 3, 5 bursts:", [match(count, 300) for count in (1, 2, 3, 5)])
print("message or acknowledgement, guessed right:", guess(talk))
print("bits of a one-parcel message's length:", round(learned, 2), "of", round(entropy([n for _, n in short]), 2))
